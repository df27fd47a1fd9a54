#include "checker/dependency_graph.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <span>

namespace pairkv::checker {
namespace {

constexpr size_t kMaxSearchCount = 8;  // Shortest-cycle searches, each linear in the graph.

// The edges grouped by their source.
class Adjacency {
 public:
  Adjacency(size_t vertex_count, const std::vector<Edge>& edges)
      : offsets_(vertex_count + 1), edges_(edges.size()) {
    for (const Edge& edge : edges) ++offsets_[edge.from];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (const Edge& edge : edges) edges_[--offsets_[edge.from]] = &edge;
  }

  size_t vertex_count() const { return offsets_.size() - 1; }
  std::span<const Edge* const> GetEdges(Vertex from) const {
    return {edges_.data() + offsets_[from], offsets_[from + 1] - offsets_[from]};
  }

 private:
  std::vector<size_t> offsets_;
  std::vector<const Edge*> edges_;
};

// Depth-first search. Returns the edges of the first cycle that it meets.
std::vector<const Edge*> FindAnyCycle(const Adjacency& adjacency) {
  std::vector<bool> is_on_path(adjacency.vertex_count());
  std::vector<uint32_t> visited_edge_counts(adjacency.vertex_count());
  std::vector<const Edge*> path;
  for (Vertex root = 0; root < adjacency.vertex_count(); ++root) {
    while (true) {
      const Vertex vertex = path.empty() ? root : path.back()->to;
      const std::span<const Edge* const> edges = adjacency.GetEdges(vertex);
      is_on_path[vertex] = visited_edge_counts[vertex] < edges.size();
      if (!is_on_path[vertex]) {
        if (path.empty()) break;
        path.pop_back();
        continue;
      }
      const Edge* next = edges[visited_edge_counts[vertex]++];
      path.push_back(next);
      if (is_on_path[next->to]) {
        const auto is_first = [next](const Edge* edge) { return edge->from == next->to; };
        return {std::find_if(path.begin(), path.end(), is_first), path.end()};
      }
    }
  }
  return {};
}

// Returns the cycle through `origin` with the fewest edges other than real-time ones, by 0-1
// breadth-first search. `origin` must be on a cycle.
std::vector<Edge> FindShortestCycle(const Adjacency& adjacency, Vertex origin) {
  std::vector<const Edge*> incoming(adjacency.vertex_count());
  std::deque<const Edge*> queue;
  for (Vertex vertex = origin; incoming[origin] == nullptr;) {
    for (const Edge* edge : adjacency.GetEdges(vertex)) {
      queue.insert(edge->kind == EdgeKind::kRealTime ? queue.begin() : queue.end(), edge);
    }
    while (incoming[queue.front()->to] != nullptr) queue.pop_front();
    vertex = queue.front()->to;
    incoming[vertex] = queue.front();
  }
  std::vector<Edge> cycle;
  for (Vertex vertex = origin; cycle.empty() || vertex != origin; vertex = cycle.back().from) {
    const Edge& edge = *incoming[vertex];
    if (edge.kind == EdgeKind::kRealTime && !cycle.empty() && cycle.back().kind == edge.kind) {
      cycle.back().from = edge.from;
    } else {
      cycle.push_back(edge);
    }
  }
  std::reverse(cycle.begin(), cycle.end());
  return cycle;
}

}  // namespace

void DependencyGraph::AddEdge(Vertex from, Vertex to, EdgeKind kind, std::string_view key) {
  if (from != to) edges_.push_back({from, to, kind, key});
}

void DependencyGraph::AddRealTimeOrder(std::vector<VertexInterval> intervals, int64_t skew_us) {
  std::stable_sort(intervals.begin(), intervals.end(),
                   [](const auto& left, const auto& right) { return left.end_us < right.end_us; });
  // Vertex first_marker + i follows intervals[0..i].
  const auto first_marker = static_cast<Vertex>(vertex_count_);
  vertex_count_ += intervals.size();
  for (Vertex index = 0; index < intervals.size(); ++index) {
    const VertexInterval& interval = intervals[index];
    AddEdge(interval.vertex, first_marker + index, EdgeKind::kRealTime, {});
    if (index > 0) AddEdge(first_marker + index - 1, first_marker + index, EdgeKind::kRealTime, {});
    const auto ended_count = static_cast<Vertex>(
        std::partition_point(
            intervals.begin(), intervals.end(),
            [&](const auto& other) { return other.end_us < interval.start_us - skew_us; }) -
        intervals.begin());
    if (ended_count > 0) {
      AddEdge(first_marker + ended_count - 1, interval.vertex, EdgeKind::kRealTime, {});
    }
  }
}

std::vector<Edge> DependencyGraph::FindCycle() const {
  const Adjacency adjacency(vertex_count_, edges_);
  std::vector<const Edge*> edges = FindAnyCycle(adjacency);
  std::erase_if(edges, [](const Edge* edge) { return edge->kind == EdgeKind::kRealTime; });
  // An anomaly nearly always involves a read that missed a write, so search from those first.
  std::stable_partition(edges.begin(), edges.end(),
                        [](const Edge* edge) { return edge->kind == EdgeKind::kReadWrite; });
  edges.resize(std::min(edges.size(), kMaxSearchCount));
  std::vector<Edge> shortest;
  for (const Edge* edge : edges) {
    std::vector<Edge> cycle = FindShortestCycle(adjacency, edge->from);
    if (shortest.empty() || cycle.size() < shortest.size()) shortest = std::move(cycle);
  }
  return shortest;
}

}  // namespace pairkv::checker
