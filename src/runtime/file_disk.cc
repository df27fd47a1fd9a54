#include "runtime/file_disk.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>

#include "runtime/file_operations.h"
#include "runtime/file_reader.h"
#include "runtime/space_reclaimer.h"
#include "runtime/space_waiter.h"
#include "runtime/thread_pool.h"
#include "runtime/zero_fill_pacer.h"

namespace pairkv {
namespace {

constexpr unsigned kRingEntryCount = 8;
constexpr size_t kMaxOpenFileCount = 4;

struct WritableFile {
  FileDescriptor descriptor;
  std::string path;
  bool is_direct = false;
};

// Uses O_DIRECT where the file system supports it. On failure, errno holds the error.
WritableFile OpenForWriting(const std::string& path, int flags) {
  WritableFile file{.path = path};
  file.descriptor = FileDescriptor(open(path.c_str(), flags | O_WRONLY | O_CLOEXEC, 0600));
  if (file.descriptor.is_open()) {
    file.is_direct = fcntl(file.descriptor.get(), F_SETFL, O_DIRECT) == 0;
    // An io_uring write can outlive a killed process. It keeps this lock, which ReadFile awaits.
    flock(file.descriptor.get(), LOCK_SH | LOCK_NB);
  }
  return file;
}

absl::Status WriteFully(const WritableFile& file, size_t offset, std::string_view bytes,
                        SpaceWaiter& waiter) {
  while (!bytes.empty()) {
    const ssize_t result = waiter.RunSystemCall(file.path, [&] {
      return pwrite(file.descriptor.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    });
    if (result < 0 && errno == EINTR) continue;
    if (result < 0) return MakeFileError("write", file.path);
    bytes.remove_prefix(static_cast<size_t>(result));
    offset += static_cast<size_t>(result);
  }
  return absl::OkStatus();
}

// Writes real zeros, because the first write into a block from fallocate also syncs metadata.
absl::Status CreateZeroFilledFile(const std::string& path, ZeroFillPacer& pacer,
                                  SpaceWaiter& waiter) {
  alignas(kDiskBlockBytes) static char zeros[kBackgroundWriteBytes];
  WritableFile file;
  const auto create_file = [&] {
    file = OpenForWriting(path, O_CREAT | O_TRUNC);
    return file.descriptor.get();
  };
  absl::Status status = CheckResult(waiter.RunSystemCall(path, create_file), "create", path);
  size_t end_offset = 0;
  while (status.ok()) {
    const auto [offset, byte_count] = pacer.ClaimChunk();
    // Best effort: a write into a hole must allocate blocks, but has the same result.
    if (offset > end_offset) {
      fallocate(file.descriptor.get(), 0, static_cast<off_t>(end_offset),
                static_cast<off_t>(offset - end_offset));
    }
    end_offset = offset + byte_count;
    if (byte_count == 0) break;
    status =
        WriteFully(file, offset, {zeros, byte_count / kDiskBlockBytes * kDiskBlockBytes}, waiter);
  }
  if (!status.ok()) return status;
  status = CheckResult(ftruncate(file.descriptor.get(), static_cast<off_t>(end_offset)), "truncate",
                       path);
  status.Update(CheckResult(fsync(file.descriptor.get()), "sync", path));
  return status;
}

absl::Status CreateDirectoryDurably(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return absl::OkStatus();
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (absl::Status status = CreateDirectoryDurably(parent); !status.ok()) return status;
  if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
    return MakeFileError("create directory", path);
  }
  return SyncDirectory(parent);
}

// The loop collects completions at its next system call, so they need not interrupt its core. That
// also unloads the core that completes the writes of all processes. Linux 5.19 added the flags.
bool InitializeRing(io_uring& ring) {
  constexpr unsigned kFlags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  return io_uring_queue_init(kRingEntryCount, &ring, kFlags) == 0 ||
         io_uring_queue_init(kRingEntryCount, &ring, 0) == 0;
}

class FileDisk final : public Disk {
 public:
  FileDisk(EventLoop& loop, Poller& poller, std::string directory, FileDescriptor lock,
           bool use_io_uring)
      : loop_(loop), directory_(std::move(directory)), lock_(std::move(lock)) {
    if (use_io_uring && InitializeRing(ring_)) {
      ring_watcher_.emplace(poller, ring_.ring_fd, [this] { PollWrites(); });
      is_ring_usable_ = ring_watcher_->SetEnabled(true) == 0;
    }
  }

  ~FileDisk() override {
    *is_alive_ = false;
    pacer_->ShortenFile();
    space_waiter_.CancelWaits();
    if (!ring_watcher_) return;
    ring_watcher_.reset();
    while (!ring_writes_.empty()) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      ring_writes_.erase(completion->user_data);
      io_uring_cqe_seen(&ring_, completion);
    }
    io_uring_queue_exit(&ring_);
  }

  absl::StatusOr<std::vector<std::string>> ListFiles() override {
    if (absl::Status status = SyncDirectory(directory_); !status.ok()) return status;
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
         entry.increment(error)) {
      std::error_code ignored;
      if (!entry->is_directory(ignored)) names.push_back(entry->path().filename());
    }
    if (error) return MakeSystemError(error.value(), "list " + directory_);
    std::sort(names.begin(), names.end());
    return names;
  }

