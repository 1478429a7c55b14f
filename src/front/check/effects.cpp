#include "front/check/effects.h"

#include <algorithm>

#include "base/overloaded.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

std::string effect_of(const Context& context, const tree::Stmt& statement, VariableId first_own) {
  using Text = std::string;
  return match(
      statement.node,
      [&](const tree::Assign& assign) {
        const VariableId variable(root_of(assign.target).id);
        return variable >= first_own
                   ? ""
                   : fmt::format("changes `{}`", context.program.variables[variable].name);
      },
      [&](const tree::Call& call) {
        return fmt::format("calls `{}`, which has effects or uses arrays",
                           context.program.functions[call.function].name);
      },
      [](const tree::Loop& loop) { return Text(loop.iterate ? "counts iterations" : ""); },
      [](const tree::Parallel&) { return Text("stores to a distributed array"); },
      [](const tree::Ask&) { return Text("makes strings or looks for files"); },
      [](const tree::Print&) { return Text("prints"); },
      [](const tree::Return& result) { return Text(result.array ? "returns an array" : ""); },
      []<class Node>(const Node&) {
        return Text(requires(Node node) { node.array; } ? "uses a distributed array" : "");
      });
}

/// The arrays that a function names, itself or through its calls.
struct Footprint {
  std::set<ArrayId> used, written;
  bool operator==(const Footprint&) const = default;
};
using Footprints = IdVector<tree::FunctionId, Footprint>;

void add_call(const Context& context, const tree::Call& call, const Footprints& known,
              Footprint& footprint) {
  const auto& parameters = context.program.functions[call.function].array_parameters;
  const Footprint& callee = known[call.function];
  auto as_caller_sees = [&](ArrayId array) {
    const auto place = std::ranges::find(parameters, array);
    return place == parameters.end() ? array : call.arrays[place - parameters.begin()];
  };
  for (ArrayId array : callee.used) footprint.used.insert(as_caller_sees(array));
  for (ArrayId array : callee.written) footprint.written.insert(as_caller_sees(array));
}

/// Leaves out its local arrays, which are new in each call.
Footprint footprint_of(const Context& context, const tree::Function& function,
                       const Footprints& known) {
  Footprint footprint;
  std::set<ArrayId> local;
  for_each_statement(function.body, [&](const tree::Stmt& statement) {
    for_each_expression(statement,
                        [&](const Expr& expr) { add_arrays_read(expr, footprint.used); });
    match(
        statement.node, [&](const tree::Parallel& store) { footprint.written.insert(store.array); },
        [&](const tree::Read& read) { footprint.written.insert(read.array); },
        [&](const tree::Transform& transform) { footprint.used.insert(transform.source); },
        [&](const tree::Write& write) { footprint.used.insert(write.array); },
        [&](const tree::DeclareArray& declare) { local.insert(declare.array); },
        [&](const tree::Call& call) {
          add_call(context, call, known, footprint);
          if (call.result_array) local.insert(*call.result_array);
        },
        [](const auto&) {});
  });
  footprint.used.insert(footprint.written.begin(), footprint.written.end());
  for (ArrayId array : local) {
    footprint.used.erase(array);
    footprint.written.erase(array);
  }
  return footprint;
}

void check_call(const Context& context, const tree::Call& call, const Footprint& callee,
                Span span) {
  const tree::Function& function = context.program.functions[call.function];
  const auto& parameters = function.array_parameters;
  auto writes = [&](ArrayId array) { return callee.written.contains(array); };
  for (std::size_t i = 0; i < parameters.size(); ++i) {
    const ArrayId array = call.arrays[i];
    const bool by_own_name = callee.used.contains(array) && !std::ranges::count(parameters, array);
    bool clash = by_own_name && (writes(array) || writes(parameters[i]));
    bool is_captured = false;
    for (std::size_t j = 0; j < parameters.size(); ++j) {
      clash |= j != i && call.arrays[j] == array && writes(parameters[j]);
      is_captured |= call.arrays[j] == array && context.arrays[parameters[j]].is_captured;
    }
    if (clash)
      throw Mistake("aliased-array", span,
                    "`{}` changes `{}` while it also knows it by another name", function.name,
                    context.program.arrays[array].name)
          .note(by_own_name   ? "it is an argument, and the function also uses it directly"
                : is_captured ? "it is an argument, and a function that runs during the call takes "
                                "it from its surroundings"
                              : "it is passed twice")
          .help("pass a copy, made with `let`");
  }
}

class ChangeFinder {
 public:
  explicit ChangeFinder(const Context& context) : context_(context) {}

  Changes find(std::span<const tree::Stmt> statements) && {
    visit(statements);
    for (ArrayId array : own_.arrays) found_.arrays.erase(array);
    for (VariableId variable : own_.variables) found_.variables.erase(variable);
    return std::move(found_);
  }

