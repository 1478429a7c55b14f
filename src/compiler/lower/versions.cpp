#include "compiler/lower/versions.h"

#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"

namespace tessel::lower {
namespace {

class Joiner {
 public:
  explicit Joiner(const Program& program) : program_(program), effects_(program) {}

  void join_in(Block& block) {
    for (Statement& statement : std::exchange(block, {})) {
      note_test(statement);
      if (!join_last(block, statement)) block.push_back(std::move(statement));
    }
    for (Statement& statement : block) {
      for (Block* inner : blocks_of(statement)) join_in(*inner);
      if (If* branch = statement.as<If>(); branch && branch->asks == If::Asks::if_updates_are_few)
        merge_scatters(program_, branch->otherwise);
    }
  }

 private:
  /// Equal regions get one name, so that equal tests look the same.
  void note_test(const Statement& statement) {
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    if (!declare || !declare->value || declare->value->type != Type::boolean()) return;
    rewrite(tests_[declare->variable] = *declare->value, [&](Expr& part) {
      const auto region = program_.regions.find(VariableId(part.id));
      if (part.op == Op::variable && region != program_.regions.end())
        part.id = names_.emplace(region->second, part.id).first->second;
    });
  }

  /// Joins `next` to the block's last branch, if only declarations that can go first follow that.
  bool join_last(Block& block, Statement& next) {
    If* second = next.as<If>();
    if (!second || second->asks != If::Asks::if_updates_are_few) return false;
    const auto last = std::find_if(block.rbegin(), block.rend(), [](const Statement& statement) {
      return !statement.as<Scalar>() && !statement.as<Declare>();
    });
    If* first = last == block.rend() ? nullptr : last->as<If>();
    if (!first || first->asks != second->asks ||
        !same(tests_.at(first->condition), tests_.at(second->condition)))
      return false;
    const Effects passed = effects_.of(*last);
    for (const Statement& between : std::span(last.base(), block.end()))
      if (const Effects own = effects_.of(between); own.needs_guard() || conflict(passed, own))
        return false;
    std::ranges::move(second->then, std::back_inserter(first->then));
    std::ranges::move(second->otherwise, std::back_inserter(first->otherwise));
    std::rotate(last.base() - 1, last.base(), block.end());
    return true;
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::map<VariableId, Expr> tests_;
  std::map<Axes, std::uint32_t> names_;
};

}  // namespace

void join_versions(Builder& builder, Block& block) { Joiner(builder.program).join_in(block); }

}  // namespace tessel::lower
