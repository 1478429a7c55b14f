// Calls of functions that are not pure. They are inlined, so that their sweeps and rounds can join
// their callers', unless they recurse or would be vast.

#include <ranges>

#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

std::vector<const tree::Stmt*> returns_of(const tree::Function& function) {
  std::vector<const tree::Stmt*> returns;
  for_each_statement(function.body, [&](const tree::Stmt& stmt) {
    if (std::holds_alternative<tree::Return>(stmt.node)) returns.push_back(&stmt);
  });
  return returns;
}

std::optional<tree::ArrayId> returned_array(const tree::Function& function) {
  for (const tree::Stmt* stmt : returns_of(function))
    if (const auto array = std::get<tree::Return>(stmt->node).array) return array;
  return std::nullopt;
}

}  // namespace

ArrayId StatementLowering::array_of_unknown_shape(tree::ArrayId source) {
  const tree::Array& declared = source_.arrays[source];
  Array array{info_of(declared), builder_.unknown_region(declared.rank),
              builder_.read(builder_.new_variable("", Type::integer())),
              builder_.new_variable("", declared.element)};
  array.is_declared_sparse = builder_.new_variable("", Type::boolean());
  return new_array(source, std::move(array));
}

std::vector<Expr> StatementLowering::description_of(ArrayId id) {
  Array& array = builder_.program.arrays[id];
  array.info.is_queried |= builder_.may_be_sparse.contains(id);  // Under its other name.
  const bool has_value =
      constant_of(array.border).value_or(int(Border::constant)) == int(Border::constant);
  return {builder_.read(array.region.variable), array.border,
          has_value ? builder_.read(array.border_value) : zero(array.info.element),
          is_declared_sparse(builder_, id)};
}

std::vector<VariableId> StatementLowering::description_variables(ArrayId id) const {
  const Array& array = builder_.program.arrays[id];
  return {array.region.variable, VariableId(array.border.id), array.border_value,
          *array.is_declared_sparse};
}

void StatementLowering::lower(const tree::Call& call) {
  Activation callee{.prefix = source_.functions[call.function].name + "."};
  // A function works on a copy of a variable that it sees around it, under the same name.
  std::vector<Named> callers_scope = in_scope_;
  for (const VariableId parameter : source_.functions[call.function].parameters)
    for (Named& named : in_scope_)
      named.is_changing |= facts_.is_assigned(parameter) &&
                           named.name == current_->prefix + source_.variables[parameter].name;
  // Only the parameters of a function that is written out can follow tunables.
  const auto is_tuned = [&](const Expr& argument) {
    return !names_array(argument) && reads_tunables(rename(argument));
  };
  if (facts_.is_procedure(call.function) &&
      (std::ranges::none_of(call.values, is_tuned) || facts_.recurses(call.function)))
    call_procedure(call, callee);
  else
    in_own_scope([&] { inline_call(call, callee); });
  in_scope_ = std::move(callers_scope);
  if (call.result) bind(*call.result, callee.result);
  if (!call.result_array) return;
  current_->arrays[*call.result_array] = callee.result_array.value();
  note_array(*call.result_array);
}

void StatementLowering::inline_call(const tree::Call& call, Activation& callee) {
  const tree::Function& function = source_.functions[call.function];
  std::vector<Expr> values;
  for (const Expr& argument : call.values) values.push_back(value(argument));
  for (std::size_t i = 0; i < call.arrays.size(); ++i)
    callee.arrays[function.array_parameters[i]] = array(call.arrays[i]);

  const auto returns = returns_of(function);
  if (returns.size() == 1 && returns[0] == &function.body.back()) {
    callee.only_return = returns[0];
  } else {
    if (call.result) callee.result = builder_.read(builder_.new_variable("", function.result));
    if (call.result_array) callee.result_array = array_of_unknown_shape(*call.result_array);
  }
  callee.after = builder_.new_label();

  Activation* caller = std::exchange(current_, &callee);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const VariableId parameter = function.parameters[i];
    const bool may_follow =
        !facts_.is_assigned(parameter) && values[i].type.kind != Type::Kind::region;
    if (const auto follower = may_follow ? follow(values[i]) : std::nullopt) {
      callee.variables.emplace(parameter, *follower);
      note_variable(parameter, VariableId(follower->id));
    } else {
      bind(parameter, values[i]);
    }
  }
  scope(callee.after, [&] { lower(function.body); });
  current_ = caller;
}

