#include "compiler/lower/program_facts.h"

#include <algorithm>
#include <type_traits>

#include "base/overloaded.h"
#include "base/thresholds.h"
#include "compiler/ir/expressions.h"

namespace tessel::lower {
namespace {

bool reads_array(const tree::Stmt& stmt) {
  bool found = false;
  tree::for_each_expression(stmt, [&](const tree::Expr& expr) { found |= ir::names_array(expr); });
  return found;
}

template <class Node>
constexpr bool kWorksOnArrays =
    std::is_same_v<Node, tree::Parallel> || std::is_same_v<Node, tree::Assemble> ||
    std::is_same_v<Node, tree::Transform> || std::is_same_v<Node, tree::Read> ||
    std::is_same_v<Node, tree::Write>;

bool is_scalar(const tree::Stmt& stmt, bool in_loop) {
  auto all = [](const tree::Block& block, bool inside) {
    return std::ranges::all_of(block, [=](const tree::Stmt& s) { return is_scalar(s, inside); });
  };
  return !reads_array(stmt) &&
         match(
             stmt.node, [](const tree::Declare&) { return true; },
             [](const tree::Assign&) { return true; },
             [&](const tree::If& s) { return all(s.then, in_loop) && all(s.otherwise, in_loop); },
             [&](const tree::Loop& s) {
               return !s.iterate && s.prelude.empty() && all(s.body, true);
             },
             [&](const tree::Break&) { return in_loop; },
             [&](const tree::Continue&) { return in_loop; }, [](const auto&) { return false; });
}

}  // namespace

ProgramFacts::ProgramFacts(const tree::Program& program) : program_(program) {
  auto note = [&](const tree::Stmt& stmt) {
    if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
      assigned_.insert(ir::root_of(assign->target));
    if (const auto* read = std::get_if<tree::Read>(&stmt.node)) read_.insert(read->array);
    if (std::holds_alternative<tree::Loop>(stmt.node))
      for_each_statement(stmt, [&](const tree::Stmt& inner) {
        if (const auto* store = std::get_if<tree::Parallel>(&inner.node))
          changed_in_loop_.insert(store->array);
      });
  };
  for (const tree::Parameter& parameter : program.parameters)
    if (parameter.is_tunable) assigned_.insert(parameter.variable);
  for_each_statement(program.main, note);
  for (tree::FunctionId id : program.functions.ids()) {
    for_each_statement(program.functions[id].body, note);
    if (recurses(id)) procedures_.insert(id);
  }
  std::map<tree::FunctionId, std::size_t> counts;
  for (tree::FunctionId id : program.functions.ids()) count_inlined(id, counts);
}

/// How many bodies a call writes out. That doubles along a chain of functions that each call the
/// next twice, so one that gets too many is made a procedure.
std::size_t ProgramFacts::count_inlined(tree::FunctionId function,
                                        std::map<tree::FunctionId, std::size_t>& known) {
  const std::size_t kMostInlined = threshold<std::size_t>(500, 1);
  if (is_procedure(function)) return 1;
  if (known.contains(function)) return known[function];
  std::size_t count = 1;
  for_each_statement(program_.functions[function].body, [&](const tree::Stmt& stmt) {
    if (const auto* call = std::get_if<tree::Call>(&stmt.node))
      count += count_inlined(call->function, known);
  });
  if (count <= kMostInlined) return known[function] = count;
  procedures_.insert(function);
  return 1;
}

std::set<tree::FunctionId> ProgramFacts::reached_from(const tree::Block& block) const {
  std::set<tree::FunctionId> reached;
  std::vector pending{&block};
  while (!pending.empty()) {
    const tree::Block* next = pending.back();
    pending.pop_back();
    for_each_statement(*next, [&](const tree::Stmt& stmt) {
      const auto* call = std::get_if<tree::Call>(&stmt.node);
      if (call && reached.insert(call->function).second)
        pending.push_back(&program_.functions[call->function].body);
    });
  }
  return reached;
}

bool ProgramFacts::any_reached(const tree::Stmt& stmt,
                               const std::function<bool(const tree::Stmt&)>& wanted) const {
  bool found = false;
  auto test = [&](const tree::Stmt& inner) { found |= wanted(inner); };
  for_each_statement(stmt, test);
  for (tree::FunctionId id : reached_from({stmt}))
    for_each_statement(program_.functions[id].body, test);
  return found;
}

std::set<tree::ArrayId> ProgramFacts::arrays_stored_by(const tree::Stmt& stmt) const {
  std::set<tree::ArrayId> stored;
  any_reached(stmt, [&](const tree::Stmt& inner) {
    if (const auto* store = std::get_if<tree::Parallel>(&inner.node)) stored.insert(store->array);
    if (const auto* declare = std::get_if<tree::DeclareArray>(&inner.node))
      stored.insert(declare->array);
    return false;
  });
  return stored;
}

bool ProgramFacts::holds_iterate(const tree::Stmt& stmt) const {
  return any_reached(stmt, [](const tree::Stmt& inner) {
    const auto* loop = std::get_if<tree::Loop>(&inner.node);
    return loop && loop->iterate;
  });
}

bool ProgramFacts::runs_users_code(const tree::Stmt& stmt) const {
  return any_reached(
      stmt, [&](const tree::Stmt& inner) { return !program_.sources[inner.span.file].library; });
}

bool ProgramFacts::has_parallel_work(const tree::Stmt& stmt) const {
  return any_reached(stmt, [](const tree::Stmt& inner) {
    return reads_array(inner) ||
           std::visit([]<class Node>(const Node&) { return kWorksOnArrays<Node>; }, inner.node);
  });
}

bool is_scalar_code(const tree::Stmt& stmt) { return is_scalar(stmt, false); }

}  // namespace tessel::lower
