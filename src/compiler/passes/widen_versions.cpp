// Tail duplication. A statement that has two versions stands in a branch, where it can share no
// pass with its neighbours. So each version gets its own copy of those that hand values on.
//
//   k = int(x);  if updates are few { scatter at k } else { sum by k }
//   if updates are few { k = int(x); scatter at k } else { k = int(x); sum by k }
#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Each copy is compiled, so a version takes in no more once it has this many statements.
constexpr std::size_t kMostStatements = 48;

class Widener {
 public:
  Widener(const Program& program, Block& block)
      : program_(program), effects_(program), block_(block) {}

  void run() {
    for (; at_ < block_.size(); ++at_) {
      const auto* branch = block_[at_].as<If>();
      if (!branch || branch->asks != If::Asks::if_updates_are_few) continue;
      while (versions().then.size() < kMostStatements && (take_earlier() || take_later())) continue;
    }
  }

 private:
  If& versions() { return *block_[at_].as<If>(); }

  /// Whether it is a store that could join some sweep of the usual version.
  bool could_join(const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep || !target_of(sweep->tasks[0])) return false;
    const Effects own = effects_.of(statement);
    const auto is_special = [&](ArrayId id) {
      return !program_.arrays[id].is_swappable() || program_.arrays[id].may_be_sparse;
    };
    const Block& usual = versions().otherwise;
    return !own.may_do_harm() && std::ranges::none_of(own.arrays.read, is_special) &&
           std::ranges::none_of(own.arrays.written, is_special) &&
           std::ranges::any_of(usual, [&](const Statement& inner) {
             return inner.as<Sweep>() && same_placement(program_, *sweep, *inner.as<Sweep>());
           });
  }

  /// Whether the statement can change places with those from `first` up to `end`.
  bool can_pass(std::size_t moved, std::size_t first, std::size_t end) {
    const Effects own = effects_.of(block_[moved]);
    for (std::size_t i = first; i < end; ++i)
      if (const Effects other = effects_.of(block_[i]);
          moved < i ? conflict(own, other) : conflict(other, own))
        return false;
    return true;
  }

  /// The place of the array's declaration, if nothing else names it but this store and the
  /// versions.
  std::optional<std::size_t> private_declaration(std::size_t store) {
    const ArrayId array = array_of(*target_of(block_[store].as<Sweep>()->tasks[0]));
    std::vector<std::size_t> users;
    for (std::size_t i = 0; i < block_.size() && users.size() <= 3; ++i) {
      const auto* declare = block_[i].as<Declare>();
      if (users.empty() ? declare && declare->array == array
                        : effects_.of(block_[i]).arrays.has(array))
        users.push_back(i);
    }
    const bool is_private = users.size() == 3 && users[1] == store && users[2] == at_;
    return is_private ? std::optional(users[0]) : std::nullopt;
  }

  bool take_earlier() {
    for (std::size_t i = at_; i-- > 0 && i + kMostStatements > at_;) {
      if (!could_join(block_[i]) || !can_pass(i, i + 1, at_)) continue;
      const auto declaration = private_declaration(i);
      if (!declaration) continue;
      move_in(i);
      move_in(*declaration);
      return true;
    }
    return false;
  }

  /// Only declarations may stand between, and those go first.
  bool take_later() {
    std::size_t i = at_ + 1;
    while (i < block_.size() && block_[i].as<Declare>() && can_pass(i, at_, at_ + 1)) ++i;
    if (i == block_.size() || !could_join(block_[i])) return false;
    const ArraySet given = effects_.of(block_[at_]).arrays.written;
    if (std::ranges::none_of(elements_read(block_[i].as<Sweep>()->tasks[0]),
                             [&](const Expr* read) { return given.contains(array_of(*read)); }))
      return false;
    for (; at_ + 1 < i; ++at_) std::swap(block_[at_], block_[at_ + 1]);
    move_in(i);
    return true;
  }

  void move_in(std::size_t i) {
    for (Block* version : {&versions().then, &versions().otherwise})
      version->insert(i < at_ ? version->begin() : version->end(), block_[i]);
    block_.erase(block_.begin() + std::ptrdiff_t(i));
    if (i < at_) --at_;
  }

  const Program& program_;
  EffectAnalysis effects_;
  Block& block_;
  std::size_t at_ = 0;  // The place of the versions in hand.
};

}  // namespace

void widen_versions(Program& program) {
  for_each_block(program, [&](Block& block) { Widener(program, block).run(); });
}

}  // namespace tessel::passes
