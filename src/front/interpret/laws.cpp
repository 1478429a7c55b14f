#include "front/interpret/laws.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "base/large_stack.h"
#include "base/types/subnormals.h"
#include "front/interpret/reducers.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

using Kind = Trials::Outcome::Kind;

// Work for all of a program's reductions together, and rounds of all the laws for each family.
constexpr std::int64_t kWorkToSuspect = 3'000'000, kWorkForOwn = 1'500'000;
constexpr std::int64_t kWorkToConvict = 6'000'000, kWorkWhenAsked = 8'000'000;
constexpr std::int64_t kWorkUnsuspected = 500'000;  // For own elements, if no made-up ones failed.
constexpr std::size_t kMostParameters = 4;
constexpr int kRoundsToSuspect = 16, kRoundsToConvict = 32, kRoundsWhenAsked = 32;

struct Breach {
  Law law;
  std::int64_t length;
  Diagnostic counter_example;
};

/// What the trials on one kind of elements have shown.
struct Evidence {
  void add(Trials& trials, Law law, const Elements& elements) {
    Trials::Outcome outcome = trials.attempt(law, elements, first_result);
    ++tried;
    kept += outcome.kind == Kind::kept;
    varied |= outcome.varied;
    if (outcome.kind == Kind::broken)
      breach = {law, std::ssize(elements), std::move(outcome.counter_example)};
  }

  int tried = 0, kept = 0;
  std::uint64_t varied = 0;  // Of the result's fields. A law holds trivially for one that does not.
  Bytes first_result;
  std::optional<Breach> breach;
};

/// The evidence about one reduction.
class Case {
 public:
  /// Goes on until the rounds or the interpreter's work are used up. Slow steps get few trials, so
  /// the first ones differ in their laws and lengths too.
  void try_made_up(Metered& interpreter, Trials& trials, const std::vector<Law>& laws, int rounds) {
    for (; round_ < rounds; ++round_)
      for (std::size_t turn = 0; turn < laws.size(); ++turn)
        for (int family = 0; family < kFamilies; ++family) {
          if (families_[family].breach || never_ends_[family]) continue;
          // A loop in a step may never end on elements that break its precondition. So once a trial
          // has shown how little work they need, some is held back for the other families.
          const std::int64_t before = interpreter.left();
          const std::int64_t held =
              before > 200 * most_work_ && most_work_ > 0 ? before / 4 * 3 : 0;
          interpreter.allow(before - held);
          try {
            const Law law = laws[(turn + family) % laws.size()];
            const std::int64_t length = trials.length_for(law, round_) + (family % 3) * 2;
            families_[family].add(trials, law, trials.make_up(Family(family), length));
            most_work_ = std::max(most_work_, before - held - interpreter.left());
          } catch (const Unknown&) {
            if (held == 0) return;
            never_ends_[family] = true;
          }
          interpreter.allow(std::max<std::int64_t>(interpreter.left(), 0) + held);
        }
  }

  /// A family that has kept the laws may only have lacked the trials that broke them in others.
  void repeat_breaches(Trials& trials) try {
    constexpr int kRepeats = 6;
    for (int repeat = 0; repeat < kRepeats; ++repeat)
      for (const Evidence& model : families_)
        for (int family = 0; family < kFamilies; ++family)
          if (model.breach && !families_[family].breach)
            families_[family].add(trials, model.breach->law,
                                  trials.make_up(Family(family), model.breach->length + repeat));
  } catch (const Unknown&) {
    return;
  }

  /// In place of trials that have all been passed before.
  void acquit() { ++families_[0].kept; }

  /// For when the job's own parameters have become known.
  void forget_made_up() { families_ = {}; }
  void start_rounds_again() {
    round_ = 0;
    never_ends_ = {};
  }

