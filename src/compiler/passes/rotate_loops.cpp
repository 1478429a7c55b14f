// Turns   loop { head; ...; p = f(r, p, beta) }
// into    due = false;  loop { p = due ? f(r, p, kept) : p; head; ...; kept = beta; due = true }

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// The test at the top of a loop.
bool only_exits(const Statement& statement) {
  const auto* branch = statement.as<If>();
  return branch && branch->then.empty() && branch->otherwise.size() == 1 &&
         branch->otherwise[0].as<Exit>();
}

class Rotation {
 public:
  Rotation(Program& program, Procedure& procedure)
      : program_(program), procedure_(procedure), effects_(program) {}

  /// Returns whether it changed the block, which makes `liveness` stale.
  bool rotate_one(Block& block, const Liveness& liveness) {
    for (auto statement = block.begin(); statement != block.end(); ++statement) {
      for (Block* inner : blocks_of(*statement))
        if (rotate_one(*inner, liveness)) return true;
      auto* loop = statement->as<Repeat>();
      if (!loop || loop->is_rotated) continue;
      if (const auto start = rotate(*loop, liveness)) {
        loop->is_rotated = true;
        block.insert(statement, *start);
        return true;
      }
    }
    return false;
  }

 private:
  /// Returns the statement that must precede the loop.
  std::optional<Statement> rotate(Repeat& loop, const Liveness& liveness) {
    Block& body = loop.body;
    const auto head = std::ranges::find_if(body, [](const Statement& s) {
      return !s.as<Scalar>() && !only_exits(s) && !s.as<Declare>() && !s.as<Prepare>();
    });
    if (head == body.end() || !head->as<Sweep>()) return std::nullopt;
    auto tail = body.end();
    while (--tail != head && !can_move(body, tail, *head)) continue;
    if (tail == head) return std::nullopt;

    Statement moved = *tail;
    Sweep& sweep = *moved.as<Sweep>();
    Store& store = std::get<Store>(sweep.tasks[0].work);
    const ArrayId array = array_of(store.target);
    sweep.region = program_.arrays[array].region;
    const Expr due = new_variable(Type::boolean());
    Block keep{assignment(due, boolean(true), moved.span)};
    rewrite(store.value, [&](Expr& part) {
      if (part.op != Op::variable || std::ranges::count(program_.indices, VariableId(part.id)))
        return;
      keep.push_back(assignment(new_variable(part.type), part, moved.span));
      part = std::get<tree::Assign>(keep.back().as<Scalar>()->code.node).target;
    });
    store.value = select(due, store.value, store.target);

    for (Statement& test : std::span(body.begin(), head))
      if (Block* leave = only_exits(test) ? &test.as<If>()->otherwise : nullptr)
        if (liveness.at_exit(leave->front().as<Exit>()->label).contains(array))
          leave->insert(leave->begin(), moved);
    for (Statement& later : std::span(tail, body.end())) {
      if (auto* iteration = later.as<Iteration>()) iteration->rotated = {moved};
      for (Iteration* offer : offers_in(later)) offer->rotated.push_back(moved);
    }
    if (loop.offer) loop.offer->rotated.push_back(moved);
    const auto head_at = head - body.begin();
    body.insert(body.erase(tail), keep.begin(), keep.end());
    body.insert(body.begin() + head_at, moved);
    return assignment(due, boolean(false), moved.span);
  }

  /// Whether it is an element-wise store that `head` reads, and that nothing in between concerns.
  bool can_move(const Block& body, Block::iterator tail, const Statement& head) {
    const auto* sweep = tail->as<Sweep>();
    const auto array =
        sweep ? overwritten_by(program_, sweep->tasks[0], sweep->region) : std::nullopt;
    if (!array || !same_placement(program_, *sweep, *head.as<Sweep>()) ||
        !effects_.of(head).arrays.read.contains(*array))
      return false;
    const Effects own = effects_.of(*tail);
    const bool simple =
        !contains(std::get<Store>(sweep->tasks[0].work).value, [&](const Expr& part) {
          return part.op == Op::call || (part.op == Op::variable && !is_small(part.type)) ||
                 (part.op == Op::element && (program_.arrays[array_of(part)].product ||
                                             !is_aligned(program_, part, sweep->region)));
        });
    // Reading the target only to keep it would cost what the move saves.
    if (!simple || own.needs_guard() || !own.arrays.read.contains(*array)) return false;

    for (auto other = body.begin(); other != body.end(); ++other) {
      if (const auto* declare = other->as<Declare>(); declare && own.arrays.has(declare->array))
        return false;
      if (other <= tail || other->as<Iteration>()) continue;
      const Effects later = effects_.of(*other);
      if (conflict({.arrays = own.arrays}, {.arrays = later.arrays, .barrier = later.barrier}))
        return false;
    }
    return true;
  }

  Expr new_variable(const Type& type) {
    return variable(program_,
                    procedure_.variables.emplace_back(program_.source.variables.add({"", type})));
  }
  static Statement assignment(Expr target, Expr value, Span span) {
    return {Scalar{{tree::Assign{std::move(target), std::move(value)}, span}}, span};
  }

  Program& program_;
  Procedure& procedure_;
  EffectAnalysis effects_;
};

}  // namespace

void rotate_loops(Program& program) {
  for (Procedure& procedure : program.procedures)
    while (Rotation(program, procedure).rotate_one(procedure.body, Liveness(program))) continue;
}

}  // namespace tessel::passes
