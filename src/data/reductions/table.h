#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "data/dense/box.h"
#include "data/reductions/bins.h"
#include "data/reductions/operation.h"
#include "data/reductions/tallies.h"

namespace tessel::reductions {

/// One tile's states of a keyed reduction. A table is used again if the next sweep wants its kind.
class StateTable {
 public:
  enum class Kind {
    box,     // Keys are dimensions of the sweep: a state for each that the tile has.
    direct,  // Keys are computed, and few beside the tile's elements: a place for each.
    paged,   // They are far more than the elements: a place for those near the ones that occur.
    sorted,  // A state for each key that occurs, or a record of each element.
    strand,  // Keys are the parts of an array in the one state of a whole reduction.
  };
  struct Shape {
    const Bins* bins;
    dense::Box elements;  // The tile's positions in the sweep.
    const std::vector<int>* dimensions;
    std::optional<Operation> whole;
    const Tallies* tallies;  // If pieces are to travel as those.
  };

  virtual ~StateTable() = default;

  virtual Kind kind() const = 0;
  virtual void begin(const Operation& operation, const Shape& shape) = 0;
  /// Not for a box, whose `states` a kernel updates in place.
  virtual void add(const Operation&, const Elements&, const std::int64_t* /*keys*/) {}
  /// Gives the taker its states, if there is a place for every key. Returns whether the
  /// reducer's `take_strips` is to be used.
  virtual bool lend(kernel::Taker&) { return false; }
  virtual char* states() { return nullptr; }
  /// Appends its states as pieces with no source or reduction yet. If two are for one bin, no
  /// key has elements in both. They point into the table or the arena.
  virtual void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) = 0;
  /// Whether those pieces have tallies already.
  virtual bool cuts_tallies() const { return false; }
  /// Before `cut`: whether it has set up more than two states for each element. Setting them up and
  /// looking through them then costs more than sorting the elements would have.
  [[nodiscard]] virtual bool is_thin() const { return false; }
};

std::unique_ptr<StateTable> make_box_table();
std::unique_ptr<StateTable> make_direct_table();
std::unique_ptr<StateTable> make_paged_table();
std::unique_ptr<StateTable> make_sorted_table();
std::unique_ptr<StateTable> make_strand_table();

}  // namespace tessel::reductions
