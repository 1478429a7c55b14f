// The steps by which a loop runs on a mesh in another numbering. See lower/meshes.h.
#pragma once

#include <vector>

namespace tessel::plan {

/// A mesh has two sides, its elements and its nodes, which may be the same range. A side's
/// numbering is an array over it, with two positions for each: where that one has gone, and which
/// has come in its place. While it has never been written nothing has moved, and steps do nothing.
template <class ArrayName>
struct RenumberOf {
  enum class Kind {
    begin,      // Chooses both numberings, if that pays. The `arrays` list each element's nodes.
    translate,  // The `arrays` hold indices of their side, which become the new ones.
    move,       // Puts the `arrays` in the new order,
    move_back,  // and in the program's own.
    end,
  };
  struct Along {
    ArrayName array;
    int dimension = 0;
    bool is_of_nodes = false;
  };

  Kind kind = Kind::begin;
  ArrayName elements, nodes;  // The numberings.
  std::vector<Along> arrays;
  /// At `begin`: all that the loop has in the new order, for whoever reads its checkpoints.
  std::vector<Along> in_new_order;
};

}  // namespace tessel::plan
