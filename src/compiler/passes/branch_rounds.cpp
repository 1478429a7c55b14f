#include "compiler/passes/branch_rounds.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {
namespace {

using namespace ir;

bool is_round(const Statement& statement) {
  return statement.as<Round>() || statement.as<Deliver>();
}

bool has_round(const Statement& statement) {
  const auto* branch = statement.as<If>();
  return is_round(statement) || (branch && (std::ranges::any_of(branch->then, has_round) ||
                                            std::ranges::any_of(branch->otherwise, has_round)));
}

/// A block or a branch, cut at its last rounds. They run in this order.
struct Parts {
  Block declarations;  // Of arrays that both sides of the cut name.
  Block before;
  Round round;
  Deliver deliver;
  Block after;
};

class Cutter {
 public:
  explicit Cutter(Program& program) : program_(program), effects_(program) {}

  /// Gives nothing if it has no round that can come out.
  std::optional<Parts> cut(const Statement& statement) {
    const If* branch = statement.as<If>();
    if (!branch || !has_round(statement) || effects_.of(statement).barrier) return std::nullopt;
    Parts all;
    If before{branch->condition, {}, {}, branch->asks}, after = before;
    for (Block If::*arm : {&If::then, &If::otherwise}) {
      Parts parts = cut(branch->*arm, is_choice(*branch)).value_or(Parts{.before = branch->*arm});
      if (effects_of(parts.before).variables.written.contains(branch->condition))
        return std::nullopt;
      append(all.declarations, parts.declarations);
      add_rounds(all, parts);
      before.*arm = std::move(parts.before);
      after.*arm = std::move(parts.after);
    }
    if (all.round.reductions.empty() && all.deliver.reductions.empty()) return std::nullopt;
    if (!is_choice(*branch))
      for (const auto* ids : {&all.round.reductions, &all.deliver.reductions})
        for (ReductionId id : *ids) program_.reductions[id].is_conditional = true;
    all.before = {{std::move(before), statement.span, statement.remark}};
    if (!after.then.empty() || !after.otherwise.empty())
      all.after = {{std::move(after), statement.span}};
    return all;
  }

 private:
  static bool is_choice(const If& branch) {
    return branch.asks != If::Asks::the_program && branch.asks != If::Asks::if_first_trip;
  }

  static void append(Block& block, std::span<const Statement> more) {
    block.insert(block.end(), more.begin(), more.end());
  }

  static void add_rounds(Parts& all, const Parts& more) {
    const auto add = [](std::vector<ReductionId>& known, const std::vector<ReductionId>& ids) {
      for (ReductionId id : ids)
        if (!std::ranges::count(known, id)) known.push_back(id);
    };
    add(all.round.reductions, more.round.reductions);
    add(all.deliver.reductions, more.deliver.reductions);
  }

  Effects effects_of(const Block& block) {
    Effects all;
    for (const Statement& statement : block) all.merge(effects_.of(statement));
    return all;
  }

  std::optional<Parts> cut(const Block& block, bool may_declare_outside) {
    const auto last = std::find_if(block.rbegin(), block.rend(), has_round);
    if (last == block.rend()) return std::nullopt;
    auto first = last.base() - 1;
    Parts parts;
    if (auto inner = cut(*first)) {
      append(parts.before, {block.begin(), first});
      append(parts.before, inner->declarations);
      append(parts.before, inner->before);
      add_rounds(parts, *inner);
      parts.after = std::move(inner->after);
    } else if (is_round(*first)) {
      if (const auto* round = first->as<Round>()) parts.round = *round;
      if (const auto* deliver = first->as<Deliver>()) parts.deliver = *deliver;
      append(parts.before, {block.begin(), first});
    } else {
      return std::nullopt;
    }
    append(parts.after, {last.base(), block.end()});
    if (!share_arrays(parts, may_declare_outside)) return std::nullopt;
    return parts;
  }

  /// An array is named only in the block that declares it, so those that are needed after the cut
  /// must be declared outside. Returns whether they all can be.
  bool share_arrays(Parts& parts, bool may_declare_outside) {
    Effects later = effects_of(parts.after);
    later.merge(effects_.of(Statement{parts.deliver}));
    const Effects earlier = effects_of(parts.before);
    Block rest;
    for (Statement& statement : parts.before) {
      const auto* declare = statement.as<Declare>();
      const bool is_needed = declare && later.arrays.has(declare->array);
      if (is_needed) {
        const auto changes = [&](VariableId id) { return earlier.variables.written.contains(id); };
        if (!may_declare_outside ||
            std::ranges::any_of(effects_.of(statement).variables.read, changes))
          return false;
      }
      (is_needed ? parts.declarations : rest).push_back(std::move(statement));
    }
    parts.before = std::move(rest);
    // Lists, products and other names for arrays exist only where they were made.
    bool has_alias = false;
    walk(parts.before, [&](const Statement& inner) { has_alias |= inner.as<Alias>() != nullptr; });
    const auto is_made_there = [&](ArrayId id) {
      return later.arrays.has(id) &&
             (has_alias || program_.arrays[id].is_list || program_.arrays[id].product);
    };
    return later.vectors.read.empty() &&
           std::ranges::none_of(earlier.arrays.written, is_made_there);
  }

  Program& program_;
  EffectAnalysis effects_;
};

}  // namespace

void take_rounds_out_of_branches(Program& program, Block& block) {
  if (std::ranges::count_if(block, has_round) < 2) return;
  Cutter cutter(program);
  Block opened;
  for (const Statement& statement : block) {
    std::optional<Parts> parts = cutter.cut(statement);
    if (!parts) parts = {.before = {statement}};
    if (!parts->round.reductions.empty()) parts->before.push_back({parts->round, statement.span});
    if (!parts->deliver.reductions.empty())
      parts->before.push_back({parts->deliver, statement.span});
    for (Block* part : {&parts->declarations, &parts->before, &parts->after})
      std::ranges::move(*part, std::back_inserter(opened));
  }
  block = std::move(opened);
}

}  // namespace tessel::passes
