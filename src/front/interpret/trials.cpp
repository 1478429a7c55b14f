#include "front/interpret/trials.h"

#include <fmt/format.h>

#include <algorithm>
#include <cfenv>
#include <cmath>

#include "base/errors.h"
#include "base/types/values.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

constexpr double kNoise = 1e-9;

struct Wording {
  const char *code, *breach, *help;
};

/// In the order of `Law`.
constexpr Wording kWordings[] = {
    {"law-accumulate", "its `combine` disagrees with its `accumulate`",
     "`combine` must give the state of this part's elements followed by those of the right"},
    {"law-identity", "its identity changes what it is combined with",
     "`identity` is the state of no elements, which is what an empty tile contributes"},
    {"law-associative", "its `combine` is not associative",
     "keep totals and counts in the state, and leave dividing and subtracting to `finalize`"},
    {"law-commutative", "it is declared `commutative`, but the order of its elements matters",
     "declare it `noncommutative`, or if only ties differ, break them by `index`"},
    {"law-run", "its `accumulate_run` disagrees with its `accumulate`",
     "`accumulate_run` must do what `accumulate` would, once for each element"},
    {"law-commutative",
     "it is declared `commutative`, but its `accumulate` needs the elements in order",
     "declare it `noncommutative`, or break ties by `index` in `accumulate` too"},
    {"law-accumulate", "a state that its `combine` has made goes wrong later",
     "`combine` must set every field as if the elements had been accumulated in turn"},
    {"law-identity", "it goes wrong when parts are empty",
     "either side of `combine` may have no elements, and so may both; do not divide by their "
     "count"}};

bool has_singles(const Type& type) {
  return type.kind == Type::Kind::f32 || type.kind == Type::Kind::c64 ||
         std::ranges::any_of(type.fields, has_singles);
}

/// Relative differences below this are passed without a look at their cause. The usual one also
/// allows for a small number that is added to a divisor.
double tolerance_for(bool singles, Trials::Tolerance tolerance) {
  if (tolerance == Trials::Tolerance::none) return singles ? 1e-6 : 1e-13;
  return singles ? 1e-4 : 1e-6;
}

/// Infinite if one is NaN and the other is not.
double distance(double a, double b) {
  if (a == b || (std::isnan(a) && std::isnan(b))) return 0;
  return std::isnan(a) || std::isnan(b) ? INFINITY : std::abs(a - b);
}

std::string shorten(std::string text) {
  constexpr std::size_t kLongest = 300;
  return text.size() > kLongest ? text.substr(0, kLongest) + " ..." : text;
}

/// The numbers that `accumulate` looks out for, such as NaN or -999, and some beyond its
/// thresholds.
std::vector<double> marks_in(const Metered& interpreter, const Reducer& reducer) {
  using tree::Builtin, tree::Op;
  const auto value_of = [&](const tree::Expr& operand) {
    if (operand.op != Op::variable) return operand.op == Op::literal ? operand.value : Bytes();
    const std::vector<tree::VariableId>& parameters = reducer.steps.parameters;
    const auto found = std::ranges::find(parameters, tree::VariableId(operand.id));
    return found != parameters.end() ? reducer.parameters[found - parameters.begin()]
                                     : interpreter.mains_value(tree::VariableId(operand.id));
  };
  std::vector<double> marks;
  any_expr(reducer.steps.accumulate, [&](const tree::Expr& expr) {
    if (expr.builtin == Builtin::is_nan || expr.builtin == Builtin::is_finite) marks.push_back(NAN);
    if (expr.builtin == Builtin::is_inf) marks.push_back(INFINITY);
    const bool is_threshold = expr.op == Op::less || expr.op == Op::less_equal;
    if (!is_threshold && expr.op != Op::equal && expr.op != Op::not_equal) return false;
    for (const tree::Expr& operand : expr.operands) {
      const Bytes value = value_of(operand);
      if (value.empty()) continue;
      const double mark = Leaf{operand.type.kind}.number_in(value);
      marks.push_back(mark);
      if (is_threshold && mark != 0) marks.insert(marks.end(), {mark / 2, mark * 2});
    }
    return false;
  });
  return marks;
}

