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
      std::optional<Parts> found = cut(branch->*arm);
      if (!found && is_choice(*branch)) found = cut_at_product(branch->*arm);
      Parts parts = found.value_or(Parts{.before = branch->*arm});
      if (effects_of(parts.before).variables.written.contains(branch->condition))
        return std::nullopt;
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

  std::optional<Parts> cut(const Block& block) {
    const auto last = std::find_if(block.rbegin(), block.rend(), has_round);
    if (last == block.rend()) return std::nullopt;
    auto first = last.base() - 1;
    Parts parts;
    if (auto inner = cut(*first)) {
      append(parts.before, {block.begin(), first});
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
    if (parts_an_array(parts)) return std::nullopt;
    return parts;
  }

  /// A product's exchange starts at its Multiply, and is waited for where its result is read.
  std::optional<Parts> cut_at_product(const Block& block) {
    const auto last = std::find_if(block.rbegin(), block.rend(),
                                   [](const Statement& each) { return each.as<Multiply>(); });
    if (last == block.rend() || std::ranges::any_of(block, has_round)) return std::nullopt;
    Parts parts{.before = {block.begin(), last.base()}};
    Effects awaited = effects_.of(*last);
    for (const Statement& statement : std::span(last.base(), block.end())) {
      const Effects effects = effects_.of(statement);
      const bool stays = statement.as<Prepare>() && !conflict(awaited, effects);
      (stays ? parts.before : parts.after).push_back(statement);
      if (!stays) awaited.merge(effects);
    }
    if (parts_an_array(parts)) return std::nullopt;
    return parts;
  }

  /// Whether an array that is made before the cut is named after it. It exists only in its branch,
  /// and to declare it outside would count its memory where the branch is not taken.
  bool parts_an_array(const Parts& parts) {
    Effects later = effects_of(parts.after);
    later.merge(effects_.of(Statement{parts.deliver}));
    bool found = !later.vectors.read.empty();
    walk(parts.before, [&](const Statement& statement) {
      if (!statement.as<Declare>() && !statement.as<Alias>() && !statement.as<ListPattern>())
        return;
      const Effects effects = effects_.of(statement);
      for (ArrayId array : effects.arrays.written) found |= later.arrays.has(array);
    });
    return found;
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
    for (Block* part : {&parts->before, &parts->after})
      std::ranges::move(*part, std::back_inserter(opened));
  }
  block = std::move(opened);
}

}  // namespace tessel::passes
