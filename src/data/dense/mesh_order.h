// An order of a mesh's elements and nodes in which neighbours lie near one another, so that a run
// of either is a compact part of the mesh. It is recursive bisection by breadth-first search, with
// the Cuthill-McKee order inside each part. It depends only on the mesh and the number of parts.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace tessel::dense {

struct Mesh {
  using Number = std::uint32_t;
  static constexpr Number kNone = UINT32_MAX;

  Number elements = 0, nodes = 0;
  std::size_t width = 0;
  std::vector<Number> lists;  // So many nodes for each element. Any may be kNone.

  std::span<const Number> nodes_of(Number element) const {
    return std::span(lists).subspan(element * width, width);
  }
  /// Whether the two lie at quite different shares of their ranges.
  bool are_far_apart(std::int64_t element, std::int64_t node) const;
};

/// The old number at each new place.
struct MeshOrder {
  std::vector<Mesh::Number> elements, nodes;
};

/// Nothing if the mesh is more like a random graph, which has no compact parts.
std::optional<MeshOrder> order_mesh(const Mesh& mesh, int parts);

/// The new place of each old number.
std::vector<Mesh::Number> inverse_of(std::span<const Mesh::Number> order);

}  // namespace tessel::dense
