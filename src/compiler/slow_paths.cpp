#include "compiler/slow_paths.h"

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"

namespace tessel::compiler {
namespace {

using namespace ir;

class Finder {
 public:
  explicit Finder(const Program& program) : program_(program), effects_(program) {}

  std::vector<Warning> run() && {
    for (ProcedureId id : program_.procedures.ids())
      if (!program_.procedures[id].is_guess) search(program_.procedures[id].body, nullptr);
    return std::move(warnings_);
  }

 private:
  /// `changing` has what the innermost loop around the block writes, if there is one.
  void search(const Block& block, const Effects* changing) {
    for (const Statement& statement : block) {
      if (const auto* loop = statement.as<Repeat>()) {
        const Effects inside = effects_.of(statement);
        search(loop->body, &inside);
        continue;
      }
      const auto* branch = statement.as<If>();
      if (branch && branch->asks == If::Asks::if_first_trip) continue;
      if (branch && branch->asks != If::Asks::the_program) {
        search(branch->asks == If::Asks::if_less_moves ? branch->otherwise : branch->then,
               changing);
        continue;
      }
      for (const Block* inner : blocks_of(statement)) search(*inner, changing);
      if (changing) judge(statement, *changing);
    }
  }

  void warn(Span span, std::string problem, std::string cure) {
    if (std::ranges::none_of(warnings_,
                             [&](const Warning& w) { return w.span == span && w.cure == cure; }))
      warnings_.push_back({span, std::move(problem), std::move(cure)});
  }
  std::string name(const Expr& element) const {
    return quoted(program_.arrays[array_of(element)].info);
  }

  void judge(const Statement& statement, const Effects& changing) {
    if (const auto* sweep = statement.as<Sweep>())
      for (const Task& task : sweep->tasks) judge(*sweep, task, changing);
    if (statement.as<ListPattern>())
      warn(statement.span,
           "the nonzeros are listed afresh on each trip, for ten to a hundred products' time",
           "keep computed subscripts, borders and checks out of this statement, or move it out of "
           "the loop");
    const auto* round = statement.as<Round>();
    if (round && std::ranges::all_of(round->reductions, [&](ReductionId id) {
          return program_.reductions[id].picks_element;
        }))
      warn(statement.span, "a whole round is spent on telling every process one element",
           "read the element inside the parallel statement that uses it, or copy the array to a "
           "small array before the loop");
  }

  void judge(const Sweep& sweep, const Task& task, const Effects& changing) {
    if (const auto* fold = std::get_if<Fold>(&task.work)) judge(sweep, task, *fold);
    for (const Expr* read : elements_read(task))
      if (is_shifted_at_run_time(*read, sweep))
        warn(task.span,
             "the shift of " + name(*read) +
                 " is not known beforehand, so each tile copies what it reads",
             "make it a number, or a `let` of one, of at most 16");
    const Expr* target = target_of(task);
    if (target && is_moving_column(*target, sweep, changing))
      warn(task.span,
           "each trip stores a column of " + name(*target) + ", whose elements lie far apart",
           "put the loop's dimension first; or, if no row reads another, leave only plain parallel "
           "statements in the loop, so that it can move inside them");
  }

  void judge(const Sweep& sweep, const Task& task, const Fold& fold) {
    const Reduction& use = program_.reductions[fold.reduction];
    const tree::Reduction& steps = program_.source.reductions[use.declaration];
    if (sweep.ordered && sweep.region.rank() > 1)
      warn(task.span,
           "`" + steps.name + "` takes its elements in order, which may need them dealt out anew",
           "declare it `commutative`, if it is");
    if (!has_flat_state(program_.source, steps) && !sifting_test(steps) && use.strands.empty() &&
        !use.picks_element && !program_.source.sources[steps.span.file].library)
      warn(task.span, "`" + steps.name + "` takes one element at a time",
           "keep its state to 16 numbers, or guard all of `accumulate` by one cheap `if`");
  }

  bool is_shifted_at_run_time(const Expr& read, const Sweep& sweep) const {
    const int rank = sweep.region.rank();
    if (is_table(read) || program_.arrays[array_of(read)].region.axes != sweep.region.axes)
      return false;
    bool is_far = false;
    for (int d = 0; const Affine& subscript : subscripts_of(program_, read, rank)) {
      if (subscript.dimensions() != std::vector{d} || !subscript.factors[d].is(1)) return false;
      is_far |= subscript.offset.rest || std::abs(double(subscript.offset.constant)) > 16;
      ++d;
    }
    return is_far;
  }

  bool is_moving_column(const Expr& target, const Sweep& sweep, const Effects& changing) const {
    const auto subscripts = subscripts_of(program_, target, sweep.region.rank());
    const Affine& last = subscripts.back();
    return last.dimensions().empty() && !subscripts.front().dimensions().empty() &&
           last.offset.rest &&
           changing.variables.written.contains(VariableId(last.offset.rest->id));
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::vector<Warning> warnings_;
};

}  // namespace

std::vector<Warning> find_slow_paths(const Program& program) { return Finder(program).run(); }

}  // namespace tessel::compiler