 private:
  void visit(std::span<const tree::Stmt> statements) {
    for (const tree::Stmt& outermost : statements)
      for_each_statement(outermost, [&](const tree::Stmt& statement) {
        match(
            statement.node, [&](const tree::Assign& assign) { found_.add(assign.target); },
            [&](const tree::Parallel& store) { found_.arrays.insert(store.array); },
            [&](const tree::Read& read) { found_.arrays.insert(read.array); },
            [&](const tree::Declare& declare) { own_.variables.insert(declare.variable); },
            [&](const tree::DeclareArray& declare) { own_.arrays.insert(declare.array); },
            [&](const tree::Call& call) { visit(call); },
            [](const auto&) {});  // Assemble and Transform fill arrays that were declared for them.
      });
  }

  void visit(const tree::Call& call) {
    const tree::Function& function = context_.program.functions[call.function];
    if (call.result_array) own_.arrays.insert(*call.result_array);
    for (std::size_t i = 0; i < call.arrays.size(); ++i)
      if (context_.arrays[function.array_parameters[i]].access == ArrayFacts::Access::writable)
        found_.arrays.insert(call.arrays[i]);
    if (!seen_.insert(call.function).second) return;
    if (is_unfinished(call.function)) {
      found_.may_be_more = true;
      return;
    }
    own_.arrays.insert(function.array_parameters.begin(), function.array_parameters.end());
    own_.variables.insert(function.parameters.begin(), function.parameters.end());
    visit(function.body);
  }

  bool is_unfinished(tree::FunctionId function) const {
    return std::ranges::any_of(context_.functions, [&](const auto& entry) {
      return entry.second.id == function.value && !entry.second.finished;
    });
  }

  const Context& context_;
  Changes found_, own_;
  std::set<tree::FunctionId> seen_;
};

}  // namespace

bool Changes::affect(const Expr& expr) const {
  return find_expr(expr, [&](const Expr& part) {
    if (part.op == Op::element) return may_be_more || arrays.contains(ArrayId(part.id));
    if (part.op == Op::variable) return may_be_more || variables.contains(VariableId(part.id));
    // Functions and the steps of reductions can read the program's variables.
    return (part.op == Op::call || part.op == Op::reduce) && (may_be_more || !variables.empty());
  });
}

void Changes::add(const Expr& target) {
  const Expr& root = root_of(target);
  if (root.op == Op::element)
    arrays.emplace(root.id);
  else
    variables.emplace(root.id);
}

Changes changes_of(const Context& context, std::span<const tree::Stmt> statements) {
  return ChangeFinder(context).find(statements);
}

std::optional<Effect> find_effect(const Context& context, const tree::Block& block,
                                  VariableId first_own, bool per_element) {
  std::optional<Effect> first;
  auto is_refused = [&](const Expr& expr) {
    return per_element ? expr.op == Op::reduce : is_distributed(expr);
  };
  for_each_statement(block, [&](const tree::Stmt& statement) {
    const bool is_gathered = per_element && std::holds_alternative<tree::Print>(statement.node);
    if (std::string doing = effect_of(context, statement, first_own);
        !first && !doing.empty() && !is_gathered)
      first = {statement.span, std::move(doing)};
    for_each_expression(statement, [&](const Expr& expr) {
      if (const Expr* found = first ? nullptr : find_expr(expr, is_refused))
        first = {found->op == Op::region_of ? statement.span : found->span,
                 found->op == Op::reduce ? "reduces over a region" : "uses a distributed array"};
    });
  });
  return first;
}

void add_arrays_read(const Expr& expr, std::set<ArrayId>& arrays) {
  if (expr.op == Op::element) arrays.emplace(expr.id);
  for_each_child(expr, [&](const Expr& child) { add_arrays_read(child, arrays); });
}

const Expr& root_of(const Expr& target) {
  return target.op == Op::field || target.op == Op::small_element ? root_of(target.operands[0])
                                                                  : target;
}

bool breaks(const tree::Block& body) {
  return std::ranges::any_of(body, [](const tree::Stmt& statement) {
    const auto* branch = std::get_if<tree::If>(&statement.node);
    return std::holds_alternative<tree::Break>(statement.node) ||
           (branch && (breaks(branch->then) || breaks(branch->otherwise)));
  });
}

bool always_returns(const tree::Block& block) {
  return std::ranges::any_of(block, [](const tree::Stmt& statement) {
    return match(
        statement.node, [](const tree::Return&) { return true; },
        [](const tree::Fail&) { return true; },
        [](const tree::If& branch) {
          return always_returns(branch.then) && always_returns(branch.otherwise);
        },
        [](const tree::Loop& loop) {
          return !loop.counter && !loop.condition && !breaks(loop.body);
        },
        [](const auto&) { return false; });
  });
}

void check_aliasing(Context& context) {
  const auto& functions = context.program.functions;
  Footprints footprints{std::vector<Footprint>(functions.size())};
  for (bool changed = true; std::exchange(changed, false);) {
    for (std::size_t i = functions.size(); i-- > 0;) {  // Callees mostly come after their callers.
      Footprint footprint = footprint_of(context, functions.items[i], footprints);
      changed |= footprint != footprints.items[i];
      footprints.items[i] = std::move(footprint);
    }
  }
  tree::for_each_node<tree::Call>(context.program, [&](const tree::Call& call, Span span) {
    attempt(context, span, [&] { check_call(context, call, footprints[call.function], span); });
  });
}

}  // namespace tessel::check