void shift_index(Element& element, std::int64_t by) {
  element.back() = to_bytes(from_bytes<std::int64_t>(element.back().data()) + by);
}

}  // namespace

std::vector<Law> laws_of(const tree::Reduction& steps) {
  std::vector<Law> laws = {Law::agreement, Law::identity, Law::associativity};
  if (steps.commutative) laws.insert(laws.end(), {Law::commutativity, Law::shuffling});
  if (steps.accumulate_run) laws.push_back(Law::run);
  laws.insert(laws.end(), {Law::grouping, Law::empty_parts});
  return laws;
}

Trials::Trials(Metered& interpreter, const Reducer& reducer, Tolerance tolerance)
    : interpreter_(interpreter),
      reducer_(reducer),
      steps_(reducer.steps),
      leaves_(leaves_of(steps_.result)),
      marks_(marks_in(interpreter, reducer)),
      state_bytes_(size_of(type_of(steps_.state))),
      is_tolerant_(tolerance == Tolerance::usual),
      tolerance_(tolerance_for(has_singles(type_of(steps_.state)) || has_singles(steps_.result),
                               tolerance)) {}

const Type& Trials::type_of(tree::VariableId id) const {
  return interpreter_.program().variables[id].type;
}

std::int64_t Trials::length_for(Law law, int round) {
  const std::int64_t least = law == Law::identity        ? 1
                             : law == Law::associativity ? 3
                             : law == Law::grouping      ? 4
                                                         : 2;
  // Long ones fill a state that keeps the best so many, and pass a threshold on a count.
  const bool is_long = law == Law::agreement && round % 4 == 3;
  return least + below(is_long ? (round % 16 == 7 ? 250 : 50) : 1 + std::min(2 * round, 10));
}

Elements Trials::make_up(Family family, std::int64_t length) {
  Elements elements(length);
  for (std::size_t i = 0; i < value_count(); ++i) {
    const Type& type = type_of(steps_.inputs[i]);
    interpreter_.spend(length * std::int64_t(1 + size_of(type) / 4));
    std::vector<Bytes> values = sampler_.values(type, family, length, marks_);
    for (std::int64_t k = 0; k < length; ++k) elements[k].push_back(std::move(values[k]));
  }
  std::int64_t index = length > 3 ? below(10) : 0;
  if (steps_.sees_index)
    for (Element& element : elements) element.push_back(to_bytes(index++));
  return elements;
}

/// No part is empty if there are elements enough.
std::vector<Elements> Trials::cut(const Elements& all, std::size_t count) {
  const std::int64_t least = all.size() >= count, spare = std::ssize(all) - least * count;
  std::vector<std::int64_t> ends(count, spare);
  for (std::size_t i = 0; i + 1 < count; ++i) ends[i] = below(spare + 1);
  std::ranges::sort(ends);
  std::vector<Elements> parts;
  auto begin = all.begin();
  for (std::size_t i = 0; i < count; ++i) {
    const auto end = all.begin() + ends[i] + least * std::int64_t(i + 1);
    parts.emplace_back(std::exchange(begin, end), end);
  }
  return parts;
}

