#include "front/interpret/laws.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/large_stack.h"
#include "base/types/subnormals.h"
#include "base/types/values.h"
#include "front/interpret/reducers.h"
#include "front/interpret/samples.h"

namespace tessel::interpret {
namespace {

/// A value for each of a reduction's inputs, the index included.
using Element = std::vector<Bytes>;
using Elements = std::vector<Element>;

/// Two ways to a state, each with its description, that must give the same result.
struct Claim {
  std::string one_way;
  Bytes one;
  std::string other_way;
  Bytes other;
};

/// Makes random claims of each law about one reduction.
class Trials {
 public:
  Trials(const tree::Program& program, Interpreter& interpreter, const Reducer& reducer)
      : program_(program), interpreter_(interpreter), reducer_(reducer), steps_(reducer.steps) {}

  /// Later trials have longer and more varied inputs, so the first to fail is a small one.
  void start(int trial) {
    longest_ = trial < 60 ? 1 + trial / 20 : trial % 10 == 0 ? 40 : 6;
    variety_ = trial < 10 ? 0 : trial < 40 ? trial % 2 : trial % (Sampler::kMostVariety + 1);
    next_index_ = trial < 60 ? 0 : sampler_.below(10);
    drawn_.clear();
  }

  /// The parts of the latest claim.
  const std::string& inputs() const { return inputs_; }

  /// Whether the reduction takes the latest claim's elements at all: no bin is out of range, say.
  bool takes_its_inputs() try {
    interpreter_.finalize(reducer_, fold(drawn_));
    return true;
  } catch (const UserError&) {
    return false;
  }

  Claim identity() {
    const Elements a = draw();
    const bool on_left = sampler_.below(2);
    inputs_ = "a = " + show(a);
    return {"a", fold(a), on_left ? "combine(identity, a)" : "combine(a, identity)",
            on_left ? combine(fold({}), fold(a)) : combine(fold(a), fold({}))};
  }

  Claim associativity() {
    const Elements a = draw(), b = draw(), c = draw();
    inputs_ = fmt::format("a = {}, b = {}, c = {}", show(a), show(b), show(c));
    return {"combine(combine(a, b), c)", combine(combine(fold(a), fold(b)), fold(c)),
            "combine(a, combine(b, c))", combine(fold(a), combine(fold(b), fold(c)))};
  }

  Claim agreement() {
    const Elements a = draw(), b = draw();
    inputs_ = fmt::format("a = {}, b = {}", show(a), show(b));
    return {"accumulating a and then b", fold(b, fold(a)), "combine(a, b)",
            combine(fold(a), fold(b))};
  }

  /// Tiles' states are combined in a tree, and a scan goes on accumulating from the result.
  Claim empty_parts() {
    // Which parts have elements. A large state gets few trials, so the likeliest come first.
    static constexpr std::string_view kPatterns[] = {"c",  "a",  "d",  "b", "ac",
                                                     "ad", "cd", "bd", ""};
    const std::string_view pattern = kPatterns[empty_trials_++ % std::size(kPatterns)];
    auto part = [&](char name) { return pattern.find(name) == pattern.npos ? Elements() : draw(); };
    const Elements a = part('a'), b = part('b'), c = part('c'), d = part('d');
    inputs_ = fmt::format("a = {}, b = {}, c = {}, d = {}", show(a), show(b), show(c), show(d));
    const bool leftwards = pattern == "c" || (pattern != "a" && sampler_.below(2));
    return {"accumulating them in turn", fold(drawn_),
            leftwards ? "accumulating d after combine(combine(a, b), c)"
                      : "accumulating d after combine(a, combine(b, c))",
            fold(d, leftwards ? combine(combine(fold(a), fold(b)), fold(c))
                              : combine(fold(a), combine(fold(b), fold(c))))};
  }

  /// The parts are interleaved, as those of a tile's lanes and of a grid's tiles are.
  Claim commutativity() {
    Elements all = draw(), a, b;
    std::ranges::move(draw(), std::back_inserter(all));
    for (const Element& element : all) (sampler_.below(2) ? a : b).push_back(element);
    inputs_ = fmt::format("a = {}, b = {}", show(a), show(b));
    return {"accumulating " + show(all), fold(all), "combine(a, b)", combine(fold(a), fold(b))};
  }

