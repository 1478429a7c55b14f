#include "front/check/derive/flatten.h"

#include <algorithm>

#include "front/check/derive/copier.h"
#include "front/check/derive/jumps.h"

namespace tessel::check::derive {
namespace {

using tree::FunctionId;
using Variables = std::set<VariableId>;

/// Finds the variables that pure code reads by their own names, and that can change.
class HiddenReads {
 public:
  explicit HiddenReads(const Context& context) : context_(context) {}

  void add(const Block& body, std::vector<VariableId> own) {
    for (const Name name : Uses(context_, body).read)
      if (!name.is_array && !is_constant(context_, name.variable()) &&
          !std::ranges::count(own, name.variable()))
        found.insert(name.variable());
    any_expr(body, [&](const Expr& part) {
      if (part.op == Op::call) add(FunctionId(part.id));
      return false;
    });
  }

  void add(FunctionId id) {
    const tree::Function& function = context_.program.functions[id];
    if (seen_.insert(id).second) add(function.body, function.parameters);
  }

  Variables found;

 private:
  const Context& context_;
  std::set<FunctionId> seen_;
};

class Flattener {
 public:
  explicit Flattener(Derivation& derivation)
      : derivation_(derivation), context_(derivation.context) {}

  void emit_flat(Block code, Copier& copier) {
    for (Stmt& statement : code) prepare(statement);
    copier.on_call = [&](const tree::Call& call) { write_out(call, copier); };
    copier.emit_copy(code);
  }

 private:
  void prepare(Stmt& code) {
    for_each_statement(code, [&](const Stmt& statement) {
      if (std::holds_alternative<tree::Measure>(statement.node))
        refuse(derivation_, statement.span, "it takes a size from a file",
               "declare this region outside the function");
    });
    rewrite(code, [&](Expr& part) {
      if (part.op == Op::call) pass_hidden_reads(part);
    });
  }

  void require_finished(FunctionId id, Span span) const {
    const auto is_open = [&](const auto& entry) {
      return entry.second.id == id.value && !entry.second.finished;
    };
    if (std::ranges::count(callers_, id) || std::ranges::any_of(context_.functions, is_open))
      refuse(derivation_, span,
             fmt::format("`{}` calls itself", context_.program.functions[id].name),
             "write a loop, or a function for each level");
  }

  void pass_hidden_reads(Expr& call) {
    const FunctionId id(call.id);
    require_finished(id, call.span);
    HiddenReads hidden(context_);
    hidden.add(id);
    if (hidden.found.empty()) return;
    const std::vector<Expr> values =
        read_variables(context_, {hidden.found.begin(), hidden.found.end()});
    call.operands.insert(call.operands.begin(), values.begin(), values.end());
    call.id = with_parameters(id, hidden.found).value;
  }

  FunctionId with_parameters(FunctionId id, const Variables& hidden) {
    if (lifted_.contains(id)) return lifted_.at(id);
    tree::Function function = context_.program.functions[id];
    lifted_[id] = context_.program.functions.add({});
    function.parameters.insert(function.parameters.begin(), hidden.begin(), hidden.end());
    Copier copier(derivation_);
    for (VariableId& parameter : function.parameters) {
      const VariableId fresh = variable_like(context_, parameter);
      copier.replace(std::exchange(parameter, fresh), fresh);
    }
    function.body = collect(context_, [&] { emit_flat(function.body, copier); });
    context_.program.functions[lifted_[id]] = std::move(function);
    return lifted_[id];
  }

  void write_out(const tree::Call& call, Copier& caller) {
    const Span span = derivation_.place;
    require_finished(call.function, span);
    const auto depth = deeper(context_, span, kLevelsPerCall);
    const Pushed open(callers_, call.function);
    const tree::Function function = context_.program.functions[call.function];
    spend(context_, function.body.size(), span);
    Copier callee(derivation_);
    for (std::size_t i = 0; i < call.arrays.size(); ++i)
      callee.arrays[function.array_parameters[i]] = call.arrays[i];
    for (std::size_t i = 0; i < call.values.size(); ++i)
      callee.bind(function.parameters[i], call.values[i]);

    std::optional<Expr> value;
    std::optional<ArrayId> array;
    const bool is_early = returns_early(function.body);
    if (is_early && call.result) value = declare_over(derivation_, {}, function.result);
    if (is_early && call.result_array) array = declare_result(*call.result_array, function, caller);
    const auto give = [&](const tree::Return& result) {
      if (!is_early) std::tie(value, array) = std::tie(result.value, result.array);
      if (is_early && result.value) emit_store(derivation_, {}, *value, *result.value);
      if (is_early && result.array) emit_copy(derivation_, *array, *result.array);
    };
    Block body = without_returns(derivation_, function.body, give);
    const VariableId last = call.result ? variable_like(context_, *call.result) : VariableId();
    if (call.result) body.push_back({tree::Declare{last, std::move(value)}, span});
    emit_flat(std::move(body), callee);
    if (call.result) caller.variables[*call.result] = callee.variables.at(last);
    if (array) caller.arrays[*call.result_array] = is_early ? *array : callee.arrays.at(*array);
  }