Trials::Claim Trials::claim(Law law, const Elements& all) {
  const auto in_turn = [this, &all] { return fold(all); };
  switch (law) {
    case Law::agreement: {
      const std::vector<Elements> p = cut(all, 2);
      return {{{"a", p[0]}, {"b", p[1]}},
              "accumulating a and then b",
              "combine(a, b)",
              in_turn,
              [this, p] { return combine(fold(p[0]), fold(p[1])); }};
    }
    case Law::identity: {
      const bool on_left = below(2);
      return {{{"a", all}},
              "a",
              on_left ? "combine(identity, a)" : "combine(a, identity)",
              in_turn,
              [this, &all, on_left] {
                return on_left ? combine(fold({}), fold(all)) : combine(fold(all), fold({}));
              }};
    }
    case Law::associativity: {
      const std::vector<Elements> p = cut(all, 3);
      return {{{"a", p[0]}, {"b", p[1]}, {"c", p[2]}},
              "combine(combine(a, b), c)",
              "combine(a, combine(b, c))",
              [this, p] { return combine(combine(fold(p[0]), fold(p[1])), fold(p[2])); },
              [this, p] { return combine(fold(p[0]), combine(fold(p[1]), fold(p[2]))); }};
    }
    case Law::commutativity: {  // As the parts of a tile's lanes and of a grid's tiles are.
      Elements a, b;
      for (const Element& element : all) (below(2) ? a : b).push_back(element);
      return {{{"all", all}, {"a", a}, {"b", b}},
              "accumulating all",
              "combine(a, b)",
              in_turn,
              [this, a, b] { return combine(fold(a), fold(b)); }};
    }
    case Law::shuffling: {  // A tile takes a sparse array's elements as they are stored.
      Elements b;
      for (const Element& element : all) b.insert(b.begin() + below(std::ssize(b) + 1), element);
      return {{{"a", all}, {"b", b}}, "accumulating a", "accumulating b", in_turn, [this, b] {
                return fold(b);
              }};
    }
    case Law::run:
      return claim_of_run(all);
    case Law::grouping:
      return claim_of_parts(all, "abcd");
    case Law::empty_parts: {
      // A large state gets few trials, so the likeliest come first.
      constexpr std::string_view kPatterns[] = {"c",   "a",  "d",  "b",  "ac",
                                                "abd", "ad", "cd", "bd", "abc"};
      return claim_of_parts(all, kPatterns[empty_trials_++ % std::size(kPatterns)]);
    }
  }
  TESSEL_UNREACHABLE("unknown law");
}

/// One of the elements is repeated.
Trials::Claim Trials::claim_of_run(const Elements& all) {
  const auto repeated = all.begin() + below(std::ssize(all));
  const Elements a(all.begin(), repeated);
  Elements run(1 + below(2 * std::ssize(all)), *repeated), b(repeated + 1, all.end());
  if (steps_.sees_index) {
    for (std::size_t i = 0; i < run.size(); ++i) shift_index(run[i], std::int64_t(i));
    for (Element& element : b) shift_index(element, std::ssize(run) - 1);
  }
  return {{{"a", a}, {"run", run}, {"b", b}},
          "accumulating them in turn",
          "the same with accumulate_run",
          [=, this] { return fold(b, fold(run, fold(a))); },
          [=, this] {
            return fold(b, interpreter_.accumulate_run(reducer_, fold(a), run[0], std::ssize(run)));
          }};
}

/// Tiles' states are combined in a tree, and a scan goes on accumulating from the result.
Trials::Claim Trials::claim_of_parts(const Elements& all, std::string_view pattern) {
  std::vector<Elements> p(4), filled = cut(all, pattern.size());
  for (std::size_t i = 0; i < pattern.size(); ++i) p[pattern[i] - 'a'] = std::move(filled[i]);
  const bool leftwards = pattern == "c" || (pattern != "a" && below(2));
  return {{{"a", p[0]}, {"b", p[1]}, {"c", p[2]}, {"d", p[3]}},
          "accumulating them in turn",
          leftwards ? "accumulating d after combine(combine(a, b), c)"
                    : "accumulating d after combine(a, combine(b, c))",
          [this, &all] { return fold(all); },
          [this, p, leftwards] {
            return fold(p[3], leftwards ? combine(combine(fold(p[0]), fold(p[1])), fold(p[2]))
                                        : combine(fold(p[0]), combine(fold(p[1]), fold(p[2]))));
          }};
}

void Trials::begin_step() {
  constexpr int kModes[] = {FE_UPWARD, FE_DOWNWARD, FE_TONEAREST};
  interpreter_.spend(4);
  if (rounds_at_random_) std::fesetround(kModes[below(std::size(kModes))]);
}