  /// Most trials are like those that failed on made-up elements.
  void try_rehearsed(Metered& interpreter, const Reducer& reducer, const Stretches& stretches,
                     Unknowns unknowns) try {
    if (stretches.empty()) return;
    Evidence& evidence = unknowns == Unknowns::stay_unknown ? own_ : stand_ins_;
    has_elements_ = true;
    // Elements that lie close together may hide a fault, until millions of them add it up.
    Trials trials(interpreter, reducer,
                  !smallest_breach() || may_have_precondition() ? Trials::Tolerance::usual
                                                                : Trials::Tolerance::none);
    const std::vector<Law> laws = laws_of(reducer.steps);
    std::vector<const Elements*> stretch_of;  // Each element.
    for (const Elements& stretch : stretches)
      stretch_of.insert(stretch_of.end(), stretch.size(), &stretch);
    for (int trial = 0; trial < 200 + 4 * std::ssize(stretch_of) && !evidence.breach; ++trial) {
      const std::optional<Breach>& model = families_[trial % kFamilies].breach;
      const bool copies = model && trial % 4 != 3;
      const Law law = copies ? model->law : laws[trials.below(std::ssize(laws))];
      const std::int64_t length = copies ? model->length + trials.below(model->length + 1)
                                         : trials.length_for(law, int(trials.below(16)));
      const Elements& stretch = *stretch_of[trials.below(std::ssize(stretch_of))];
      const bool seeks_ties =
          (law == Law::commutativity || law == Law::shuffling) && trials.below(2);
      evidence.add(trials, law,
                   seeks_ties ? ties(trials, stretch, length) : window(trials, stretch, length));
    }
  } catch (const Unknown&) {
    return;
  }

  bool is_suspect() const {
    return smallest_breach() || std::ranges::none_of(families_, &Evidence::kept);
  }
  bool has_own_breach() const { return own_.breach.has_value(); }

  enum class Finding { lawful, doubtful, lawless };
  Finding finding(bool has_seen_all) const {
    if (own_.breach) return Finding::lawless;
    if (!smallest_breach()) return Finding::lawful;
    constexpr int kFewestTrials = 20;
    const bool is_thorough = own_.tried >= kFewestTrials;
    if (has_seen_all && (is_thorough || !has_elements_)) return Finding::lawful;
    if (may_have_precondition())
      return own_.varied != 0 && is_thorough ? Finding::lawful : Finding::doubtful;
    const bool keeps_stand_ins =
        !stand_ins_.breach && stand_ins_.tried >= kFewestTrials && exercises_all(stand_ins_);
    return own_.varied != 0 || keeps_stand_ins ? Finding::doubtful : Finding::lawless;
  }

  Diagnostic counter_example() const {
    Diagnostic shown = (own_.breach ? *own_.breach : *smallest_breach()).counter_example;
    shown.notes.emplace_back(
        own_.breach
            ? "those are elements that this job would give it"
            : "those elements are made up; if it never gets such, `assert` that in `accumulate`");
    shown.notes.emplace_back("only a sketch that is declared `approximate` may break the laws");
    return shown;
  }

 private:
  static Elements window(Trials& trials, const Elements& stretch, std::int64_t length) {
    length = std::min(length, std::ssize(stretch));
    const auto first = stretch.begin() + trials.below(std::ssize(stretch) - length + 1);
    return {first, first + length};
  }

  /// Some whose first input equals that of one of them, if there are such.
  static Elements ties(Trials& trials, const Elements& stretch, std::int64_t length) {
    const Element& one = stretch[trials.below(std::ssize(stretch))];
    Elements equal;
    for (auto at = stretch.begin(); at != stretch.end() && std::ssize(equal) < length; ++at)
      if (!one.empty() && (*at)[0] == one[0]) equal.push_back(*at);
    return equal.size() > 1 ? equal : window(trials, stretch, length);
  }

  const Breach* smallest_breach() const {
    const Breach* smallest = nullptr;
    for (const Evidence& family : families_)
      if (family.breach && (!smallest || family.breach->length < smallest->length))
        smallest = &*family.breach;
    return smallest;
  }

  /// Whether every field of the result varied that did in any family.
  bool exercises_all(const Evidence& evidence) const {
    std::uint64_t all = 0;
    for (const Evidence& family : families_) all |= family.varied;
    return evidence.varied != 0 && (evidence.varied & all) == all;
  }

  /// Whether some family keeps the laws while it exercises all of the result, or is untried.
  bool may_have_precondition() const {
    return std::ranges::any_of(families_, [&](const Evidence& family) {
      return !family.breach && (family.tried < 2 || exercises_all(family));
    });
  }

  int round_ = 0;
  std::array<Evidence, kFamilies> families_;
  std::array<bool, kFamilies> never_ends_{};
  std::int64_t most_work_ = 0;  // Of one trial.
  Evidence own_, stand_ins_;
  bool has_elements_ = false;
};

void for_each_step(const tree::Reduction& steps, const auto& visit) {
  for (const tree::Block* step :
       {&steps.identity, &steps.accumulate, &steps.combine, &steps.finalize})
    visit(*step);
  if (steps.accumulate_run) visit(steps.accumulate_run->body);
}