  ArrayId declare_result(ArrayId result, const tree::Function& function, const Copier& caller) {
    const ArrayFacts facts = context_.arrays[result];
    if (!facts.formula || facts.border.is_computed())
      refuse(derivation_, function.span,
             fmt::format("`{}` has several `return`s, and its result's region or border is unknown",
                         function.name),
             "give it one `return`, at its end");
    const ArrayId array = array_like(derivation_, context_.program.arrays[result],
                                     caller.copy(*facts.formula), facts.border);
    emit_declaration(derivation_, array);
    return array;
  }

  Derivation& derivation_;
  Context& context_;
  std::deque<FunctionId> callers_;
  std::map<FunctionId, FunctionId> lifted_;
};

void require_repeatable(Derivation& derivation, const Block& code) {
  const Context& context = derivation.context;
  const NameSet written = Uses(context, code).written;
  const auto check_steps = [&](const Expr& use) {
    if (use.op != Op::reduce) return false;
    const tree::Reduction& steps = context.program.reductions[use.reduce[0].reduction];
    HiddenReads hidden(context);
    for (const Block* step : {&steps.identity, &steps.accumulate, &steps.combine, &steps.finalize})
      hidden.add(*step, {steps.state});
    for (const VariableId variable : hidden.found)
      if (written.contains(variable) || context.variables[variable].origin == Origin::tunable)
        refuse(derivation, use.span,
               fmt::format("the steps of `{}` read `{}`, which may change meanwhile", steps.name,
                           context.program.variables[variable].name),
               "pass it to the reduction as a parameter");
    return false;
  };
  const bool writes = tree::has_statement<tree::Write>(code);
  for_each_statement(code, [&](const Stmt& statement) {
    const Temporarily place(derivation.place, statement.span);
    for_each_expression(statement, [&](const Expr& expr) { find_expr(expr, check_steps); });
    const auto* ask = std::get_if<tree::Ask>(&statement.node);
    const bool looks = ask && ask->verb != TextVerb::keep && ask->verb != TextVerb::parse;
    if (writes && (looks || std::holds_alternative<tree::Read>(statement.node)))
      refuse(derivation, statement.span, "it both writes files and reads them",
             "keep the values in arrays, or move one of the two out of the function");
  });
}

/// Runs scalar code on formulas in place of values.
class Evaluator {
 public:
  Evaluator(const Context& context, std::size_t most_nodes)
      : context_(context), most_nodes_(most_nodes) {}

  bool run(const Block& code) {
    return std::ranges::all_of(code, [&](const Stmt& statement) { return run(statement); });
  }

  Substitution values;

 private:
  static constexpr std::int64_t kLongest = 16;  // Of loops and small arrays.

  bool run(const Stmt& statement) {
    if (++steps_ > most_nodes_) return false;
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node))
      return set(declare->variable, declare->value
                                        ? substituted(*declare->value, values)
                                        : zero(context_.program.variables[declare->variable].type));
    if (const auto* assign = std::get_if<tree::Assign>(&statement.node))
      return store(assign->target, substituted(assign->value, values));
    if (const auto* branch = std::get_if<tree::If>(&statement.node)) return run(*branch);
    if (const auto* loop = std::get_if<tree::Loop>(&statement.node)) return run(*loop);
    return std::holds_alternative<tree::Fail>(statement.node) ||
           std::holds_alternative<tree::Print>(statement.node);
  }

