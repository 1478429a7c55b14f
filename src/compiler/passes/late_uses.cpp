#include "compiler/passes/late_uses.h"

#include <algorithm>

#include "compiler/ir/walk.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Keeping more than this, twice a trip, could cost what is gained.
constexpr std::size_t kMostKeptBytes = 4096;

template <class Thing>
bool touches_any(const Touched<Thing>& touched, const std::set<Thing>& things) {
  return std::ranges::any_of(things, [&](Thing thing) { return touched.has(thing); });
}

/// Whether `later` depends on what `earlier` wrote, or writes over it.
bool builds_on(const Effects& earlier, const Effects& later) {
  return touches_any(later.variables, earlier.variables.written) ||
         touches_any(later.arrays, earlier.arrays.written);
}

/// The statements that build on the results, and those between them that cannot go before them.
std::vector<std::size_t> users_of(const std::vector<Effects>& effects, std::size_t round,
                                  const std::set<VariableId>& results) {
  for (std::size_t end = 0;;) {
    std::vector<std::size_t> users;
    Effects so_far;
    so_far.variables.written = results;
    for (std::size_t i = round + 1; i < effects.size(); ++i) {
      if (!builds_on(so_far, effects[i]) &&
          (users.empty() || i >= end || !conflict(so_far, effects[i])))
        continue;
      users.push_back(i);
      so_far.merge(effects[i]);
    }
    if (users.empty() || users.back() == end) return users;
    end = users.back();
  }
}

bool only_computes(const Statement& statement) {
  if (const auto* branch = statement.as<If>())
    return std::ranges::all_of(branch->then, only_computes) &&
           std::ranges::all_of(branch->otherwise, only_computes);
  const auto is_store = [](const Task& task) { return target_of(task) != nullptr; };
  const auto* sweep = statement.as<Sweep>();
  return statement.as<Scalar>() || (sweep && std::ranges::all_of(sweep->tasks, is_store));
}

/// Then each trip has a variable of its own.
bool is_declared_in(std::span<const Statement> statements, VariableId variable) {
  return std::ranges::any_of(statements, [&](const Statement& statement) {
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    return declare && declare->variable == variable;
  });
}

}  // namespace

std::optional<LateUses> find_late_uses(const Program& program, const Block& body,
                                       const std::vector<Effects>& effects, std::size_t round,
                                       const std::set<VariableId>& results) {
  LateUses uses{users_of(effects, round, results)};
  if (uses.statements.empty()) return uses;
  Effects late, rest;
  for (std::size_t i = 0; i < body.size(); ++i) {
    const bool is_late = std::ranges::binary_search(uses.statements, i);
    if (is_late && !only_computes(body[i])) return std::nullopt;
    (is_late ? late : rest).merge(effects[i]);
  }
  // An error must come before whatever later trips would show, or do.
  if (late.may_do_harm() || late.asserts || late.visible ||
      (late.can_fail && (rest.visible || rest.may_do_harm())) ||
      touches_any(late.arrays, rest.arrays.written) ||
      touches_any(rest.arrays, late.arrays.written))
    return std::nullopt;

  std::size_t bytes = 0;
  for (VariableId variable : rest.variables.written) {
    if (!late.variables.has(variable)) continue;
    uses.kept.insert(variable);
    bytes += size_of(program.source.variables[variable].type);
  }
  const auto before = std::span(body).first(uses.statements.front());
  for (VariableId variable : late.variables.written)
    if (rest.variables.has(variable) && !is_declared_in(before, variable)) return std::nullopt;
  if (bytes > kMostKeptBytes) return std::nullopt;
  return uses;
}

}  // namespace tessel::passes
