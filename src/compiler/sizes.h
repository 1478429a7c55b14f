// How large a program's regions are likely to be, before it runs.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "compiler/ir/program.h"

namespace tessel::compiler {

/// What the command line tells of a run.
struct Settings {
  std::map<std::string, std::string> parameters;  // Their values, as the user wrote them.
  /// The extent of an array's dimension in its file, if that can be told.
  std::function<std::optional<std::int64_t>(const tree::File&, const plan::Array&, int)> measure;
};

/// Follows the definitions of regions back to the parameters and the inputs' shapes. Where a size
/// depends on anything else, it guesses. So it suits advice, and no decision that could change a
/// result.
class Sizes {
 public:
  Sizes(const ir::Program& program, const Settings& settings);

  double extent(const ir::Region& region, int dimension) const;
  double size(const ir::Region& region) const;
  /// Of a loop over this range, or of one that has none.
  double trips(const std::optional<ir::Expr>& range) const;
  /// With numbers in place of the variables whose values are known.
  ir::Expr resolved(ir::Expr expr) const;

 private:
  static std::optional<double> count(const ir::Expr& region, int dimension);
  /// A plain region that is about as large.
  static ir::Expr box_like(const ir::Expr& region);

  static constexpr double kGuessedExtent = 1000;

  const ir::Program& program_;
  std::map<ir::VariableId, ir::Expr> values_;  // Those that are numbers or regions.
};

}  // namespace tessel::compiler
