#include <algorithm>

#include "ir/affine.h"
#include "ir/expressions.h"
#include "ir/liveness.h"
#include "ir/traverse.h"
#include "passes/passes.h"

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
    if (part.op == Op::element && !program.arrays[array_of(part)].product)
      stored.insert(array_of(part)), ++elements;
    return part.op == Op::call || part.op == Op::extern_call || part.op == Op::divide ||
           (part.op == Op::builtin && part.name != "abs");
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
  explicit Substitution(Program& program)
      : program_(program), effects_(program), liveness_(program) {}

  /// Returns whether it stopped early because it added a statement, which makes it stale.
  bool run(Block& block) {
    for (auto statement = block.begin(); statement != block.end(); ++statement) {
      for (Block* inner : blocks_of(*statement))
        if (run(*inner)) return true;
      const auto* sweep = statement->as<Sweep>();
      if (!sweep || !overwritten_by(program_, sweep->tasks[0], sweep->region)) continue;
      if (Statement* user = substitute(*statement, {statement + 1, block.end()})) {
        const Statement copy = store_aside(*user, store_of(*statement->as<Sweep>()).target);
        block.insert(block.begin() + (user - block.data()) + 1, copy);
        return true;
      }
    }
    return false;
  }

 private:
  /// Returns the user, if any, that now reads other elements of the array that it stores.
  Statement* substitute(Statement& definition, std::span<Statement> rest) {
    Sweep& source = *definition.as<Sweep>();
    const Store& store = store_of(source);
    const ArrayId array = array_of(store.target);
    Effects inputs = effects_.of(definition);
    if (inputs.can_fail || inputs.arrays.read.contains(array) ||
        program_.arrays[array].info.is_operator)
      return nullptr;
    inputs.arrays.written.clear();

    // A product must be taken before the job can be saved.
    const bool takes_product = contains(store.value, [&](const Expr& part) {
      return part.op == Op::element && program_.arrays[array_of(part)].product;
    });
    std::vector<Sweep*> users;
    Statement* clashing = nullptr;
    bool still_needed = liveness_.after(definition).contains(array);
    for (Statement& statement : rest) {
      Effects effects = effects_.of(statement);
      if (!takes_product && only_leaves_without(statement, array, liveness_))
        effects.barrier = false;
      if (!still_needed || effects.barrier) break;
      if (effects.arrays.read.contains(array)) {
        auto* user = statement.as<Sweep>();
        if (!user || !can_take(*user, source, store)) break;
        const bool needed_later = liveness_.after(statement).contains(array) &&
                                  overwritten_by(program_, user->tasks[0], user->region) != array;
        if (clashes(*user, store.value)) {
          if (needed_later || !can_store_aside(*user, store.target)) break;
          clashing = &statement;
        }
        users.push_back(user);
        still_needed = needed_later;
      }
      if (effects.arrays.written.contains(array) || conflict(inputs, effects)) break;
    }

    // A product's result is free to emit, even if the array must be stored as well.
    const bool is_product = takes_product && store.value.op == Op::element;
    if (!is_product && (still_needed || (users.size() > 1 && !is_cheap(program_, store.value))))
      return nullptr;
    for (Sweep* user : users)
      for (Expr* value : values_of(user->tasks[0]))
        rewrite(*value, [&](Expr& part) {
          if (same(part, store.target)) part = store.value;
        });
    return clashing;
  }

  bool can_take(const Sweep& user, const Sweep& source, const Store& store) const {
    if (!same_placement(program_, user, source)) return false;
    std::size_t copies = 0;
    for (const Expr* read : elements_read(user.tasks[0]))
      if (read->id == store.target.id) {
        if (!same(*read, store.target)) return false;
        ++copies;
      }
    return copies * node_count(store.value) <= kMostNodes;
  }

  static bool clashes(const Sweep& user, const Expr& value) {
    const auto* written = std::get_if<Store>(&user.tasks[0].work);
    return written && contains(value, [&](const Expr& part) {
             return part.op == Op::element && part.id == written->target.id &&
                    !same(part, written->target);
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
    if (mask) store.value = select(*mask, store.value, store.target);
    store.target = spare;
    return copy;
  }

  Program& program_;
  EffectAnalysis effects_;
  Liveness liveness_;
};

}  // namespace

void substitute_arrays(Program& program) {
  for (Procedure& procedure : program.procedures)
    while (Substitution(program).run(procedure.body)) continue;
}

}  // namespace tessel::passes
