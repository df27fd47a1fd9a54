// The linearizable store that holds the controller's state: etcd, or a simulation of it.
#ifndef PAIRKV_RUNTIME_CONFIG_STORE_H_
#define PAIRKV_RUNTIME_CONFIG_STORE_H_

#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"

namespace pairkv {

// Every call completes in bounded time, on the event loop. The destructor drops callbacks.
class ConfigStore {
 public:
  struct Item {
    std::string key;
    std::string value;
  };
  // The half-open interval [begin, end) of keys.
  struct KeyRange {
    std::string begin;
    std::string end;
  };
  // Applied atomically if `guard_key` has `expected_value`; "" expects the key to be absent.
  // At most 128 operations and 1 MiB.
  struct Swap {
    std::string guard_key;
    std::string expected_value;
    std::vector<Item> puts;
    std::vector<KeyRange> deletions;
  };
  using ReadCallback = absl::AnyInvocable<void(absl::StatusOr<std::vector<Item>>)>;
  // Receives whether the guard held. After an error the swap may have happened, or may still.
  using SwapCallback = absl::AnyInvocable<void(absl::StatusOr<bool>)>;

  virtual ~ConfigStore() = default;

  // Returns one consistent snapshot of `range` in key order. It may be stale.
  virtual void ReadRange(KeyRange range, ReadCallback done) = 0;
  virtual void CompareAndSwap(Swap swap, SwapCallback done) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_CONFIG_STORE_H_