/// The processor's flag alone says too little, since `pow` and its like raise it for a NaN.
Bytes Trials::end_step(Bytes state) {
  if (std::fetestexcept(FE_OVERFLOW) == 0) return state;
  std::feclearexcept(FE_OVERFLOW);
  interpreter_.spend(std::int64_t(state_bytes_ / 16));
  for (const Leaf& leaf : leaves_of(type_of(steps_.state)))
    has_overflowed_ |= std::isinf(leaf.number_in(state));
  return state;
}

Bytes Trials::fold(const Elements& elements) {
  interpreter_.spend_on_bytes(state_bytes_);
  return fold(elements, interpreter_.identity(reducer_));
}

Bytes Trials::fold(const Elements& elements, Bytes state) {
  for (const Element& element : elements) {
    begin_step();
    state = end_step(interpreter_.accumulate(reducer_, std::move(state), element));
  }
  return state;
}

Bytes Trials::combine(Bytes left, Bytes right) {
  begin_step();
  return end_step(interpreter_.combine(reducer_, std::move(left), std::move(right)));
}

Bytes Trials::result_of(const std::function<Bytes()>& way) {
  struct Restorer {
    ~Restorer() { std::fesetround(FE_TONEAREST); }
  } const restorer;
  Bytes state = way();
  begin_step();
  return interpreter_.finalize(reducer_, std::move(state));
}

/// The leaves of two results that are not equal within the tolerance.
std::vector<Leaf> Trials::differences(const Bytes& one, const Bytes& other) {
  std::vector<Leaf> found;
  if (one == other) return found;
  interpreter_.spend(std::ssize(leaves_) / 8);
  for (const Leaf& leaf : leaves_) {
    if (std::equal(&one[leaf.offset], &one[leaf.offset] + leaf.bytes, &other[leaf.offset]))
      continue;
    const double a = leaf.number_in(one), b = leaf.number_in(other), gap = distance(a, b);
    // Whether arithmetic keeps an infinity or makes it NaN depends on the grouping.
    if ((has_infinity_ || has_overflowed_) && std::isnan(a) != std::isnan(b) && !std::isfinite(a) &&
        !std::isfinite(b))
      continue;
    if (!leaf.is_float() || std::isinf(gap) ||
        gap > std::max(std::min(floor_, kNoise * scales_[leaf.field]),
                       tolerance_ * std::max(std::abs(a), std::abs(b))))
      found.push_back(leaf);
  }
  return found;
}

/// Stochastic arithmetic (Vignes' CESTAC): both results are computed again, with each step rounding
/// up or down at random. A difference is due to rounding if that moves them about as far. Unlike a
/// tolerance, this allows for any cancellation, and for a place that rounding has chosen.
bool Trials::is_rounding(const Claim& claim, const Bytes& one, const Bytes& other) {
  constexpr int kRepeats = 24;
  constexpr double kMargin = 16;
  // Slow steps may overdraw their work here, or no breach of theirs could ever be confirmed.
  static constexpr std::int64_t kOverdraft = 4'000'000;
  struct Overdraft {
    explicit Overdraft(Metered& meter) : meter_(meter) { meter_.allow(meter_.left() + kOverdraft); }
    ~Overdraft() { meter_.allow(meter_.left() - kOverdraft); }
    Metered& meter_;
  } const overdraft(interpreter_);
  std::vector<Leaf> unexplained = differences(one, other);
  for (int repeat = 0; repeat < kRepeats && !unexplained.empty(); ++repeat) {
    rounds_at_random_ = true;
    const Bytes one_again = result_of(claim.one), other_again = result_of(claim.other);
    std::erase_if(unexplained, [&](const Leaf& leaf) {
      const double a = leaf.number_in(one), b = leaf.number_in(other);
      const double moved =
          distance(a, leaf.number_in(one_again)) + distance(b, leaf.number_in(other_again));
      // Where one is 0 / 0, the other may be a ratio of rounding errors.
      const double gap = std::isfinite(a) == std::isfinite(b) ? distance(a, b)
                                                              : std::abs(std::isfinite(a) ? a : b);
      return moved > 0 && kMargin * moved >= gap;
    });
  }
  return unexplained.empty();
}

