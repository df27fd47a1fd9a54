// Decides what a received copy may do to this node's copy of its bucket, and does it.
#ifndef PAIRKV_REPLICATION_COPY_INSTALLER_H_
#define PAIRKV_REPLICATION_COPY_INSTALLER_H_

#include <memory>
#include <optional>
#include <string>

#include "replication/backup.h"
#include "replication/copy_sender.h"
#include "replication/image_installer.h"

namespace pairkv {

struct ReceivedCopy {
  std::unique_ptr<ImageInstaller> image;  // Null for a suffix.
  uint64_t id = 0;
  Route route;
  CopyPosition start;
  std::string entries;
  bool allows_log_only = false;
  bool lacks_memory = false;  // Its image does not fit, and may have been discarded.

  SuffixView suffix() const { return {start, entries}; }
};

// Returns the part of `suffix` after the last of its positions that `bucket` has or can roll back
// to.
std::optional<SuffixView> FindPartAfterFork(const Bucket& bucket, SuffixView suffix);

class CopyInstaller {
 public:
  enum class Action {
    kRefuse,        // The route has changed, names another incarnation, or the image is too large.
    kKeepCopy,      // An earlier send of the copy is installed, and may have newer entries.
    kStartEpoch,    // This node is the target of the inactive epoch.
    kPrepareMove,   // This node is the target of a move.
    kAwaitEntries,  // As kCompleteCopy, once the entries up to the image's position have arrived.
    kCompleteCopy,  // This node is the log-only backup.
    kMergeSuffix,   // This node is the source, and waits for the suffix holder's entries.
  };

  CopyInstaller(NodeContext& context, Backup& backup, CopySender& copy_sender)
      : context_(context), backup_(backup), copy_sender_(copy_sender) {}

  // The result is valid until the next event.
  Action ChooseAction(const ReceivedCopy& copy) const;
  // `action` is not kAwaitEntries, and ImageInstaller::Prepare has allowed the installation of any
  // image that it uses. Returns nullopt if `copy` is malformed.
  std::optional<CopyCode> RunAction(Action action, const ReceivedCopy& copy);

 private:
  std::optional<CopyCode> ReplaceOrContinueCopy(const ReceivedCopy& copy, const Route& route);
  std::optional<CopyCode> MergeSuffix(Bucket& bucket, const ReceivedCopy& copy, const Route& route);
  // Rolls the complete `bucket` back to its last position in `suffix`, and appends the rest.
  // Returns kNeedsImage, with `bucket` unchanged, if there is no such position.
  std::optional<CopyCode> ContinueCopy(Bucket& bucket, SuffixView suffix);
  bool MayBecomeLogOnly(const ReceivedCopy& copy, const Route& route) const;

  NodeContext& context_;
  Backup& backup_;
  CopySender& copy_sender_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_INSTALLER_H_