  /// A tile takes them as they are stored, which for a sparse array may be column by column.
  Claim shuffled() {
    Elements all = draw(), mixed;
    std::ranges::move(draw(), std::back_inserter(all));
    for (const Element& element : all)
      mixed.insert(mixed.begin() + sampler_.below(mixed.size() + 1), element);
    inputs_ = show(all);
    return {"accumulating them in turn", fold(all), "accumulating " + show(mixed), fold(mixed)};
  }

  Claim run() {
    const Elements before = sampler_.below(2) ? draw() : Elements();
    Elements run(1 + sampler_.below(longest_), draw_values());
    for (Element& element : run) add_index(element);
    drawn_.insert(drawn_.end(), run.begin(), run.end());
    const Elements after = sampler_.below(2) ? draw() : Elements();
    inputs_ = fmt::format("the run {}, between {} and {}", show(run), show(before), show(after));
    return {"accumulate", fold(after, fold(run, fold(before))), "accumulate_run",
            fold(after, interpreter_.accumulate_run(reducer_, fold(before), run[0], run.size()))};
  }

 private:
  std::size_t value_count() const { return steps_.inputs.size() - steps_.sees_index; }
  const Type& input_type(std::size_t i) const { return program_.variables[steps_.inputs[i]].type; }

  Element draw_values() {
    Element element;
    for (std::size_t i = 0; i < value_count(); ++i)
      element.push_back(sampler_.value(input_type(i), variety_));
    return element;
  }

  void add_index(Element& element) {
    if (steps_.sees_index) element.push_back(to_bytes(next_index_++));
  }

  Elements draw() {
    Elements elements(1 + sampler_.below(longest_));
    for (Element& element : elements) add_index(element = draw_values());
    drawn_.insert(drawn_.end(), elements.begin(), elements.end());
    return elements;
  }

  Bytes fold(const Elements& elements) { return fold(elements, interpreter_.identity(reducer_)); }
  Bytes fold(const Elements& elements, Bytes state) {
    for (const Element& element : elements)
      state = interpreter_.accumulate(reducer_, std::move(state), element);
    return state;
  }
  Bytes combine(Bytes left, Bytes right) {
    return interpreter_.combine(reducer_, std::move(left), std::move(right));
  }

  std::string show(const Elements& elements) const {
    std::vector<std::string> shown;
    for (const Element& element : elements) {
      std::vector<std::string> values;
      for (std::size_t i = 0; i < value_count(); ++i)
        values.push_back(format_value(input_type(i), element[i].data()));
      shown.push_back(values.size() == 1 ? values[0]
                                         : fmt::format("({})", fmt::join(values, ", ")));
      if (steps_.sees_index)
        shown.back() += " at " + format_value(Type::integer(), element.back().data());
    }
    return fmt::format("[{}]", fmt::join(shown, ", "));
  }

