// Visiting the parts of statements and sweeps.
#pragma once

#include <functional>
#include <span>

#include "compiler/ir/program.h"

namespace tessel::ir {

/// The blocks directly inside a statement.
std::vector<Block*> blocks_of(Statement& statement);
std::vector<const Block*> blocks_of(const Statement& statement);

/// Every block of the program, inner ones first.
void for_each_block(Program& program, const std::function<void(Block&)>& visit);

/// Every statement, parents first.
void walk(const Block& block, const std::function<void(const Statement&)>& visit);
void for_each_statement(const Program& program, const std::function<void(const Statement&)>& visit);

/// That of the statement, if it is a loop with an offer, and those of the loops inside it.
std::vector<Iteration*> offers_in(Statement& statement);

/// The expressions that a task evaluates: its mask first, and not its store's target.
std::vector<Expr*> values_of(Task& task);
std::vector<const Expr*> values_of(const Task& task);

/// Its inputs and mask, and those of its inner reductions.
std::vector<const Expr*> values_of(const Traversal& traversal);

/// If one of the region's dimensions counts a list's entries, which, and the entries' indices.
std::optional<plan::Listed> listed_in(const Program& program, const Region& region);

/// The elements that a task reads.
std::vector<const Expr*> elements_read(const Task& task);

/// The tasks of each stage that has any.
std::vector<std::span<const Task>> stages_of(const Sweep& sweep);

inline plan::Skew skew_of(const Sweep& sweep, const Task& task) {
  return sweep.skews.empty() ? plan::Skew{} : sweep.skews[task.stage];
}

/// What the task stores to, or null.
const Expr* target_of(const Task& task);

/// Whether every tile runs the same indices in both sweeps, in the same blocks.
bool same_placement(const Program& program, const Sweep& left, const Sweep& right);

/// Whether it is a Round or a Deliver that communicates whichever way the program's tests go.
bool is_sure_round(const Program& program, const Statement& statement);

/// Whether the task must be its sweep's only one.
bool runs_alone(const Task& task);

}  // namespace tessel::ir
