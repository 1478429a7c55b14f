#include "front/interpret/foresight.h"

#include <algorithm>
#include <set>

#include "base/files/reader.h"
#include "base/kernel/ranges.h"
#include "base/overloaded.h"
#include "base/types/values.h"
#include "front/interpret/scalars.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

using namespace tree;
using Value = std::optional<Bytes>;  // Nothing if it is not known at launch.

constexpr double kUnknownTrips = 1000;
constexpr int kMostCalls = 1 << 14;
constexpr std::size_t kLargestValue = 4096;  // Bytes.

std::vector<double> extents_of(const Value& region) {
  std::vector<double> extents;
  for (std::size_t at = 0; region && at < region->size(); at += sizeof(kernel::Range))
    extents.push_back(double(from_bytes<kernel::Range>(&(*region)[at]).count));
  return extents;
}

std::optional<double> size_of_region(const Value& region) {
  double size = 1;
  for (const double extent : extents_of(region)) size *= extent;
  return region ? std::optional(size) : std::nullopt;
}

class Seer {
 public:
  Seer(const Program& program, const Settings& settings, Tuned tuned)
      : program_(program), inputs_(program, settings) {
    for_each_node<Assign>(program, [&](const Assign& assign, Span) {
      const Expr* root = &assign.target;
      while (root->op != Op::variable) root = &root->operands[0];
      changing_.emplace(root->id);
    });
    for (const Parameter& parameter : program.parameters) {
      if (parameter.is_tunable && tuned == Tuned::least) tuned_.insert(parameter.variable);
      const auto& [name, type, span] = program.variables[parameter.variable];
      if (const auto set = settings.parameters.find(name); set != settings.parameters.end())
        given_[parameter.variable] = parse_value(name, type, set->second);
    }
  }

  std::vector<ForeseenArray> run() && {
    visit(program_.main);
    return std::move(arrays_);
  }

 private:
  struct Named {
    std::optional<std::size_t> array;  // In `arrays_`.
    Value region;
    double times = 1;  // How often it is declared.
  };

  void visit(const Block& block) {
    for (const Stmt& stmt : block) match(stmt.node, [&](const auto& node) { visit(node); });
  }

  template <class Node>
  void visit(const Node& node) {
    if constexpr (std::is_same_v<Node, Read> || std::is_same_v<Node, Transform> ||
                  std::is_same_v<Node, Assemble>)
      if (const auto array = names_[node.array].array) arrays_[*array].is_filled_otherwise = true;
  }

  bool is_tuned(const Expr& expr) const {
    return find_expr(expr, [&](const Expr& part) {
             return part.op == Op::variable && tuned_.contains(VariableId(part.id));
           }) != nullptr;
  }

  void visit(const Declare& declare) {
    if (declare.value && is_tuned(*declare.value)) tuned_.insert(declare.variable);
    const auto given = given_.find(declare.variable);
    values_[declare.variable] = given != given_.end() ? given->second
                                : declare.value       ? evaluate(*declare.value)
                                                      : std::nullopt;
  }

  void visit(const Measure& measure) {
    const Array& array = program_.arrays[measure.array];
    const auto extent = inputs_.extent(
        measure.file, {array.name, array.element, files::Shape(array.rank), array.factors},
        measure.dimension);
    values_[measure.variable] = extent ? Value(to_bytes(*extent)) : std::nullopt;
  }

  void visit(const DeclareArray& declare) {
    const Named& named = names_[declare.array] = {arrays_.size(), evaluate(declare.region), times_};
    arrays_.push_back({declare.array, extents_of(named.region)});
  }

  std::optional<double> indices_in(const Expr& region) {
    return is_tuned(region) ? 1 : size_of_region(evaluate(region));
  }

  void visit(const Parallel& statement) {
    const Named target = names_[statement.array];
    if (!target.array || *target.array < first_in_branch_) return;
    ForeseenArray::Store store{&statement, times_ / target.times,
                               indices_in(statement.domain.region)};
    const auto is_keyed = [](const Expr& part) {
      return part.op == Op::reduce && part.reduce[0].form == Reduce::Form::keyed;
    };
    if (const Expr* keyed = find_expr(statement.value, is_keyed)) {
      store.by_key = &keyed->reduce[0];
      store.keyed_elements = indices_in(store.by_key->domain.region);
    }
    arrays_[*target.array].stores.push_back(store);
  }

  void visit(const If& branch) {
    const Value condition = evaluate(branch.condition);
    // In a loop, the middle trip does not speak for the others.
    const bool is_optional = times_ == 1 && is_tuned(branch.condition);
    const bool is_settled = condition && times_ == 1 && !is_optional;
    const std::size_t outer = first_in_branch_;
    if (is_optional) first_in_branch_ = arrays_.size();
    if (!is_settled || holds(*condition)) visit(branch.then);
    if (!is_settled || !holds(*condition)) visit(branch.otherwise);
    first_in_branch_ = outer;
  }

  void visit(const Loop& loop) {
    const Value range = loop.counter ? evaluate(loop.counter->range) : std::nullopt;
    if (loop.counter) values_[loop.counter->variable] = range ? middle_of(*range) : Value();
    const std::optional<double> count =
        loop.counter ? indices_in(loop.counter->range) : std::nullopt;
    const double trips = std::clamp(count.value_or(kUnknownTrips), 1.0, 1e15);
    const double outer = std::exchange(times_, times_ * trips);
    visit(loop.prelude);
    visit(loop.body);
    times_ = outer;
  }

