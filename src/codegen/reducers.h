#pragma once

#include "codegen/writer.h"

namespace tessel::codegen {

/// Writes the steps of each reduction that the program uses, and a kernel::Reducer for each use,
/// and lists the uses in the plan.
void write_reducers(Writer& writer);

/// A use of a reduction whose state is kept as kernel::kLanes copies, field by field, so that a
/// loop over the lanes vectorises whatever the reduction's steps are.
class Lanes {
 public:
  Lanes(Writer& writer, ReductionId id);

  /// Whether the use accumulates inside the loop that computes its inputs.
  static bool is_inline(const Program& program, ReductionId id);

  const Type& type() const { return type_; }

  /// Code for lane `l` of the C++ variable `lanes`. `get` declares `state`, and `put` takes it.
  std::string get(const std::string& lanes) const;
  std::string put(const std::string& lanes) const;
  /// Accumulates into lane `l`. The reduction's parameters must have been loaded.
  std::string accumulate(const std::string& lanes, const std::string& inputs) const;

 private:
  void flatten(const Type& type, const std::string& path);

  Writer& writer_;
  ReductionId id_;
  Type type_;
  std::vector<std::string> paths_;  // From the state to each of its scalars.
};

}  // namespace tessel::codegen
