// Ends each loop that has no Iteration with one, unless a reduction or a product is under way
// there.
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

class Offers {
 public:
  explicit Offers(const Program& program) : program_(program), effects_(program) {}

  void run(Block& body) && {
    number(body);
    for (const auto& [statement, end] : loops_) {
      const auto crosses = [at = end](const auto& life) {
        return life.second.first < at && at <= life.second.last;
      };
      const auto offer = std::exchange(statement->as<Repeat>()->offer, std::nullopt);
      if (std::ranges::none_of(reductions_, crosses) && std::ranges::none_of(products_, crosses))
        statement->as<Repeat>()->body.push_back({*offer, statement->span});
    }
  }

 private:
  /// The numbers of the first and the last statement that concern something.
  struct Life {
    int first = 0, last = 0;
  };

  void note(auto& lives, auto id) { lives.try_emplace(id, Life{next_}).first->second.last = next_; }

  void note_product(plan::ProductId id) {
    note(products_, id);
    if (const auto& fusion = program_.products[id].info.fusion) note(products_, fusion->back);
  }

  void note_uses(const Statement& statement) {
    const Effects effects = effects_.of(statement);
    for (const auto& ids : {effects.states.read, effects.states.written})
      for (const ReductionId id : ids) note(reductions_, id);
    for (const auto& ids : {effects.vectors.read, effects.vectors.written})
      for (const plan::ProductId id : ids) note_product(id);
    for (const ArrayId id : effects.arrays.read)
      if (const auto& product = program_.arrays[id].product) note_product(*product);
    ++next_;
  }

  void number(Block& block) {
    for (Statement& statement : block) {
      for (Block* inner : blocks_of(statement)) number(*inner);
      if (blocks_of(statement).empty()) note_uses(statement);
      const auto* loop = statement.as<Repeat>();
      if (loop && loop->offer) loops_.emplace_back(&statement, next_);
    }
  }

  const Program& program_;
  EffectAnalysis effects_;
  int next_ = 0;
  std::map<ReductionId, Life> reductions_;
  std::map<plan::ProductId, Life> products_;
  /// With the number of the statement after each. Inner ones come first, since adding to a body
  /// moves the loops in it.
  std::vector<std::pair<Statement*, int>> loops_;
};

}  // namespace

void offer_saves(Program& program) {
  for (Procedure& procedure : program.procedures) Offers(program).run(procedure.body);
}

}  // namespace tessel::passes