  absl::StatusOr<FileContent> ReadFile(const std::string& name) override {
    if (read_ahead_) {
      if (std::optional<FileContent> content = read_ahead_->TakeNextFile(GetPath(name))) {
        return *std::move(content);
      }
    }
    return MapFilePrefix(name, SIZE_MAX);
  }
  absl::StatusOr<FileContent> ReadFirstBlock(const std::string& name) override {
    return MapFilePrefix(name, kDiskBlockBytes);
  }
  void StartReadAhead(const std::vector<std::string>& names, size_t max_buffer_bytes) override {
    PAIRKV_CHECK(open_files_.empty(), "reading ahead beside open_file_count={}",
                 open_files_.size());
    std::vector<std::string> paths(names.size());
    std::ranges::transform(names, paths.begin(),
                           [this](const auto& name) { return GetPath(name); });
    read_ahead_.emplace(std::move(paths), max_buffer_bytes);
  }
  void StopReadAhead() override { read_ahead_.reset(); }

  void CreateFile(const std::string& name, size_t byte_count, StatusCallback done) override {
    open_files_.erase(name);
    pacer_ = std::make_shared<ZeroFillPacer>(byte_count);
    RunMetadataOperation(
        metadata_thread_,
        [this, path = GetPath(name), pacer = pacer_] {
          return CreateZeroFilledFile(path, *pacer, space_waiter_);
        },
        std::move(done));
  }
  void AdvanceNewFile(size_t byte_count) override { pacer_->GrantCredit(byte_count); }
  void SkipNewFilePrefix(size_t byte_count) override { pacer_->SkipPrefix(byte_count); }
  std::optional<size_t> ShortenNewFile() override { return pacer_->ShortenFile(); }

  void Write(const std::string& name, size_t offset, std::string_view bytes,
             StatusCallback done) override {
    absl::StatusOr<std::shared_ptr<WritableFile>> file = GetOpenFile(name);
    if (!file.ok()) return PostResult(file.status(), std::move(done));
    PendingWrite write{*std::move(file), offset, bytes, std::move(done), loop_.ReadPreciseTime()};
    if (!SubmitToRing(write)) WriteOnThread(std::move(write));
  }

  void PollWrites() override {
    // A callback may destroy this object.
    const std::shared_ptr<bool> is_alive = is_alive_;
    while (*is_alive && !ring_writes_.empty() && ReapCompletion()) {
    }
  }

  void RenameFile(const std::string& from, const std::string& to, StatusCallback done) override {
    open_files_.erase(from);
    open_files_.erase(to);
    RunMetadataOperation(
        metadata_thread_,
        [this, source = GetPath(from), target = GetPath(to)] {
          // A rename sets only the change time; see IsCopiedFile.
          utimensat(AT_FDCWD, source.c_str(), nullptr, 0);
          const auto rename_file = [&] { return rename(source.c_str(), target.c_str()); };
          return CheckResult(space_waiter_.RunSystemCall(target, rename_file), "rename", source);
        },
        std::move(done));
  }

