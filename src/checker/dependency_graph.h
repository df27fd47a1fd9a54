// The graph of "must come earlier in the serial order". A history is strictly serializable only if
// it has no cycle.
#ifndef PAIRKV_CHECKER_DEPENDENCY_GRAPH_H_
#define PAIRKV_CHECKER_DEPENDENCY_GRAPH_H_

#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

namespace pairkv::checker {

using Vertex = uint32_t;
inline constexpr Vertex kNoVertex = std::numeric_limits<Vertex>::max();

enum class EdgeKind : uint8_t { kWriteRead, kWriteWrite, kReadWrite, kRealTime };

struct Edge {
  Vertex from = 0;
  Vertex to = 0;
  EdgeKind kind = EdgeKind::kRealTime;
  std::string_view key;
};

struct VertexInterval {
  Vertex vertex = 0;
  int64_t start_us = 0;
  int64_t end_us = 0;
};

class DependencyGraph {
 public:
  explicit DependencyGraph(size_t vertex_count) : vertex_count_(vertex_count) {}

  size_t edge_count() const { return edges_.size(); }
  Vertex AddVertex() { return static_cast<Vertex>(vertex_count_++); }
  // Ignores an edge from a vertex to itself.
  void AddEdge(Vertex from, Vertex to, EdgeKind kind, std::string_view key);
  // Connects A to B wherever A.end_us + skew_us < B.start_us, with O(n) edges through a chain of
  // auxiliary vertices.
  void AddRealTimeOrder(std::vector<VertexInterval> intervals, int64_t skew_us);

  // Returns a short cycle, or no edges. A run of real-time edges is returned as one.
  std::vector<Edge> FindCycle() const;

 private:
  size_t vertex_count_;
  std::vector<Edge> edges_;
};

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_DEPENDENCY_GRAPH_H_