  void visit(const Call& call) {
    const Function& function = program_.functions[call.function];
    Return result;
    if (++calls_ <= kMostCalls && active_.insert(call.function).second) {
      for (std::size_t i = 0; i < call.values.size(); ++i) {
        values_[function.parameters[i]] = evaluate(call.values[i]);
        if (is_tuned(call.values[i])) tuned_.insert(function.parameters[i]);
      }
      for (std::size_t i = 0; i < call.arrays.size(); ++i)
        names_[function.array_parameters[i]] = names_[call.arrays[i]];
      visit(function.body);
      active_.erase(call.function);
      if (!function.body.empty() && std::holds_alternative<Return>(function.body.back().node))
        result = std::get<Return>(function.body.back().node);
    }
    if (call.result) values_[*call.result] = result.value ? evaluate(*result.value) : std::nullopt;
    if (call.result_array)
      names_[*call.result_array] = result.array ? names_[*result.array] : Named();
  }

  static bool holds(const Bytes& condition) { return condition[0] != std::byte{0}; }
  static Value middle_of(const Bytes& bytes) {
    const auto range = from_bytes<kernel::Range>(bytes.data());
    return to_bytes(kernel::range_index(range, range.count / 2));
  }

  /// A file that the program may write first would tell of an earlier run.
  Value evaluate(const Expr& expr) {
    if (expr.op == Op::element || expr.op == Op::reduce || expr.op == Op::call ||
        expr.op == Op::extern_call || expr.op == Op::fill_small ||
        size_of(expr.type) > kLargestValue)
      return {};
    if (expr.op == Op::literal) return expr.value;
    if (expr.op == Op::region_of) return names_[ArrayId(expr.id)].region;
    if (const VariableId id(expr.id); expr.op == Op::variable)
      return changing_.contains(id) ? std::nullopt : values_[id];
    std::vector<Bytes> operands;
    for (const Expr& operand : expr.operands) {
      Value value = evaluate(operand);
      if (!value) return {};
      if (expr.op == Op::select) return evaluate(expr.operands[holds(*value) ? 1 : 2]);
      operands.push_back(std::move(*value));
    }
    return applied(expr, operands);
  }

  static Value applied(const Expr& expr, const std::vector<Bytes>& operands) {
    const auto integer = [&](int i) { return from_bytes<std::int64_t>(operands[i].data()); };
    const auto part_at = [&](std::size_t offset) -> Value {
      const std::size_t bytes = size_of(expr.type);
      if (offset > operands[0].size() || bytes > operands[0].size() - offset) return {};
      return Bytes(operands[0].begin() + offset, operands[0].begin() + offset + bytes);
    };
    switch (expr.op) {
      case Op::logical_not:
        return to_bytes(!holds(operands[0]));
      case Op::logical_and:
        return operands[holds(operands[0]) ? 1 : 0];
      case Op::logical_or:
        return operands[holds(operands[0]) ? 0 : 1];
      case Op::nonzero:
      case Op::within:
        return operands[0];
      case Op::range:
        return to_bytes(kernel::range_make(integer(0), integer(1)));
      case Op::field:
        return part_at(offset_of(expr.operands[0].type, expr.id));
      case Op::axis:
        return part_at(expr.id * size_of(expr.type));
      case Op::small_element:
        return part_at(integer(1) * size_of(expr.type));
      case Op::make_tuple:
      case Op::make_small:
      case Op::product: {
        Bytes whole(size_of(expr.type));
        for (std::size_t i = 0, offset = 0; i < operands.size(); offset += operands[i++].size()) {
          if (expr.op == Op::make_tuple) offset = offset_of(expr.type, i);
          std::ranges::copy(operands[i], whole.begin() + offset);
        }
        return whole;
      }
      default:
        return apply_scalar(expr, operands);
    }
  }

  const Program& program_;
  const InputShapes inputs_;
  std::set<VariableId> changing_, tuned_;
  std::size_t first_in_branch_ = 0;  // Of `arrays_`, if a tunable decides the branch at hand.
  std::map<VariableId, Value> given_, values_;
  std::map<ArrayId, Named> names_;
  std::set<FunctionId> active_;
  int calls_ = 0;
  double times_ = 1;  // How often the statement at hand runs.
  std::vector<ForeseenArray> arrays_;
};

}  // namespace

InputShapes::InputShapes(const Program& program, Settings settings)
    : settings_(std::move(settings)) {
  for_each_node<Write>(program,
                       [&](const Write& write, Span) { writes_paths_ |= write.file.name.empty(); });
}

std::optional<std::int64_t> InputShapes::extent(const File& file, const files::Declared& array,
                                                int dimension) const try {
  const bool has_fixed_path = file.path.size() == 1 && !file.path[0].value && !writes_paths_;
  if (file.name.empty() && !has_fixed_path) return {};
  const files::Location location =
      file.name.empty()
          ? files::for_array(files::locate(file.path[0].literal, settings_.input_directory),
                             file.subject)
          : files::find_input(file.name, settings_.input_directory, settings_.bindings);
  return files::measure(location, array, dimension);
} catch (const std::runtime_error&) {
  return {};  // Whoever reads it reports any fault.
}

std::vector<ForeseenArray> foresee_arrays(const Program& program, const Settings& settings,
                                          Tuned tuned) {
  return Seer(program, settings, tuned).run();
}

}  // namespace tessel::interpret