/// All that trials of the reducer depend on, apart from the program.
std::string values_read(const Metered& interpreter, const Reducer& reducer) {
  std::vector<Bytes> values = reducer.parameters;
  std::set<std::uint32_t> functions;
  const std::function<void(const tree::Block&)> add = [&](const tree::Block& code) {
    any_expr(code, [&](const tree::Expr& expr) {
      if (expr.op == tree::Op::variable)
        values.push_back(interpreter.mains_value(tree::VariableId(expr.id)));
      if (expr.op == tree::Op::call && functions.insert(expr.id).second)
        add(interpreter.program().functions[tree::FunctionId(expr.id)].body);
      for (const tree::Reduce& use : expr.reduce)
        for_each_step(interpreter.program().reductions[use.reduction], add);
      return false;
    });
  };
  for_each_step(reducer.steps, add);
  std::string text = fmt::format("{} {}:", reducer.steps.name, reducer.steps.state.value);
  for (const Bytes& value : values)
    text.append(reinterpret_cast<const char*>(value.data()), value.size());
  return text;
}

Verdict judge(const tree::Program& program, const Settings& settings, Inputs inputs,
              const Acquittals& acquittals) {
  const std::set<tree::ReductionId> all = reductions_to_try(program);
  Metered interpreter(program, settings, Interpreter::Externs::not_loaded);
  std::vector<Reducer> reducers = prepare_reducers(program, settings, interpreter);
  std::map<tree::ReductionId, Case> cases;
  const auto try_made_up = [&](tree::ReductionId id, std::int64_t work, int rounds) {
    Trials trials(interpreter, reducers[id.value]);
    interpreter.allow(work);
    cases[id].repeat_breaches(trials);
    cases[id].try_made_up(interpreter, trials, laws_of(program.reductions[id]), rounds);
  };

  const auto try_first = [&](tree::ReductionId id, std::int64_t work) {
    const std::string values = values_read(interpreter, reducers[id.value]);
    if (acquittals.has(values)) return cases[id].acquit();
    try_made_up(id, work, kRoundsToSuspect);
    if (!cases[id].is_suspect()) acquittals.add(values);
  };
  for (const tree::ReductionId id : all) try_first(id, kWorkToSuspect / std::ssize(all));

  std::map<tree::ReductionId, std::set<std::vector<Bytes>>> parameters;  // Some that the job gives.
  const auto try_rehearsed = [&](const std::set<tree::ReductionId>& wanted, Unknowns unknowns) {
    std::map<tree::ReductionId, std::int64_t> work;
    for (const tree::ReductionId id : wanted)
      work[id] = (cases[id].is_suspect() ? kWorkForOwn : kWorkUnsuspected) / std::ssize(wanted);
    return rehearse(
        program, settings, inputs, unknowns, wanted,
        [&](Metered& stage, tree::ReductionId id, const Reducer& reducer, const Stretches& own) {
          if (unknowns == Unknowns::stay_unknown && parameters[id].size() < kMostParameters)
            parameters[id].insert(reducer.parameters);
          const std::int64_t given = work[id] / 3;
          stage.allow(given);
          cases[id].try_rehearsed(stage, reducer, own, unknowns);
          work[id] -= given - std::max<std::int64_t>(stage.left(), 0);
        });
  };
  const Rehearsed rehearsed = try_rehearsed(all, Unknowns::stay_unknown);

  for (const auto& [id, given] : parameters) {
    if (given == std::set{reducers[id.value].parameters} || cases[id].has_own_breach()) continue;
    cases[id].forget_made_up();
    for (const std::vector<Bytes>& values : given) {
      reducers[id.value].parameters = values;
      cases[id].start_rounds_again();
      try_first(id, kWorkToSuspect / std::ssize(all) / std::ssize(given));
    }
  }
  std::set<tree::ReductionId> suspects;
  for (const tree::ReductionId id : all)
    if (cases[id].is_suspect() || cases[id].has_own_breach()) suspects.insert(id);

  Verdict verdict{.files = rehearsed.files, .is_lasting = !rehearsed.lacks_file};
  std::set<Span> refused, doubted;  // A generic reduction has an instance for each type.
  for (const tree::ReductionId id : suspects) {
    const tree::Reduction& steps = program.reductions[id];
    const auto finding = [&] {
      return cases[id].finding(rehearsed.is_whole && !steps.has_kept_states_combined);
    };
    // Before a family is taken for the reduction's precondition, it gets more trials.
    if (finding() == Case::Finding::doubtful ||
        (finding() == Case::Finding::lawful && !rehearsed.is_whole))
      try_made_up(id, kWorkToConvict / std::ssize(suspects), kRoundsToConvict);
    if (finding() == Case::Finding::lawless && !cases[id].has_own_breach())
      try_rehearsed({id}, Unknowns::have_stand_ins);
    if (finding() == Case::Finding::lawless && refused.insert(steps.span).second)
      verdict.refusal += render(program.sources, cases[id].counter_example());
    if (finding() == Case::Finding::doubtful && doubted.insert(steps.span).second)
      verdict.warning += fmt::format(
          "tessel: the reduction `{}` breaks its laws on some inputs, and not all of this job's "
          "could be tried. `tessel check --laws` shows what must not occur\n",
          steps.name);
  }
  return verdict;
}

