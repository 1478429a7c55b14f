#pragma once

#include <functional>
#include <map>

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Says about how many additions would take as long as some scalar code.
class OperationCounter {
 public:
  /// Of a loop over this range, or of one that has none.
  using Trips = std::function<double(const std::optional<Expr>&)>;

  OperationCounter(const Program& program, Trips trips)
      : program_(program), trips_(std::move(trips)) {}

  double of(const Expr& expr);
  double of(const tree::Block& code);

 private:
  const Program& program_;
  Trips trips_;
  std::map<tree::FunctionId, double> functions_;
};

}  // namespace tessel::ir