const StatementLowering::Linkage& StatementLowering::linkage_for(tree::FunctionId id) {
  const auto [entry, is_new] = linkages_.try_emplace({id, counted_loop_});
  Linkage& linkage = entry->second;
  if (!is_new) return linkage;
  const tree::Function& function = source_.functions[id];
  linkage.procedure = builder_.program.procedures.add({.name = function.name});
  const ProcedureId outer = std::exchange(builder_.procedure, kMain);
  auto slot = [&](std::vector<VariableId>& slots, const Type& type) {
    slots.push_back(builder_.new_variable("", type));
  };
  auto array_slots = [&](std::vector<VariableId>& slots, const tree::Array& array) {
    for (const Type& type :
         {Type::region(array.rank), Type::integer(), array.element, Type::boolean()})
      slot(slots, type);
  };
  for (VariableId parameter : function.parameters)
    slot(linkage.arguments, source_.variables[parameter].type);
  for (tree::ArrayId parameter : function.array_parameters)
    array_slots(linkage.arguments, source_.arrays[parameter]);
  slot(linkage.results, function.result);
  if (const auto result = returned_array(function))
    array_slots(linkage.results, source_.arrays[*result]);

  builder_.procedure = linkage.procedure;
  Activation activation{.linkage = &linkage, .prefix = function.name + "."};
  std::vector<Named> callers_scope = std::exchange(in_scope_, {});
  std::vector<Follower> callers_followers = std::exchange(followers_, {});
  Activation* caller = std::exchange(current_, &activation);
  ++builder_.loop_depth;
  Block body = builder_.collect([&] {
    auto argument = linkage.arguments.begin();
    for (VariableId parameter : function.parameters) bind(parameter, builder_.read(*argument++));
    auto& arrays = builder_.program.arrays;
    auto& received = builder_.program.procedures[linkage.procedure].parameters;
    for (tree::ArrayId parameter : function.array_parameters) {
      const tree::Function::Known& known = function.known[received.size()];
      const ArrayId array = activation.arrays[parameter] = array_of_unknown_shape(parameter);
      received.push_back(array);
      for (VariableId variable : description_variables(array))
        builder_.assign(variable, builder_.read(*argument++));
      // Use what all calls agree on about regions and borders. Without that, every read would be
      // checked and no statements could share a pass.
      arrays[array].region = arrays[received[known.same_region_as]].region;
      if (known.border != Border::none) arrays[array].border = integer(int(known.border));
    }
    lower(function.body);
    builder_.emit(Return{});
  });
  builder_.program.procedures[linkage.procedure].body = std::move(body);
  --builder_.loop_depth;
  current_ = caller;
  in_scope_ = std::move(callers_scope);
  followers_ = std::move(callers_followers);
  builder_.procedure = outer;
  return linkage;
}

void StatementLowering::call_procedure(const tree::Call& call, Activation& callee) {
  const Linkage& linkage = linkage_for(call.function);
  Call step{.procedure = linkage.procedure, .scope = current_scope()};
  std::vector<Expr> values;
  for (const Expr& argument : call.values) values.push_back(value(argument));
  for (tree::ArrayId argument : call.arrays) {
    step.arguments.push_back(array(argument));
    for (Expr& part : description_of(step.arguments.back())) values.push_back(std::move(part));
  }
  for (std::size_t i = 0; i < values.size(); ++i) builder_.assign(linkage.arguments[i], values[i]);
  if (call.result_array) step.result = array_of_unknown_shape(*call.result_array);
  builder_.emit(step);
  refresh_followers();

  callee.result = builder_.read(linkage.results[0]);
  if (!(callee.result_array = step.result)) return;
  for (int i = 1; VariableId variable : description_variables(*step.result))
    builder_.assign(variable, builder_.read(linkage.results[i++]));
}

void StatementLowering::lower(const tree::Return& result) {
  const Linkage* linkage = current_->linkage;
  if (result.value && (linkage || current_->result))
    builder_.assign(linkage ? linkage->results[0] : VariableId(current_->result->id),
                    value(*result.value));

  // It ends a trip of each loop that it leaves, as `break` does of one.
  for (const LoopLabels& loop : current_->loops | std::views::reverse) end_last_trip(loop);

  std::optional<ArrayId> returned;
  if (result.array && (linkage || current_->result_array)) {
    returned = array(*result.array);
    const auto into = linkage ? std::vector(linkage->results.begin() + 1, linkage->results.end())
                              : description_variables(*current_->result_array);
    for (int i = 0; Expr & part : description_of(*returned)) builder_.assign(into[i++], part);
  }
  if (linkage || current_ == &main_) return builder_.emit(Return{returned});
  if (returned) builder_.emit(Alias{*returned, *current_->result_array});
  exit_unless(boolean(false), current_->after);
}

}  // namespace tessel::lower
