// Replaces reads of an array by the expression that was stored in it.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/guards.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"
#include "compiler/passes/stray_reads.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Substitution copies expressions, and a chain of them could double at each link.
constexpr std::size_t kMostNodes = 2000;

/// Whether computing the value twice beats storing and loading it: it is a few additions and
/// multiplications on one array, so it reads no more memory than the stored copy would.
bool is_cheap(const Program& program, const Expr& value) {
  constexpr int kMostElements = 8;
  std::set<ArrayId> stored;
  int elements = 0;
  const bool slow = contains(value, [&](const Expr& part) {
    if (part.op == Op::element && !program.arrays[array_of(part)].product) {
      stored.insert(array_of(part));
      ++elements;
    }
    return part.op == Op::call || part.op == Op::extern_call || part.op == Op::divide ||
           (part.op == Op::builtin && part.builtin != Builtin::abs);
  });
  return !slow && stored.size() <= 1 && elements <= kMostElements;
}

/// A statement such as `if done { break }`: past it, what was true before it still is.
bool only_leaves_without(const Statement& statement, ArrayId array, const Liveness& liveness) {
  const auto* branch = statement.as<If>();
  auto is_simple = [&](const Statement& inner) {
    if (const auto* exit = inner.as<Exit>()) return !liveness.at_exit(exit->label).contains(array);
    return inner.as<Scalar>() || inner.as<Print>() || inner.as<Iteration>();
  };
  return branch && std::ranges::all_of(branch->then, is_simple) &&
         std::ranges::all_of(branch->otherwise, is_simple);
}

Store& store_of(Sweep& sweep) { return std::get<Store>(sweep.tasks[0].work); }

class Substitution {
 public:
  Substitution(Program& program, Procedure& procedure)
      : program_(program), procedure_(procedure), effects_(program), liveness_(program) {}

  /// Returns whether it stopped early because it added a statement, which makes it stale.
  bool run(Block& block) {
    for (auto statement = block.begin(); statement != block.end(); ++statement) {
      for (Block* inner : blocks_of(*statement))
        if (run(*inner)) return true;
      const auto* sweep = statement->as<Sweep>();
      if (!sweep || !overwritten_by(program_, sweep->tasks[0], sweep->region)) continue;
      const Expr element = store_of(*statement->as<Sweep>()).target;
      const std::vector<User> users = substitute(*statement, {statement + 1, block.end()});
      if (mend(block, users, element)) return true;
    }
    return false;
  }

 private:
  struct User {
    Statement* statement;
    bool clashes;                   // It now reads other elements of the array that it stores.
    std::vector<Expr> might_stray;  // Reads that it no longer makes, and that could have failed.
    double work;                    // How much of the array it would compute: 1 is all of it.
  };

  /// Adds the statements that the users now need. Returns whether there were any.
  bool mend(Block& block, const std::vector<User>& users, const Expr& element) {
    const Statement* const first = block.data();
    const std::size_t before = block.size();
    for (auto user = users.rbegin(); user != users.rend(); ++user) {
      const std::size_t at = user->statement - first;
      if (user->clashes) block.insert(block.begin() + at + 1, store_aside(block[at], element));
      Block checks;
      Sweep& sweep = *block[at].as<Sweep>();
      for (const Expr& read : user->might_stray) {
        std::ranges::move(fail_if_outside(program_, procedure_, sweep.region, read),
                          std::back_inserter(checks));
        sweep.tasks[0].checks.push_back(checks.back().as<If>()->condition);
      }
      block.insert(block.begin() + at, checks.begin(), checks.end());
    }
    return block.size() != before;
  }

  std::vector<User> substitute(Statement& definition, std::span<Statement> rest) {
    Sweep& source = *definition.as<Sweep>();
    const Store& store = store_of(source);
    const ArrayId array = array_of(store.target);
    Effects inputs = effects_.of(definition);
    if (inputs.can_fail || inputs.arrays.read.contains(array) ||
        program_.arrays[array].info.is_operator)
      return {};
    inputs.arrays.written.clear();

    // A product must be taken before the job can be saved.
    const bool takes_product = contains(store.value, [&](const Expr& part) {
      return part.op == Op::element && program_.arrays[array_of(part)].product;
    });
    const bool is_anchored = needs_guard(program_, store.value);  // To the indices of its region.
    std::vector<User> users;
    bool still_needed = liveness_.after(definition).contains(array);
    for (Statement& statement : rest) {
      Effects effects = effects_.of(statement);
      if (!takes_product && only_leaves_without(statement, array, liveness_))
        effects.barrier = false;
      if (!still_needed || effects.barrier) break;
      if (effects.arrays.read.contains(array)) {
        auto* user = statement.as<Sweep>();
        const std::optional<double> work = user ? work_for(*user, store) : std::nullopt;
        if (!work) break;
        // Where lines are reduced, and so how their terms are grouped, depends on their tables.
        if (std::holds_alternative<Lines>(user->tasks[0].work) &&
            (takes_product || contains(store.value, is_table)))
          break;
        const bool needed_later = liveness_.after(statement).contains(array) &&
                                  overwritten_by(program_, user->tasks[0], user->region) != array;
        const bool clash = clashes(*user, store.value, *work < 1);
        if (clash && (needed_later || !can_store_aside(*user, store.target))) break;
        const bool is_part = *work < 1 || !same_placement(program_, *user, source);
        if (is_part &&
            (clash || takes_product || is_anchored || !can_take_part(*user, source, array)))
          break;
        users.push_back({&statement, clash,
                         is_part ? unchecked_reads(user->tasks[0], array) : std::vector<Expr>(),
                         *work});
        still_needed = needed_later;
      }
      if (effects.arrays.written.contains(array) || conflict(inputs, effects)) break;
    }

    // A product's result is free to emit, even if the array must be stored as well.
    const bool is_product = takes_product && store.value.op == Op::element;
    double work = 0;
    for (const User& user : users) work += user.work;
    if (!is_product && (still_needed || (work > 1 && !is_cheap(program_, store.value)))) return {};
    for (const User& user : users) {
      Task& task = user.statement->as<Sweep>()->tasks[0];
      for (Expr* value : values_of(task))
        rewrite(*value, [&](Expr& part) {
          if (part.op == Op::element && part.id == array.value)
            part = *value_at(store.value, part, user.statement->as<Sweep>()->region.rank());
        });
      std::ranges::copy(source.tasks[0].checks, std::back_inserter(task.checks));
      task.absorbed.push_back(definition.span);
      for (const Span span : source.tasks[0].absorbed)
        if (!std::ranges::count(task.absorbed, span)) task.absorbed.push_back(span);
    }
    return users;
  }