  const tree::Program& program_;
  Interpreter& interpreter_;
  const Reducer& reducer_;
  const tree::Reduction& steps_;
  Sampler sampler_;
  int longest_ = 1, variety_ = 0;
  std::int64_t next_index_ = 0;
  std::size_t empty_trials_ = 0;
  Elements drawn_;  // All of this trial's, in order.
  std::string inputs_;
};

struct Law {
  Claim (Trials::*claim)();
  const char *code, *breach, *help;
};

std::vector<Law> laws_of(const tree::Reduction& steps) {
  std::vector<Law> laws = {
      {&Trials::identity, "law-identity", "its identity changes what it is combined with",
       "`identity` is the state of no elements, which is what an empty tile contributes"},
      {&Trials::associativity, "law-associative", "its `combine` is not associative",
       "keep totals and counts in the state, and leave dividing and subtracting to `finalize`"},
      {&Trials::agreement, "law-accumulate", "its `combine` disagrees with its `accumulate`",
       "`combine` must give the state of this part's elements followed by those of the right"}};
  if (steps.commutative) {
    laws.push_back({&Trials::commutativity, "law-commutative",
                    "it is declared `commutative`, but the order of its elements matters",
                    "declare it `noncommutative`, or if only ties differ, break them by `index`"});
    laws.push_back(
        {&Trials::shuffled, "law-commutative",
         "it is declared `commutative`, but its `accumulate` needs the elements in order",
         "declare it `noncommutative`, or break ties by `index` in `accumulate` too"});
  }
  if (steps.accumulate_run)
    laws.push_back({&Trials::run, "law-run", "its `accumulate_run` disagrees with its `accumulate`",
                    "`accumulate_run` must do what `accumulate` would, once for each element"});
  laws.push_back(
      {&Trials::empty_parts, "law-identity", "it goes wrong when parts are empty",
       "either side of `combine` may have no elements, and so may both; do not divide by "
       "their count"});
  return laws;
}

std::string shorten(std::string text) {
  constexpr std::size_t kLongest = 200;
  return text.size() > kLongest ? text.substr(0, kLongest) + " ..." : text;
}

struct Verdict {
  int passed = 0;
  std::string counter_example;
  std::string refusal;  // The last error that a made-up input caused.
};

Verdict try_law(const tree::Program& program, Interpreter& interpreter, const Reducer& reducer,
                const Law& law) {
  const tree::Reduction& steps = reducer.steps;
  const Type& state = program.variables[steps.state].type;
  const double tolerance = std::max(tolerance_for(state), tolerance_for(steps.result));
  const int count = std::clamp<int>(1'000'000 / size_of(state), 4, 300);
  Trials trials(program, interpreter, reducer);
  Verdict verdict;
  auto refute = [&](std::vector<std::string> notes) {
    notes.insert(notes.begin(), "take " + trials.inputs());
    verdict.counter_example =
        render(program.sources, {.code = law.code,
                                 .message = fmt::format("in `{}`, {}", steps.name, law.breach),
                                 .labels = {{steps.span}},
                                 .notes = std::move(notes),
                                 .help = law.help});
  };
  for (int trial = 0; trial < count && verdict.counter_example.empty(); ++trial) try {
      trials.start(trial * 300 / count);
      const Claim claim = (trials.*law.claim)();
      const Bytes one = interpreter.finalize(reducer, claim.one);
      const Bytes other = interpreter.finalize(reducer, claim.other);
      if (nearly_equal(steps.result, one.data(), other.data(), tolerance)) {
        ++verdict.passed;
        continue;
      }
      const auto show = [&](const Bytes& x) {
        return shorten(format_value(steps.result, x.data()));
      };
      refute({claim.one_way + " gives " + show(one), claim.other_way + " gives " + show(other)});
    } catch (const UserError& error) {
      if (!trials.takes_its_inputs()) {
        verdict.refusal = error.what();
        continue;
      }
      refute({"accumulating them in turn works, but in parts it fails with the next error"});
      verdict.counter_example += error.what();
    }
  return verdict;
}

std::string try_all_laws(const tree::Program& program, const Settings& settings) {
  Interpreter interpreter(program, settings, [](std::string_view) {});
  std::string report, mistakes;
  for (const Reducer& reducer : prepare_reducers(program, settings, interpreter)) {
    int passed = 0;
    std::string refusal;
    const std::size_t earlier_mistakes = mistakes.size();
    for (const Law& law : laws_of(reducer.steps)) {
      // Whatever breaks another law may show in these too, where it is harder to see.
      const bool is_extra = law.claim == &Trials::empty_parts || law.claim == &Trials::shuffled;
      if (is_extra && mistakes.size() > earlier_mistakes) continue;
      const Verdict verdict = try_law(program, interpreter, reducer, law);
      if (!verdict.counter_example.empty()) mistakes += verdict.counter_example;
      if (verdict.passed == 0) refusal = verdict.refusal;
      passed += verdict.passed;
    }
    const char* whose = program.sources[reducer.steps.span.file].library ? "the library's " : "";
    report +=
        refusal.empty()
            ? fmt::format("{}`{}` kept its laws in {} trials\n", whose, reducer.steps.name, passed)
            : fmt::format("`{}` could not be tried: every made-up input failed, as in\n{}",
                          reducer.steps.name, refusal);
  }
  if (!mistakes.empty()) throw UserError(mistakes);
  return report.empty() ? "the program has no reductions\n" : report;
}

}  // namespace

std::string check_laws(const tree::Program& program, const Settings& settings) {
  const SubnormalMode mode(program.subnormals);
  std::string report;
  on_large_stack([&] { report = try_all_laws(program, settings); });
  return report;
}

}  // namespace tessel::interpret