void Trials::find_scales() try {
  scales_[0] = 0;
  const Elements ordinary = make_up(Family::fractions, 5);
  const Bytes result = result_of([&] { return fold(ordinary); });
  for (const Leaf& leaf : leaves_)
    if (leaf.is_float())
      scales_[leaf.field] = std::fmax(scales_[leaf.field], std::abs(leaf.number_in(result)));
} catch (const UserError&) {
  return;
}

double Trials::largest_in(const Elements& elements) const {
  double largest = 0;
  for (std::size_t i = 0; i < value_count(); ++i)
    for (const Leaf& leaf : leaves_of(type_of(steps_.inputs[i])))
      for (const Element& element : elements)
        largest = std::fmax(largest, std::abs(leaf.number_in(element[i])));
  return largest;
}

Trials::Outcome Trials::attempt(Law law, const Elements& elements, Bytes& earlier) {
  using Kind = Outcome::Kind;
  interpreter_.spend(10 * std::ssize(elements));
  if (is_tolerant_ && scales_.empty()) find_scales();
  const Claim claimed = claim(law, elements);
  const double largest = largest_in(elements);
  // Results closer than this are equal, even if one is zero, unless they are always that small.
  floor_ = is_tolerant_ ? kNoise * std::min(1.0, largest * largest) : 0;
  has_infinity_ = std::isinf(largest);
  rounds_at_random_ = has_overflowed_ = false;
  std::feclearexcept(FE_ALL_EXCEPT);
  Bytes one, other;
  try {
    one = result_of(claimed.one);
    other = result_of(claimed.other);
  } catch (const UserError& error) {
    try {
      result_of([&] { return fold(elements); });
    } catch (const UserError&) {
      return {.kind = Kind::refused, .error = error.what()};
    }
    Outcome outcome{Kind::fails_in_parts, describe(law, claimed), error.what()};
    outcome.counter_example.notes.emplace_back(
        "accumulating them in turn works, but in parts it fails with the next error");
    return outcome;
  }
  const bool has_rounded = std::fetestexcept(FE_INEXACT) != 0;
  if (differences(one, other).empty()) {
    Outcome outcome;
    if (earlier.empty()) earlier = one;
    for (const Leaf& leaf : differences(one, earlier)) outcome.varied |= 1ULL << leaf.field % 64;
    return outcome;
  }
  try {
    // Where a product overflows depends on its grouping too. But the identity regroups nothing.
    if (has_overflowed_ ? law != Law::identity : has_rounded && is_rounding(claimed, one, other))
      return {};
  } catch (const UserError&) {
    return {};  // Rounding decides even whether it has a result.
  }
  Outcome outcome{Kind::broken, describe(law, claimed)};
  for (const auto& [way, result] : {std::pair(claimed.one_way, &one), {claimed.other_way, &other}})
    outcome.counter_example.notes.push_back(
        fmt::format("{} gives {}", way, shorten(format_value(steps_.result, result->data()))));
  return outcome;
}

Diagnostic Trials::describe(Law law, const Claim& claim) const {
  std::vector<std::string> parts;
  for (const auto& [name, elements] : claim.parts)
    parts.push_back(fmt::format("{} = {}", name, shorten(show(elements))));
  const Wording& wording = kWordings[int(law)];
  return {.code = wording.code,
          .message = fmt::format("in `{}`, {}", steps_.name, wording.breach),
          .labels = {{steps_.span}},
          .notes = {fmt::format("take {}", fmt::join(parts, ", "))},
          .help = wording.help};
}

std::string Trials::show(const Elements& elements) const {
  std::vector<std::string> shown;
  for (const Element& element : elements) {
    std::vector<std::string> values;
    for (std::size_t i = 0; i < value_count(); ++i)
      values.push_back(format_value(type_of(steps_.inputs[i]), element[i].data()));
    shown.push_back(values.size() == 1 ? values[0] : fmt::format("({})", fmt::join(values, ", ")));
    if (steps_.sees_index)
      shown.back() += " at " + format_value(Type::integer(), element.back().data());
  }
  return fmt::format("[{}]", fmt::join(shown, ", "));
}

}  // namespace tessel::interpret