  void RemoveFile(const std::string& name, StatusCallback done) override {
    open_files_.erase(name);
    RunMetadataOperation(
        removal_thread_,
        [this, path = GetPath(name)] {
          // A symbolic or hard link leaves the content to its other names.
          FileDescriptor file(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
          absl::Status status = CheckResult(unlink(path.c_str()), "remove", path);
          if (struct stat attributes{};
              fstat(file.get(), &attributes) == 0 && attributes.st_nlink == 0) {
            reclaimer_.AddFile(std::move(file));
          }
          return status;
        },
        std::move(done));
  }

 private:
  struct PendingWrite {
    std::shared_ptr<WritableFile> file;
    size_t offset;
    std::string_view bytes;
    StatusCallback done;
    Time start_time;
  };

  std::string GetPath(const std::string& name) const { return directory_ + "/" + name; }

  // Opens on the loop: the inode of a file that this process created or read is cached.
  absl::StatusOr<std::shared_ptr<WritableFile>> GetOpenFile(const std::string& name) {
    if (const auto found = open_files_.find(name); found != open_files_.end()) return found->second;
    if (open_files_.size() >= kMaxOpenFileCount) open_files_.clear();
    WritableFile file = OpenForWriting(GetPath(name), O_DSYNC);
    if (!file.descriptor.is_open()) return MakeFileError("open", file.path);
    return open_files_[name] = std::make_shared<WritableFile>(std::move(file));
  }

  // May be called from any thread.
  void PostResult(absl::Status status, StatusCallback done) {
    loop_.Post(
        [is_alive = is_alive_, status = std::move(status), done = std::move(done)]() mutable {
          if (*is_alive) done(status);
        });
  }

  void RunMetadataOperation(ThreadPool& thread, absl::AnyInvocable<absl::Status()> change,
                            StatusCallback done) {
    thread.Submit([this, change = std::move(change), done = std::move(done)]() mutable {
      const absl::Status status = change();
      PostResult(status.ok() ? SyncDirectory(directory_) : status, std::move(done));
    });
  }

  // May destroy this object.
  void FinishWrite(PendingWrite& write, const absl::Status& status) {
    sync_durations_.RecordDuration(loop_.ReadPreciseTime() - write.start_time);
    write.done(status);
  }

  void WriteOnThread(PendingWrite write) {
    loop_.counters().Increment("disk_writes_on_thread");
    write_thread_.Submit([this, write = std::move(write)]() mutable {
      const absl::Status status = WriteFully(*write.file, write.offset, write.bytes, space_waiter_);
      write.file.reset();
      loop_.Post([this, is_alive = is_alive_, status, write = std::move(write)]() mutable {
        if (*is_alive) FinishWrite(write, status);
      });
    });
  }

  // Takes `write` only if it returns true.
  bool SubmitToRing(PendingWrite& write) {
    if (!is_ring_usable_ || !write.file->is_direct || ring_writes_.size() >= kRingEntryCount) {
      return false;
    }
    const int padding_count = QueuePadding();
    io_uring_sqe* submission = io_uring_get_sqe(&ring_);
    io_uring_prep_write(submission, write.file->descriptor.get(), write.bytes.data(),
                        static_cast<unsigned>(std::min<size_t>(write.bytes.size(), 1U << 30U)),
                        write.offset);
    submission->user_data = ++last_write_id_;
    // After a failure nothing is submitted again, so the queued entry never runs.
    is_ring_usable_ = io_uring_submit(&ring_) == padding_count + 1;
    if (is_ring_usable_) ring_writes_.emplace(last_write_id_, std::move(write));
    return is_ring_usable_;
  }

  // If the device completes a write while the kernel is still in its submission, this thread runs
  // the flush and blocks. The kernel holds back a submission of more than two entries until its
  // end, which prevents that. Returns the number of queued entries, which have no completion.
  // See journal/tail-latency.md.
  int QueuePadding() {
    const int padding_count = (ring_.features & IORING_FEAT_CQE_SKIP) != 0 ? 2 : 0;
    for (int index = 0; index < padding_count; ++index) {
      io_uring_sqe* submission = io_uring_get_sqe(&ring_);
      io_uring_prep_nop(submission);
      io_uring_sqe_set_flags(submission, IOSQE_CQE_SKIP_SUCCESS);
    }
    return padding_count;
  }

  // Returns false if no write has completed.
  bool ReapCompletion() {
    io_uring_cqe* completion = nullptr;
    if (io_uring_peek_cqe(&ring_, &completion) != 0) return false;
    const int result = completion->res;
    PendingWrite write = std::move(ring_writes_.extract(completion->user_data).mapped());
    io_uring_cqe_seen(&ring_, completion);
    if (result == -EIO) {
      FinishWrite(write, MakeSystemError(EIO, "write " + write.file->path));
    } else if (static_cast<size_t>(result) == write.bytes.size()) {
      write.file.reset();
      FinishWrite(write, absl::OkStatus());
    } else {
      // A short, cancelled or unsupported write: repeating it completes it or gives its error.
      WriteOnThread(std::move(write));
    }
    return true;
  }

  absl::StatusOr<FileContent> MapFilePrefix(const std::string& name, size_t max_bytes) {
    open_files_.erase(name);
    return MapFile(GetPath(name), max_bytes, /*awaits_writers=*/ring_writes_.empty());
  }

  EventLoop& loop_;
  const std::string directory_;
  const FileDescriptor lock_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::map<std::string, std::shared_ptr<WritableFile>> open_files_;
  io_uring ring_{};
  std::optional<ReadWatcher> ring_watcher_;  // Present if ring_ is initialized.
  bool is_ring_usable_ = false;
  std::map<uint64_t, PendingWrite> ring_writes_;
  uint64_t last_write_id_ = 0;
  // Of the latest CreateFile.
  std::shared_ptr<ZeroFillPacer> pacer_ = std::make_shared<ZeroFillPacer>(0);
  DurationHistogram& sync_durations_ = loop_.counters().GetHistogram("disk_sync");
  std::optional<FileReadAhead> read_ahead_;
  SpaceReclaimer reclaimer_;
  SpaceWaiter space_waiter_;
  // Separate, so that a write never waits for zero-filling, nor a removal for an operation that
  // waits for space.
  ThreadPool metadata_thread_{1};
  ThreadPool removal_thread_{1};
  ThreadPool write_thread_{1};
};

}  // namespace

absl::StatusOr<std::unique_ptr<Disk>> OpenFileDisk(EventLoop& loop, Poller& poller,
                                                   const std::string& directory,
                                                   bool use_io_uring) {
  if (absl::Status status = CreateDirectoryDurably(directory); !status.ok()) return status;
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) return MakeFileError("open directory", directory);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", directory);
    return absl::FailedPreconditionError(
        fmt::format("data directory {} is locked by another process", directory));
  }
  return std::make_unique<FileDisk>(loop, poller, directory, std::move(lock), use_io_uring);
}

}  // namespace pairkv
