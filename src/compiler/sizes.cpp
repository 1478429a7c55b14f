#include "compiler/sizes.h"

#include <charconv>

#include "compiler/ir/constants.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::compiler {

using namespace ir;

Sizes::Sizes(const Program& program, const Settings& settings) : program_(program) {
  for (const Parameter& parameter : program.parameters) {
    const auto setting = settings.parameters.find(program.source.variables[parameter.given].name);
    const std::string text = setting == settings.parameters.end() ? "" : setting->second;
    std::int64_t value = 0;
    std::from_chars(text.data(), text.data() + text.size(), value);
    if (text.empty() && parameter.declared.required) continue;
    values_[parameter.is_set] = boolean(!text.empty());
    if (program.source.variables[parameter.given].type == Type::integer())
      values_[parameter.given] = integer(value);
  }
  for_each_statement(program, [&](const Statement& statement) {
    const auto* measure = statement.as<Measure>();
    if (!measure || !settings.measure) return;
    if (const auto extent = settings.measure(measure->file, program.arrays[measure->array].info,
                                             measure->dimension))
      values_[measure->result] = integer(*extent);
  });
  for (const auto& [id, definition] : definitions(program)) {
    Expr value = resolved(definition);
    // A region may name the one before it several times, so a chain of them would grow without
    // bound.
    constexpr std::size_t kMostNodes = 500;
    if (value.type.kind == Type::Kind::region && tree::node_count(value) > kMostNodes)
      value = box_like(value);
    if (is_whole_constant(value) || value.type.kind == Type::Kind::region)
      values_[id] = std::move(value);
  }
}

Expr Sizes::resolved(Expr expr) const {
  rewrite(expr, [&](Expr& part) {
    if (part.op == Op::variable && values_.contains(VariableId(part.id)))
      part = values_.at(VariableId(part.id));
    else if (part.op == Op::select && constant_of(part.operands[0]))
      part = Expr(part.operands[*constant_of(part.operands[0]) ? 1 : 2]);
    else if (part.builtin == ir::Builtin::range_count && count(part.operands[0], 0))
      part = integer(*count(part.operands[0], 0));
    fold_constants(part);
  });
  return expr;
}

std::optional<double> Sizes::count(const Expr& region, int dimension) {
  if (region.op == Op::axis) return count(region.operands[0], region.id);
  if (region.op == Op::range) {
    const auto low = constant_of(region.operands[0]), high = constant_of(region.operands[1]);
    return low && high ? std::optional(std::max(0.0, double(*high) - *low)) : std::nullopt;
  }
  // Other than a product, it moves or trims a range, which leaves that about as long.
  for (const Expr& factor : region.operands) {
    if (factor.type.kind != Type::Kind::region) continue;
    if (dimension < factor.type.length) return count(factor, dimension);
    dimension -= factor.type.length;
  }
  return std::nullopt;
}

Expr Sizes::box_like(const Expr& region) {
  std::vector<Expr> ranges;
  ranges.reserve(region.type.length);
  for (int d = 0; d < region.type.length; ++d)
    ranges.push_back(apply(Op::range, Type::region(1),
                           {integer(0), integer(count(region, d).value_or(kGuessedExtent))}));
  return apply(Op::product, region.type, std::move(ranges));
}

double Sizes::extent(const Region& region, int dimension) const {
  return count(resolved(variable(program_, region.variable)), dimension).value_or(kGuessedExtent);
}

double Sizes::size(const Region& region) const {
  double size = 1;
  for (int d = 0; d < region.rank(); ++d) size *= extent(region, d);
  return size;
}

double Sizes::trips(const std::optional<Expr>& range) const {
  constexpr double kGuess = 30;
  return range ? count(resolved(*range), 0).value_or(kGuess) : kGuess;
}

}  // namespace tessel::compiler
