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

class Substitution {
 public:
  explicit Substitution(Program& program)
      : program_(program), effects_(program), liveness_(program) {}

  void run(Block& block) {
    for (std::size_t i = 0; i < block.size(); ++i) {
      const auto* sweep = block[i].as<Sweep>();
      if (sweep && overwritten_by(program_, sweep->tasks[0], sweep->region))
        substitute(block[i], std::span(block).subspan(i + 1));
    }
  }

 private:
  void substitute(const Statement& definition, std::span<Statement> rest) {
    const Sweep& source = *definition.as<Sweep>();
    const Store& store = std::get<Store>(source.tasks[0].work);
    const ArrayId array = array_of(store.target);
    Effects inputs = effects_.of(definition);
    if (inputs.can_fail || inputs.arrays.read.contains(array) ||
        program_.arrays[array].info.is_operator)
      return;
    inputs.arrays.written.clear();

    std::vector<Sweep*> users;
    bool still_needed = liveness_.after(definition).contains(array);
    for (Statement& statement : rest) {
      const Effects effects = effects_.of(statement);
      if (!still_needed || effects.barrier) break;
      if (effects.arrays.read.contains(array)) {
        auto* user = statement.as<Sweep>();
        if (!user || !can_take(*user, source, store)) break;
        users.push_back(user);
        still_needed = liveness_.after(statement).contains(array) &&
                       overwritten_by(program_, user->tasks[0], user->region) != array;
      }
      if (effects.arrays.written.contains(array) || conflict(inputs, effects)) break;
    }

    // A product's result is free to emit, even if the array must be stored as well.
    const bool is_product =
        store.value.op == Op::element && program_.arrays[array_of(store.value)].product;
    if (!is_product && (still_needed || (users.size() > 1 && !is_cheap(program_, store.value))))
      return;
    for (Sweep* user : users)
      for (Expr* value : values_of(user->tasks[0]))
        rewrite(*value, [&](Expr& part) {
          if (same(part, store.target)) part = store.value;
        });
  }

  bool can_take(const Sweep& user, const Sweep& source, const Store& store) const {
    if (!same_placement(program_, user, source)) return false;
    const Task& task = user.tasks[0];
    std::size_t copies = 0;
    for (const Expr* read : elements_read(task))
      if (read->id == store.target.id) {
        if (!same(*read, store.target)) return false;
        ++copies;
      }
    const auto* written = std::get_if<Store>(&task.work);
    auto clashes = [&](const Expr& part) {
      return part.op == Op::element && part.id == written->target.id &&
             !same(part, written->target);
    };
    return copies * node_count(store.value) <= kMostNodes &&
           !(written && contains(store.value, clashes));
  }

  Program& program_;
  EffectAnalysis effects_;
  Liveness liveness_;
};

}  // namespace

void substitute_arrays(Program& program) {
  Substitution substitution(program);
  for_each_block(program, [&](Block& block) { substitution.run(block); });
}

}  // namespace tessel::passes
