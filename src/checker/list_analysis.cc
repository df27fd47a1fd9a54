// Lists of unique elements. The longest read is the order of the appends, so nothing here relies
// on the server's versions.
#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "checker/analysis.h"

namespace pairkv::checker {
namespace {

class ListAnalysis final : public KeyAnalysis {
 public:
  ListAnalysis(Analysis& analysis, std::string_view key, std::span<const KeyUse> uses)
      : analysis_(analysis), key_(key) {
    for (const KeyUse& use : uses) AddUse(use);
    if (!reads_.empty()) MatchElements();
  }

  void AddDependencies() override {
    DependencyGraph& graph = analysis_.graph;
    for (size_t index = 1; index < writers_.size(); ++index) {
      graph.AddEdge(writers_[index - 1], writers_[index], EdgeKind::kWriteWrite, key_);
    }
    std::vector<Vertex> unread_writers;
    for (const Append& append : appends_) {
      if (append.is_read || !analysis_.transactions[append.writer].is_applied) continue;
      if (unread_writers.size() < kMaxSuccessorCount) unread_writers.push_back(append.writer);
      if (!writers_.empty()) {
        graph.AddEdge(writers_.back(), append.writer, EdgeKind::kWriteWrite, key_);
      }
    }
    for (const Read& read : reads_) {
      const size_t length = read.elements.size();
      if (length > 0) graph.AddEdge(writers_[length - 1], read.reader, EdgeKind::kWriteRead, key_);
      for (const Vertex writer :
           length < writers_.size() ? std::span(&writers_[length], 1) : std::span(unread_writers)) {
        graph.AddEdge(read.reader, writer, EdgeKind::kReadWrite, key_);
      }
    }
  }

 private:
  struct Read {
    Vertex reader = 0;
    std::span<const uint64_t> elements;  // Without the reader's own appends.
  };
  struct Append {
    Vertex writer = 0;
    bool is_read = false;
  };

  void AddUse(const KeyUse& use) {
    std::vector<uint64_t> own_elements;
    for (const Access* access : use.accesses) {
      if (access->code == OpCode::kAppend && access->value) {
        own_elements.push_back(access->value->hash);
        append_indexes_[access->value->hash] = appends_.size();
        appends_.push_back({use.transaction});
      } else if (access->code == OpCode::kGet && access->result) {
        const std::span<const uint64_t> elements = access->result->elements;
        if (elements.size() < own_elements.size() ||
            !std::equal(own_elements.rbegin(), own_elements.rend(), elements.rbegin())) {
          analysis_.AddViolation(Anomaly::kInternalRead, key_,
                                 "the list does not end with the transaction's own appends",
                                 {use.transaction});
          continue;
        }
        reads_.push_back({use.transaction, elements.first(elements.size() - own_elements.size())});
      }
    }
  }

  void MatchElements() {
    const Read longest =
        *std::max_element(reads_.begin(), reads_.end(), [](const Read& left, const Read& right) {
          return left.elements.size() < right.elements.size();
        });
    std::erase_if(reads_, [&](const Read& read) {
      if (std::equal(read.elements.begin(), read.elements.end(), longest.elements.begin())) {
        return false;
      }
      analysis_.AddViolation(Anomaly::kDivergentValues, key_,
                             "neither list is a prefix of the other",
                             {read.reader, longest.reader});
      return true;
    });
    for (const uint64_t element : longest.elements) {
      const Vertex writer = MatchElement(element, longest.reader);
      writers_.push_back(writer != kNoVertex ? writer : analysis_.graph.AddVertex());
    }
  }

  // Returns the transaction that appended `element`, or reports why there is none.
  Vertex MatchElement(uint64_t element, Vertex reader) {
    const auto iterator = append_indexes_.find(element);
    if (iterator == append_indexes_.end()) {
      analysis_.AddViolation(Anomaly::kUnexplainedValue, key_,
                             "the list has an element that no call appended", {reader});
      return kNoVertex;
    }
    Append& append = appends_[iterator->second];
    if (std::exchange(append.is_read, true)) {
      analysis_.AddViolation(Anomaly::kDuplicateWrite, key_, "the list has an element twice",
                             {append.writer, reader});
      return kNoVertex;
    }
    if (analysis_.transactions[append.writer].is_failed()) {
      analysis_.AddViolation(Anomaly::kFailedWriteVisible, key_,
                             "the list has the element of a failed call", {append.writer, reader});
      return kNoVertex;
    }
    analysis_.transactions[append.writer].is_applied = true;
    return append.writer;
  }

  Analysis& analysis_;
  std::string_view key_;
  std::vector<Read> reads_;
  std::vector<Append> appends_;
  absl::flat_hash_map<uint64_t, size_t> append_indexes_;
  std::vector<Vertex> writers_;  // Of each element of the longest read.
};

}  // namespace

std::unique_ptr<KeyAnalysis> AnalyzeList(Analysis& analysis, std::string_view key,
                                         std::span<const KeyUse> uses) {
  return std::make_unique<ListAnalysis>(analysis, key, uses);
}

}  // namespace pairkv::checker
