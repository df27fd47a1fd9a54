#include "tests/simulation/environment/sim_storage.h"

#include <algorithm>
#include <vector>

#include "common/check.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {
constexpr size_t kSectorBytes = 512;
}  // namespace

class SimStorage::SimDisk final : public Disk {
 public:
  SimDisk(SimStorage& storage, SimProcess& process)
      : storage_(storage),
        simulation_(storage.simulation_),
        files_(storage.files_),
        process_(process.handle()),
        self_(std::make_shared<SimDisk*>(this)) {}

  ~SimDisk() override {
    *self_ = nullptr;
    storage_.disk_ = nullptr;
    for (const auto& [id, operation] : operations_) {
      if (*process_ != nullptr) {
        Apply(operation, /*is_torn=*/false).IgnoreError();
      } else {
        ApplyUnfinished(operation);
      }
    }
  }

  absl::StatusOr<std::vector<std::string>> ListFiles() override {
    std::vector<std::string> names;
    for (const auto& [name, content] : files_) names.push_back(name);
    simulation_.random().Shuffle(names);
    return names;
  }

  absl::StatusOr<FileContent> ReadFile(const std::string& name) override {
    const auto file = files_.find(name);
    if (file == files_.end()) return absl::NotFoundError(fmt::format("no file {}", name));
    return file->second;
  }

  void CreateFile(const std::string& name, size_t byte_count, StatusCallback done) override {
    Submit({.kind = Kind::kCreate,
            .name = name,
            .bytes = std::string(byte_count, '\0'),
            .done = std::move(done)});
  }

  void Write(const std::string& name, size_t offset, std::string_view bytes,
             StatusCallback done) override {
    PAIRKV_CHECK(
        (offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % kDiskBlockBytes == 0,
        "unaligned write to {}: offset={} size={}", name, offset, bytes.size());
    simulation_.MixIntoHash(HashBytes(bytes));
    Submit({.kind = Kind::kWrite,
            .name = name,
            .offset = offset,
            .bytes = std::string(bytes),
            .caller_bytes = bytes,
            .done = std::move(done)});
  }

  void RenameFile(const std::string& from, const std::string& to, StatusCallback done) override {
    Submit({.kind = Kind::kRename, .name = from, .new_name = to, .done = std::move(done)});
  }

  void RemoveFile(const std::string& name, StatusCallback done) override {
    Submit({.kind = Kind::kRemove, .name = name, .done = std::move(done)});
  }

  void RescheduleOperations() {
    for (const auto& [id, operation] : operations_) ScheduleCompletion(id);
  }

 private:
  enum class Kind : uint8_t { kCreate, kWrite, kRename, kRemove };
  struct FileOperation {
    Kind kind;
    std::string name;
    std::string new_name;
    size_t offset = 0;
    std::string bytes;
    std::string_view caller_bytes;
    StatusCallback done;
  };

  void Submit(FileOperation operation) {
    if (*process_ == nullptr) return;
    operations_.emplace(next_id_, std::move(operation));
    ScheduleCompletion(next_id_++);
  }

  void ScheduleCompletion(uint64_t id) {
    const SimStorageOptions& options = storage_.options_;
    SimRandom& random = simulation_.random();
    const Duration latency = random.DrawBool(options.delay_probability)
                                 ? random.DrawDuration(options.max_latency, options.max_delay)
                                 : random.DrawDuration(options.min_latency, options.max_latency);
    simulation_.Schedule(latency, [self = self_, id] {
      if (*self != nullptr) (*self)->Complete(id);
    });
  }

  void Complete(uint64_t id) {
    if (*process_ == nullptr || storage_.health_ == Health::kStalled) return;
    auto entry = operations_.extract(id);
    if (entry.empty()) return;
    FileOperation& operation = entry.mapped();
    PAIRKV_CHECK(operation.kind != Kind::kWrite || operation.caller_bytes == operation.bytes,
                 "the buffer of a write to {} changed before its callback", operation.name);
    absl::Status status;
    if (storage_.health_ == Health::kFailing) {
      ApplyUnfinished(operation);
      status = absl::DataLossError("input/output error");
    } else if (storage_.health_ == Health::kFull && NeedsSpace(operation)) {
      status = absl::ResourceExhaustedError("no space left on device");
    } else {
      status = Apply(operation, /*is_torn=*/false);
    }
    (*process_)->PostEvent([self = self_, done = std::move(operation.done), status]() mutable {
      if (*self != nullptr) done(status);
    });
  }

  bool NeedsSpace(const FileOperation& operation) const {
    if (operation.kind != Kind::kWrite) return operation.kind == Kind::kCreate;
    const auto file = files_.find(operation.name);
    return file != files_.end() && operation.offset + operation.bytes.size() > file->second.size();
  }

  void ApplyUnfinished(const FileOperation& operation) {
    const size_t effect = simulation_.random().DrawIndex(3);
    if (effect == 0) return simulation_.counters().Increment("sim_disk_operations_lost");
    if (effect == 1) simulation_.counters().Increment("sim_disk_operations_torn");
    Apply(operation, /*is_torn=*/effect == 1).IgnoreError();
  }

  absl::Status Apply(const FileOperation& operation, bool is_torn) {
    if (operation.kind == Kind::kCreate) {
      std::string& content = files_[operation.name];
      if (!is_torn || simulation_.random().DrawBool(0.5)) content.clear();
    }
    const auto file = files_.find(operation.name);
    if (file == files_.end()) return absl::NotFoundError(fmt::format("no file {}", operation.name));
    if (operation.kind == Kind::kRename) {
      std::string content = std::move(file->second);
      files_.erase(file);
      files_[operation.new_name] = std::move(content);
    } else if (operation.kind == Kind::kRemove) {
      files_.erase(file);
    } else {
      const size_t step = is_torn ? kSectorBytes : operation.bytes.size();
      for (size_t start = 0; start < operation.bytes.size(); start += step) {
        if (is_torn && simulation_.random().DrawBool(0.5)) continue;
        const std::string_view part = std::string_view(operation.bytes).substr(start, step);
        std::string& content = file->second;
        content.resize(std::max(content.size(), operation.offset + start + part.size()));
        content.replace(operation.offset + start, part.size(), part);
      }
    }
    return absl::OkStatus();
  }

  SimStorage& storage_;
  Simulation& simulation_;
  Files& files_;
  const SimProcess::Handle process_;
  const std::shared_ptr<SimDisk*> self_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, FileOperation> operations_;
};

std::unique_ptr<Disk> SimStorage::OpenDisk(SimProcess& process) {
  PAIRKV_CHECK(disk_ == nullptr, "process {} opened a storage that is in use", process.name());
  auto disk = std::make_unique<SimDisk>(*this, process);
  disk_ = disk.get();
  return disk;
}

void SimStorage::SetHealth(Health health) {
  if (std::exchange(health_, health) == Health::kStalled && disk_ != nullptr) {
    disk_->RescheduleOperations();
  }
}

bool SimStorage::CorruptByte() {
  std::vector<char*> candidates;
  for (auto& [name, content] : files_) {
    for (char& byte : content) {
      if (byte != 0) candidates.push_back(&byte);
    }
  }
  if (candidates.empty()) return false;
  char& byte = *simulation_.random().DrawElement(candidates);
  byte = static_cast<char>(static_cast<uint8_t>(byte) ^ simulation_.random().DrawInteger(1, 255));
  return true;
}

}  // namespace pairkv