  bool run(const tree::If& branch) {
    const Expr condition = substituted(branch.condition, values);
    Substitution before = values;
    if (!run(branch.then)) return false;
    const Substitution if_true = std::exchange(values, before);
    return run(branch.otherwise) && std::ranges::all_of(before, [&](const auto& entry) {
             return set(entry.first,
                        chosen(condition, if_true.at(entry.first), values.at(entry.first)));
           });
  }

  bool run(const tree::Loop& loop) {
    if (!loop.counter || loop.condition) return false;
    const Expr range = substituted(loop.counter->range, values);
    const auto count = written_count(context_, range);
    if (!count || *count > kLongest) return false;
    const std::int64_t low =
        *written_constant(context_, origin_of_range(context_, range).operands[0]);
    for (std::int64_t trip = 0; trip < *count; ++trip) {
      values[loop.counter->variable] =
          integer(low + (loop.counter->downward ? *count - 1 - trip : trip));
      if (!run(loop.body)) return false;
    }
    return true;
  }

  static Expr chosen(const Expr& condition, Expr if_true, const Expr& if_false) {
    if (reads_alike(if_true, if_false)) return if_true;
    if (if_true.op != Op::make_tuple || if_false.op != Op::make_tuple)
      return select(condition, std::move(if_true), if_false);
    for (std::size_t i = 0; Expr & field : if_true.operands)
      field = chosen(condition, std::move(field), if_false.operands[i++]);
    return if_true;
  }

  bool store(const Expr& target, Expr value) {
    if (target.op == Op::variable) return set(VariableId(target.id), std::move(value));
    const Expr old = substituted(target.operands[0], values);
    const bool is_field = target.op == Op::field;
    const std::int64_t count = is_field ? std::ssize(old.type.fields) : old.type.length;
    const auto place = is_field ? std::optional<std::int64_t>(target.id)
                                : integer_literal(substituted(target.operands[1], values));
    if (!place || *place < 0 || *place >= count || count > kLongest) return false;
    std::vector<Expr> parts;
    for (std::int64_t i = 0; i < count; ++i) parts.push_back(i == place ? value : part_of(old, i));
    return store(target.operands[0],
                 make(is_field ? Op::make_tuple : Op::make_small, old.type, std::move(parts)));
  }

  bool set(VariableId variable, Expr value) {
    return node_count(values[variable] = std::move(value)) <= most_nodes_;
  }

  const Context& context_;
  std::size_t most_nodes_, steps_ = 0;
};

}  // namespace

Block flattened(Derivation& derivation, const Block& code) {
  Context& context = derivation.context;
  Copier copier(derivation);
  Block flat = collect(context, [&] { Flattener(derivation).emit_flat(code, copier); });
  require_repeatable(derivation, flat);
  // A tunable may change when an iteration ends, but a trip that is run again must not differ.
  Block frozen = collect(context, [&] {
    for (const Name name : Uses(context, flat).read) {
      if (name.is_array || context.variables[name.variable()].origin != Origin::tunable) continue;
      const Expr now =
          define(context, {"", derivation.place}, read_variable(context, name.variable()));
      for (Stmt& statement : flat) rename_reads(statement, name, Name::of(now));
    }
    append(context, std::move(flat));
  });
  return frozen;
}

Expr write_out(Derivation& derivation, const Expr& call) {
  const tree::Function function = derivation.context.program.functions[FunctionId(call.id)];
  Copier callee(derivation);
  auto operand = call.operands.begin();
  for (const VariableId parameter : function.parameters) callee.bind(parameter, *operand++);
  for (const ArrayId table : function.tables) callee.arrays[table] = ArrayId((operand++)->id);
  Expr result = declare_over(derivation, {}, function.result);
  callee.emit_copy(without_returns(derivation, function.body, [&](const tree::Return& given) {
    if (given.value) emit_store(derivation, {}, result, *given.value);
  }));
  return result;
}

std::optional<Expr> formula_of(Derivation& derivation, const Expr& call) {
  constexpr std::size_t kMostNodes = 300, kMostGrowth = 3;
  Expr result;
  const Block body = collect(derivation.context, [&] { result = write_out(derivation, call); });
  Evaluator evaluator(derivation.context, kMostNodes + kMostGrowth * node_count(call));
  if (!evaluator.run(body)) return std::nullopt;
  return evaluator.values.at(VariableId(result.id));
}

}  // namespace tessel::check::derive
