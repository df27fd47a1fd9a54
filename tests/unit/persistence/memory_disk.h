// An in-memory Disk whose operations complete, or are torn by a crash, as the test decides.
#ifndef PAIRKV_TESTS_UNIT_PERSISTENCE_MEMORY_DISK_H_
#define PAIRKV_TESTS_UNIT_PERSISTENCE_MEMORY_DISK_H_

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <utility>

#include "runtime/disk.h"

namespace pairkv {

using FileMap = std::map<std::string, std::string>;

class MemoryDisk : public Disk {
 public:
  MemoryDisk(FileMap& files, std::mt19937_64& random) : files_(files), random_(random) {}
  // A crash: each unfinished operation takes effect wholly, partly or not at all.
  ~MemoryDisk() override {
    for (Operation& operation : operations_) {
      if (random_() % 4 != 0) operation.apply(random_() % 4 == 0 ? 100 : random_() % 100);
    }
  }

  // Completes the latest operation that is a write.
  void CompleteWrite() {
    const auto found = std::find_if(operations_.rbegin(), operations_.rend(),
                                    [](const Operation& operation) { return operation.is_write; });
    ASSERT_NE(found, operations_.rend());
    Operation operation = std::move(*found);
    operations_.erase(std::prev(found.base()));
    operation.apply(100);
    operation.done(absl::OkStatus());
  }

  // As a disk that is busy with writes: completes the largest write, every rename and removal, and
  // a file's creation only if it was shortened.
  void CompleteFavoredOperations() {
    std::vector<Operation> completed;
    const auto largest = std::max_element(operations_.begin(), operations_.end(),
                                          [](const Operation& left, const Operation& right) {
                                            return left.write_bytes < right.write_bytes;
                                          });
    for (auto operation = operations_.begin(); operation != operations_.end(); ++operation) {
      if (operation->is_write ? operation == largest
                              : !operation->is_creation || is_new_file_shortened_) {
        completed.push_back(std::exchange(*operation, {}));
      }
    }
    std::erase_if(operations_, [](const Operation& operation) { return !operation.apply; });
    for (Operation& operation : completed) {
      operation.apply(100);
      operation.done(absl::OkStatus());
    }
  }

  // Completes a random operation with `status`. Returns false if there is none.
  bool CompleteOperation(const absl::Status& status = absl::OkStatus()) {
    if (operations_.empty()) return false;
    std::swap(operations_[random_() % operations_.size()], operations_.back());
    Operation operation = std::move(operations_.back());
    operations_.pop_back();
    if (status.ok()) operation.apply(100);
    operation.done(status);
    return true;
  }

  absl::StatusOr<std::vector<std::string>> ListFiles() override {
    std::vector<std::string> names;
    for (const auto& file : files_) names.push_back(file.first);
    return names;
  }
  absl::StatusOr<FileContent> ReadFile(const std::string& name) override { return files_.at(name); }

  void CreateFile(const std::string& name, size_t byte_count, StatusCallback done) override {
    new_file_bytes_ = byte_count;
    is_new_file_shortened_ = false;
    granted_bytes_ = skipped_bytes_ = 0;
    ++created_count_;
    operations_.push_back(
        {[=, this](size_t percent) { files_[name].assign(new_file_bytes_ * percent / 100, '\0'); },
         std::move(done)});
    operations_.back().is_creation = true;
  }
  void AdvanceNewFile(size_t byte_count) override { granted_bytes_ += byte_count; }
  void SkipNewFilePrefix(size_t byte_count) override { skipped_bytes_ = byte_count; }
  // These two are of the latest new file.
  size_t granted_bytes() const { return granted_bytes_; }
  size_t skipped_bytes() const { return skipped_bytes_; }
  size_t created_count() const { return created_count_; }
  std::optional<size_t> ShortenNewFile() override {
    ++shortened_count_;
    is_new_file_shortened_ = true;
    return new_file_bytes_ = std::min(new_file_bytes_, 4 * kDiskBlockBytes);
  }
  size_t shortened_count() const { return shortened_count_; }
  void Write(const std::string& name, size_t offset, std::string_view bytes,
             StatusCallback done) override {
    EXPECT_EQ((offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % kDiskBlockBytes,
              0);
    const auto apply = [=, this](size_t percent) {
      constexpr size_t kSectorBytes = 512;
      std::string& file = files_.at(name);
      for (size_t start = 0; start < bytes.size(); start += kSectorBytes) {
        if (random_() % 100 >= percent) continue;
        file.resize(std::max(file.size(), offset + start + kSectorBytes));
        file.replace(offset + start, kSectorBytes, bytes.substr(start, kSectorBytes));
      }
    };
    operations_.push_back({apply, std::move(done), true, bytes.size()});
  }
  void PollWrites() override {
    if (std::exchange(should_complete_at_poll_, false)) CompleteWrite();
  }
  void CompleteWriteAtNextPoll() { should_complete_at_poll_ = true; }
  void RenameFile(const std::string& from, const std::string& to, StatusCallback done) override {
    const auto apply = [=, this](size_t) {
      files_[to] = std::move(files_.at(from));
      files_.erase(from);
    };
    operations_.push_back({apply, std::move(done)});
  }
  void RemoveFile(const std::string& name, StatusCallback done) override {
    operations_.push_back(
        {[=, this](size_t) { EXPECT_EQ(files_.erase(name), 1); }, std::move(done)});
  }

 private:
  struct Operation {
    std::function<void(size_t sector_percent)> apply;
    StatusCallback done;
    bool is_write = false;
    size_t write_bytes = 0;
    bool is_creation = false;
  };

  FileMap& files_;
  std::mt19937_64& random_;
  std::vector<Operation> operations_;
  size_t new_file_bytes_ = 0;  // The log creates one file at a time.
  size_t granted_bytes_ = 0;
  size_t skipped_bytes_ = 0;
  size_t created_count_ = 0;
  size_t shortened_count_ = 0;
  bool is_new_file_shortened_ = false;
  bool should_complete_at_poll_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_PERSISTENCE_MEMORY_DISK_H_
