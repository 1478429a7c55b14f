#include "front/check/derive/prune.h"

#include <algorithm>
#include <ranges>

#include "front/check/derive/copier.h"

namespace tessel::check::derive {
namespace {

/// Goes backwards, and marks what is needed. Marks and sets only grow, so loops come to rest.
class Pruner {
 public:
  explicit Pruner(Context& context) : context_(context) {}

  /// `live` is what is wanted after the code, and becomes what is wanted before it. Says whether
  /// any of it is kept.
  bool mark(const Block& code, NameSet& live) {
    bool is_needed = false;
    for (const Stmt& statement : std::views::reverse(code))
      if (mark(statement, live)) {
        kept_.insert(&statement);
        is_needed = true;
      }
    return is_needed;
  }

  void sweep(Block& code) const {
    Block left;
    for (Stmt& statement : code) {
      if (!kept_.contains(&statement)) continue;
      if (auto* branch = std::get_if<tree::If>(&statement.node)) {
        sweep(branch->then);
        sweep(branch->otherwise);
      }
      if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
        sweep(loop->prelude);
        sweep(loop->body);
      }
      auto* declare = std::get_if<tree::Declare>(&statement.node);
      if (declare && !valued_.contains(&statement)) declare->value.reset();
      left.push_back(std::move(statement));
    }
    code = std::move(left);
  }

 private:
  struct LoopState {
    NameSet live;  // Between trips, and after the last.
    bool is_needed = false;
  };

  bool mark(const Stmt& statement, NameSet& live) {
    if (const auto* branch = std::get_if<tree::If>(&statement.node)) {
      NameSet otherwise = live;
      const bool is_needed = int(mark(branch->then, live)) + mark(branch->otherwise, otherwise) > 0;
      live.merge(otherwise);
      if (is_needed) add_reads(context_, statement, live);
      return is_needed;
    }
    if (const auto* loop = std::get_if<tree::Loop>(&statement.node))
      return mark_loop(statement, *loop, live);
    if (std::holds_alternative<tree::Break>(statement.node) ||
        std::holds_alternative<tree::Continue>(statement.node)) {
      live = innermost_->live;
      return innermost_->is_needed;
    }
    const auto target = target_of(statement);
    if (target && !live.contains(*target)) {
      if (!declared_by(statement) || !named_.contains(*target)) return false;
      if (std::holds_alternative<tree::Declare>(statement.node)) return true;
    }
    if (target) named_.insert(*target);
    if (target && overwrites(context_, statement)) live.erase(*target);
    valued_.insert(&statement);
    add_reads(context_, statement, live);
    return true;
  }

  bool mark_loop(const Stmt& statement, const tree::Loop& loop, NameSet& live) {
    LoopState& state = loops_[&statement];
    const Temporarily innermost(innermost_, &state);
    state.live.insert(live.begin(), live.end());
    for (bool grows = true; grows;) {
      const std::pair before(state.live.size(), state.is_needed);
      NameSet in_trip = state.live;
      state.is_needed |= mark(loop.body, in_trip);
      in_trip.insert(state.live.begin(), state.live.end());
      if (state.is_needed && loop.condition) add_reads(context_, *loop.condition, in_trip);
      state.is_needed |= mark(loop.prelude, in_trip);
      if (loop.counter) in_trip.erase(loop.counter->variable);
      state.live.merge(in_trip);
      grows = before != std::pair(state.live.size(), state.is_needed);
    }
    if (!state.is_needed) return false;
    live = state.live;
    if (loop.counter) add_reads(context_, loop.counter->range, live);
    if (loop.members && loop.members->tiles) add_reads(context_, *loop.members->tiles, live);
    return true;
  }

  Context& context_;
  std::set<const Stmt*> kept_, valued_;
  NameSet named_;  // These are stored to, and so must be declared.
  std::map<const Stmt*, LoopState> loops_;
  LoopState* innermost_ = nullptr;
};

/// The target and the source, if the two then give the same wherever they are read.
std::optional<std::pair<Name, Name>> as_copy(Context& context, const Stmt& statement) {
  const auto* store = std::get_if<tree::Parallel>(&statement.node);
  if (!store || store->value.op != Op::element) return std::nullopt;
  const ArrayId source(store->value.id);
  const auto is_plain = [&](ArrayId array) {
    const std::optional<Expr>& border = context.arrays[array].border.value;
    return border && is_zero(*border) && context.program.arrays[array].storage == Storage::dense;
  };
  if (source == store->array || !is_plain(source) || !is_plain(store->array) ||
      !overwrites(context, statement) ||
      context.arrays[source].numbers != context.arrays[store->array].numbers ||
      !std::ranges::equal(store->value.operands, store->subscripts, reads_alike))
    return std::nullopt;
  return std::pair(Name(store->array), Name(source));
}

}  // namespace

void forward_copies(Context& context, Block& code) {
  for (auto statement = code.begin(); statement != code.end(); ++statement) {
    if (auto* branch = std::get_if<tree::If>(&statement->node)) {
      forward_copies(context, branch->then);
      forward_copies(context, branch->otherwise);
    }
    if (auto* loop = std::get_if<tree::Loop>(&statement->node)) forward_copies(context, loop->body);
    const auto copy = as_copy(context, *statement);
    if (!copy) continue;
    for (Stmt& later : std::span(statement + 1, code.end())) {
      const NameSet written = Uses(context, std::span(&later, 1)).written;
      if (written.contains(copy->first) || written.contains(copy->second) ||
          std::holds_alternative<tree::Loop>(later.node))
        break;
      rename_reads(later, copy->first, copy->second);
    }
  }
}

NameSet prune(Context& context, Block& code, NameSet wanted) {
  Pruner pruner(context);
  pruner.mark(code, wanted);
  pruner.sweep(code);
  return wanted;
}

}  // namespace tessel::check::derive
