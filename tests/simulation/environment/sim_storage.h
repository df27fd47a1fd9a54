// A simulated storage device, which outlives the processes that open it as a Disk.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_STORAGE_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_STORAGE_H_

#include <map>
#include <memory>
#include <string>

#include "runtime/disk.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {

struct SimStorageOptions {
  Duration min_latency{50};
  Duration max_latency{2000};
  // The share of operations that take up to `max_delay` instead.
  double delay_probability = 0;
  Duration max_delay = std::chrono::milliseconds(200);
};

// When a Disk is destroyed after SimProcess::Crash, each unfinished operation takes effect wholly,
// not at all or in a random subset of its sectors. Without a crash they all finish.
class SimStorage {
 public:
  using Files = std::map<std::string, std::string>;
  enum class Health : uint8_t {
    kHealthy,
    kStalled,  // No operation finishes.
    kFull,     // Operations that need more space fail.
    kFailing,  // Every operation fails, possibly after taking effect in part.
  };

  explicit SimStorage(Simulation& simulation, SimStorageOptions options = {})
      : simulation_(simulation), options_(options) {}

  // At most one Disk may exist at a time, and the storage must outlive it.
  std::unique_ptr<Disk> OpenDisk(SimProcess& process);

  SimStorageOptions& options() { return options_; }
  Health health() const { return health_; }
  void SetHealth(Health health);
  // The durable content. Assign an earlier copy to roll back a snapshot of the device, or clear it
  // for an empty disk.
  Files& files() { return files_; }
  // Replaces the content like a restore from a file copy, which changes DiskOrigin::files_id.
  void RestoreFiles(Files files) {
    files_ = std::move(files);
    ++files_id_;
  }
  uint64_t files_id() const { return files_id_; }
  // Changes one non-zero byte. Returns false if there is none.
  bool CorruptByte();

 private:
  class SimDisk;

  Simulation& simulation_;
  SimStorageOptions options_;
  Health health_ = Health::kHealthy;
  Files files_;
  uint64_t files_id_ = 1;
  SimDisk* disk_ = nullptr;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_STORAGE_H_
