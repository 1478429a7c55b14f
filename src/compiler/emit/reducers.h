#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes the steps of each reduction that the program uses, and a kernel::Reducer for each use,
/// and lists the uses in the plan.
void write_reducers(Writer& writer);

/// A call of one of the steps. The use's parameters, and main's variables that the steps read, must
/// have been loaded.
std::string call_step(Writer& writer, ReductionId id, const char* step,
                      const std::string& arguments);

/// A use of a reduction whose state is kept as several copies, field by field, so that a
/// loop over the lanes vectorises whatever the reduction's steps are.
class Lanes {
 public:
  Lanes(Writer& writer, ReductionId id, int width = kernel::kLanes);

  /// Lanes for only those few scalars of the state that its sifting test reads, if it has such a
  /// test. The worst of the best so far is one.
  static std::optional<Lanes> tested(Writer& writer, ReductionId id, int width);

  const Type& type() const { return type_; }

  /// Code for lane `l` of the C++ variable `lanes`. `get` declares `state`, and `put` takes it.
  std::string get(const std::string& lanes) const;
  std::string put(const std::string& lanes) const;
  /// Accumulates into lane `l`. The reduction's parameters must have been loaded.
  std::string accumulate(const std::string& lanes, const std::string& inputs) const;
  /// Sets all of `lanes` to the identity.
  std::string open() const;
  /// Combines `lanes`, from one of them on, into `total`.
  std::string close(int first_lane) const;
  /// Combines them all into `total` in any order: half with half, in vectors.
  std::string close_by_halves() const;
  /// If `accumulate` has an ir::counting_statement, and some lanes have taken equally many
  /// elements, their count can be a scalar. A running mean then divides once for them all.
  struct Count {
    std::string in_state, in_lanes;  // Each selects a field.
    std::string step;
  };
  std::optional<Count> count() const;
  /// Exchanges lane `l` of the first vector with that of the second.
  std::string take_turns(const std::string& lanes) const;

 private:
  Lanes(Writer& writer, ReductionId id, int width, const Scalars& scalars);

  Writer& writer_;
  ReductionId id_;
  int width_;
  Type type_;
  std::vector<std::string> paths_;  // From the state to each of its scalars.
};

/// A use of a reduction whose `accumulate` does nothing unless one test holds, as when it keeps the
/// best few. The loop that computes its inputs makes the test on kernel::kLanes elements at once.
/// Only if one passes are they all taken, one by one, so the order is kept.
struct Sifter {
  /// `state` and `inputs` are C++ variables.
  Sifter(Writer& writer, ReductionId id, const std::string& state,
         const std::vector<std::string>& inputs);

  Type type;                  // Of the state.
  std::string before;         // Goes before the loop over lanes,
  std::string test;           // and this inside it.
  std::string any;            // If this is then true,
  std::string before_taking;  // this must run once,
  std::string take;           // and this for each lane `l`.
};

}  // namespace tessel::emit
