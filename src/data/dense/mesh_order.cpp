#include "data/dense/mesh_order.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "base/thresholds.h"
#include "data/dense/cuts.h"

namespace tessel::dense {
namespace {

using Number = Mesh::Number;

class Searcher {
 public:
  explicit Searcher(const Mesh& mesh)
      : mesh_(mesh), starts_(mesh.nodes + 1), is_waiting_(mesh.elements), reached_in_(mesh.nodes) {
    for (const Number node : mesh.lists)
      if (node != Mesh::kNone) ++starts_[node];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    elements_.resize(starts_.back());
    for (Number element = mesh.elements; element-- > 0;)
      for (const Number node : mesh.nodes_of(element))
        if (node != Mesh::kNone) elements_[--starts_[node]] = element;
  }

  /// Puts some elements in breadth-first order from the last of them, one connected piece after
  /// another. Returns the most that waited at once.
  std::size_t search(std::span<Number> part) {
    ++searches_;
    const std::vector<Number> seeds(part.rbegin(), part.rend());
    for (const Number element : part) is_waiting_[element] = true;
    std::size_t done = 0, found = 0, widest = 0;
    const auto reach = [&](Number element) {
      if (std::exchange(is_waiting_[element], false)) part[found++] = element;
    };
    for (const Number seed : seeds) {
      for (reach(seed); done < found; ++done) {
        widest = std::max(widest, found - done);
        for (const Number node : mesh_.nodes_of(part[done]))
          if (node != Mesh::kNone && std::exchange(reached_in_[node], searches_) != searches_)
            std::for_each(elements_.data() + starts_[node], elements_.data() + starts_[node + 1],
                          reach);
      }
    }
    return widest;
  }

  /// The part's last element lies at one end of it.
  void bisect(std::span<Number> part, int parts) {
    constexpr int kMostStrips = 4;  // So few have surfaces about as small as blocks would.
    search(part);
    if (parts <= kMostStrips) return;
    const std::size_t cut = fraction(std::ssize(part), parts / 2, parts);
    for (const auto& [half, its_parts] :
         {std::pair(part.first(cut), parts / 2), std::pair(part.subspan(cut), parts - parts / 2)}) {
      search(half);
      bisect(half, its_parts);
    }
  }

 private:
  const Mesh& mesh_;
  std::vector<Number> starts_, elements_;  // Each node's elements.
  std::vector<char> is_waiting_;           // By element.
  std::vector<Number> reached_in_;         // By node, the latest search that did.
  Number searches_ = 0;
};

/// Those of no element come last.
std::vector<Number> nodes_as_first_met(const Mesh& mesh, std::span<const Number> elements) {
  std::vector<Number> nodes;
  nodes.reserve(mesh.nodes);
  std::vector<char> is_met(mesh.nodes);
  const auto meet = [&](Number node) {
    if (node != Mesh::kNone && !std::exchange(is_met[node], true)) nodes.push_back(node);
  };
  for (const Number element : elements) std::ranges::for_each(mesh.nodes_of(element), meet);
  for (Number node = 0; node < mesh.nodes; ++node) meet(node);
  return nodes;
}

}  // namespace

bool Mesh::are_far_apart(std::int64_t element, std::int64_t node) const {
  constexpr std::int64_t kNearShare = 8;
  return kNearShare * std::abs(element * nodes - node * elements) > std::int64_t{elements} * nodes;
}

std::optional<MeshOrder> order_mesh(const Mesh& mesh, int parts) {
  const std::size_t kWidestShare = threshold<std::size_t>(4, 1);
  std::vector<Number> elements(mesh.elements);
  std::iota(elements.begin(), elements.end(), 0);
  Searcher searcher(mesh);
  if (kWidestShare * searcher.search(elements) > elements.size()) return std::nullopt;
  searcher.bisect(elements, parts);
  std::vector<Number> nodes = nodes_as_first_met(mesh, elements);
  return MeshOrder{std::move(elements), std::move(nodes)};
}

std::vector<Number> inverse_of(std::span<const Number> order) {
  std::vector<Number> places(order.size());
  for (Number place = 0; const Number old : order) places[old] = place++;
  return places;
}

}  // namespace tessel::dense