struct Report {
  int kept = 0;
  std::string mistakes;
  std::string refusal;  // The last error that a made-up input caused.
};

void try_when_asked(Metered& interpreter, const Reducer& reducer, Law law, Report& report) try {
  Trials trials(interpreter, reducer);
  interpreter.allow(kWorkWhenAsked);
  Bytes earlier;
  for (int round = 0; round < kRoundsWhenAsked; ++round)
    for (int family = 0; family < kFamilies; ++family) {
      const Elements elements = trials.make_up(Family(family), trials.length_for(law, round));
      const Trials::Outcome outcome = trials.attempt(law, elements, earlier);
      if (outcome.kind == Kind::kept) {
        ++report.kept;
      } else if (outcome.kind == Kind::refused) {
        report.refusal = outcome.error;
      } else {
        report.mistakes +=
            render(interpreter.program().sources, outcome.counter_example) + outcome.error;
        return;
      }
    }
} catch (const Unknown&) {
  return;
}

std::string try_all_laws(const tree::Program& program, const Settings& settings) {
  Metered interpreter(program, settings, Interpreter::Externs::called);
  std::string lines, mistakes;
  for (const Reducer& reducer : prepare_reducers(program, settings, interpreter)) {
    const tree::Reduction& steps = reducer.steps;
    if (steps.origin) continue;
    if (steps.approximate) {
      lines += fmt::format("`{}` is approximate, and was not tried\n", steps.name);
      continue;
    }
    Report report;
    for (const Law law : laws_of(steps)) {
      // Whatever breaks another law may show in these too, where it is harder to see.
      const bool is_extra = law >= Law::shuffling;
      if (!is_extra || report.mistakes.empty()) try_when_asked(interpreter, reducer, law, report);
    }
    mistakes += report.mistakes;
    const char* whose = program.sources[steps.span.file].library ? "the library's " : "";
    if (report.kept > 0)
      lines += fmt::format("{}`{}` kept its laws in {} trials\n", whose, steps.name, report.kept);
    else if (report.refusal.empty())
      lines += fmt::format("`{}` could not be tried: its steps take too long\n", steps.name);
    else
      lines += fmt::format("`{}` could not be tried: every made-up input failed, as in\n{}",
                           steps.name, report.refusal);
  }
  if (!mistakes.empty()) throw UserError(mistakes);
  return lines.empty() ? "the program has no reductions\n" : lines;
}

}  // namespace

std::set<tree::ReductionId> reductions_to_try(const tree::Program& program) {
  std::set<tree::ReductionId> used;
  tree::for_each_body(program, [&](const tree::Block& body) {
    any_expr(body, [&](const tree::Expr& expr) {
      for (const tree::Reduce& use : expr.reduce)
        used.insert(program.reductions[use.reduction].origin.value_or(use.reduction));
      return false;
    });
  });
  for (const tree::ReductionId id : program.reductions.ids())
    if (program.reductions[id].has_kept_states_combined) used.insert(id);
  std::erase_if(used, [&](tree::ReductionId id) {
    const tree::Reduction& steps = program.reductions[id];
    return steps.approximate || program.sources[steps.span.file].library;
  });
  return used;
}

Verdict judge_laws(const tree::Program& program, const Settings& settings, Inputs inputs,
                   const Acquittals& acquittals) {
  const SubnormalMode mode(program.subnormals);
  Verdict verdict;
  on_large_stack([&] { verdict = judge(program, settings, inputs, acquittals); });
  return verdict;
}

std::string check_laws(const tree::Program& program, const Settings& settings) {
  const SubnormalMode mode(program.subnormals);
  std::string report;
  on_large_stack([&] { report = try_all_laws(program, settings); });
  return report;
}

}  // namespace tessel::interpret
