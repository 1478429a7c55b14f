#pragma once

#include <cstdint>
#include <memory>

#include "data/reductions/bins.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

/// The states of a keyed reduction that only counts, with 32 bits for each of their words. While
/// no count can pass that, they are cut, sent and combined so, which halves the traffic.
class Tallies {
 public:
  /// Null unless every word of the states starts at zero, counts, and combines by adding.
  static std::unique_ptr<Tallies> of(const Operation& operation);
  /// Whether so many elements cannot make a tally overflow.
  static bool suffice_for(double elements);

  explicit Tallies(std::int64_t words);
  Tallies(const Tallies&) = delete;
  Tallies& operator=(const Tallies&) = delete;

  /// It has the steps that pieces need: `identity`, `combine` and `combine_at`.
  Operation operation() const;
  /// Replaces the piece's states by tallies.
  void narrow(Piece& piece, Arena& arena) const;
  void widen(const char* tallies, char* states, std::int64_t count) const;

  /// What those steps need to know.
  struct Context : kernel::Context {
    std::int64_t words;
  };

 private:
  Context context_{};
  plan::Reduction plan_;
};

}  // namespace tessel::reductions
