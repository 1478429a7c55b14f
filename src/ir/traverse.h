// Visiting the parts of statements and sweeps.
#pragma once

#include <functional>

#include "ir/program.h"

namespace tessel::ir {

/// The blocks directly inside a statement.
std::vector<Block*> blocks_of(Statement& statement);
std::vector<const Block*> blocks_of(const Statement& statement);

/// Every block of the program, inner ones first.
void for_each_block(Program& program, const std::function<void(Block&)>& visit);

/// Every statement, parents first.
void walk(const Block& block, const std::function<void(const Statement&)>& visit);
void for_each_statement(const Program& program, const std::function<void(const Statement&)>& visit);

/// The expressions that a task evaluates: its mask first, and not its store's target.
std::vector<Expr*> values_of(Task& task);
std::vector<const Expr*> values_of(const Task& task);

/// The elements that a task reads.
std::vector<const Expr*> elements_read(const Task& task);

/// The lead's tasks, then the others.
std::vector<const Task*> tasks_of(const Sweep& sweep);

/// Whether every tile runs the same indices in both sweeps, in the same blocks.
bool same_placement(const Program& program, const Sweep& left, const Sweep& right);

}  // namespace tessel::ir