  /// Whether `user` may compute only the part of the array that it reads, as when a function of the
  /// whole grid is used on its interior, on a slice or at a stride.
  bool can_take_part(const Sweep& user, const Sweep& source, ArrayId array) const {
    return user.region.axes != source.region.axes &&
           std::ranges::all_of(source.region.axes, &Axis::unit_stride) &&
           constant_of(program_.arrays[array].border) == int(Border::none) &&
           program_.arrays[array].is_swappable() && user.sharing == Sharing::by_layout &&
           !(user.anchor && array_of(*user.anchor) == array);
  }

  /// The value at the element's subscripts, unless its own would leave the normal form.
  std::optional<Expr> value_at(const Expr& value, const Expr& element, int rank) const {
    const auto indices = std::span(program_.indices).first(rank);
    bool is_normal = true;
    Expr moved = at_indices(program_, value, element.operands);
    rewrite(moved, [&](Expr& part) {
      for (Expr& subscript :
           part.op == Op::element ? std::span(part.operands) : std::span<Expr>()) {
        const Affine affine = affine_in(subscript, indices).value();
        is_normal &= affine.is_normal();
        subscript = affine.expr(program_, indices);
      }
    });
    return is_normal ? std::optional(std::move(moved)) : std::nullopt;
  }

  /// The share of its array that a read at a stride, or of a slice, evidently takes at most.
  std::optional<double> share_read(const Expr& read, int rank) const {
    constexpr double kSlice = 1.0 / 16;
    double share = 1;
    std::set<int> followed;
    for (const Affine& subscript : subscripts_of(program_, read, rank)) {
      const std::vector<int> dimensions = subscript.dimensions();
      if (dimensions.empty()) {
        share *= kSlice;
        continue;
      }
      const Term& factor = subscript.factors[dimensions[0]];
      if (dimensions.size() > 1 || !factor.is_near()) return std::nullopt;
      share /= std::abs(factor.constant);
      followed.insert(dimensions[0]);
    }
    return std::ssize(followed) == rank && share < 1 ? std::optional(share) : std::nullopt;
  }

  /// How much of the array the user would compute: all, if it reads at its own index, or else less.
  std::optional<double> work_for(const Sweep& user, const Store& store) const {
    const int rank = user.region.rank();
    std::size_t copies = 0, in_place = 0;
    double work = 0;
    for (const Expr* read : elements_read(user.tasks[0])) {
      if (read->id != store.target.id) continue;
      ++copies;
      if (same(*read, store.target) && rank == std::ssize(read->operands)) {
        ++in_place;
        continue;
      }
      const auto share = is_table(*read) ? std::nullopt : share_read(*read, rank);
      if (!share || contains(store.value, is_table) || !value_at(store.value, *read, rank))
        return std::nullopt;
      work += *share;
    }
    if (copies * node_count(store.value) > kMostNodes) return std::nullopt;
    if (in_place == copies) return 1;
    return in_place == 0 && work < 1 ? std::optional(work) : std::nullopt;
  }

  static bool clashes(const Sweep& user, const Expr& value, bool is_moved) {
    const auto* written = std::get_if<Store>(&user.tasks[0].work);
    return written && contains(value, [&](const Expr& part) {
             return part.op == Op::element && part.id == written->target.id &&
                    (is_moved || !same(part, written->target));
           });
  }

  /// A plain copy is left alone: that is what `store_aside` makes.
  bool can_store_aside(Sweep& user, const Expr& spare) const {
    const Store& store = store_of(user);
    return is_aligned(program_, store.target, user.region) && store.target.type == spare.type &&
           (user.tasks[0].mask || !same(store.value, spare)) &&
           program_.arrays[array_of(store.target)].is_swappable() &&
           program_.arrays[array_of(spare)].is_swappable();
  }

  /// For `u += dt * laplacian(u)`: the new values go where the Laplacian was. Returns the copy that
  /// brings them back, which `swap_instead_of_copying` makes free.
  static Statement store_aside(Statement& user, const Expr& spare) {
    Task& task = user.as<Sweep>()->tasks[0];
    const std::optional<Expr> mask = std::exchange(task.mask, std::nullopt);
    Statement copy = user;
    store_of(*copy.as<Sweep>()).value = spare;
    Store& store = std::get<Store>(task.work);
    if (mask) store.value = select_by_mask(task, *mask, store.value, store.target);
    store.target = spare;
    return copy;
  }

  Program& program_;
  Procedure& procedure_;
  EffectAnalysis effects_;
  Liveness liveness_;
};

}  // namespace

void substitute_arrays(Program& program) {
  for (Procedure& procedure : program.procedures)
    while (Substitution(program, procedure).run(procedure.body)) continue;
}

}  // namespace tessel::passes
