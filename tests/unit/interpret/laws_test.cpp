#include "front/interpret/laws.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "front/check/check.h"

namespace tessel::interpret {
namespace {

using testing::AllOf, testing::HasSubstr, testing::Not;

/// The report, or the counter-examples.
std::string verdict(const std::string& text) {
  const tree::Program program = check::check_program("laws.tsl", text);
  try {
    return check_laws(program);
  } catch (const UserError& error) {
    return error.what();
  }
}

TEST(Laws, HoldForTheLibrary) {
  const std::string report = verdict(R"(
    var a: [0..9] f64
    var b: [0..9] f32
    print "{sum(a)} {sum(b)} {product(a)} {min(a)} {max(a)} {min_at(a)} {max_at(a)} {max_abs(a)}"
    print "{count(a > 0)} {any(a > 0)} {all(a > 0)} {mean(a)} {variance(a)} {moments(b)} {norm(a)}"
    print "{dot(a, a)} {top_k(3)(a)} {bottom_k(3)(a)} {histogram(4, -1, 3)(a)} {sum(int(a))}"
  )");
  EXPECT_THAT(report, AllOf(HasSubstr("`top_k` kept its laws"), Not(HasSubstr("error"))));
}

TEST(Laws, FindAWrongIdentity) {
  const std::string report = verdict(R"(
    reduction total(x: int) commutative {
      state { t: int }
      identity { t = 1 }
      accumulate { t += x }
      combine(right) { t += right.t }
      finalize { return t }
    })");
  EXPECT_THAT(report, AllOf(HasSubstr("law-identity"), Not(HasSubstr("law-associative"))));
  EXPECT_THAT(report, testing::ContainsRegex("take a = \\[[1-6]\\]\n"));
}

TEST(Laws, FindACombineThatIsNotAssociative) {
  EXPECT_THAT(verdict(R"(
    reduction average(x: f64) {
      state { m: f64; n: int }
      identity { n = 0 }
      accumulate { n += 1; m += (x - m) / n }
      combine(right) {
        if n == 0 { m = right.m } else if right.n > 0 { m = (m + right.m) / 2 }
        n += right.n
      }
      finalize { return m }
    })"),
              AllOf(HasSubstr("law-associative"), HasSubstr("law-accumulate"),
                    Not(HasSubstr("law-identity"))));
}

std::string lowest_place(const std::string& order) {
  return "reduction lowest(x: f64) " + order + R"( {
      state { value: f64; place: int }
      identity { value = inf }
      accumulate { if x < value { value = x; place = index } }
      combine(right) { if right.value < value { value = right.value; place = right.place } }
      finalize { return place }
    })";
}

TEST(Laws, FindAFalseCommutativeThatOnlyTiesShow) {
  EXPECT_THAT(verdict(lowest_place("commutative")), HasSubstr("law-commutative"));
  EXPECT_THAT(verdict(lowest_place("noncommutative")), HasSubstr("kept its laws"));
}

TEST(Laws, FindACommutativeThatBreaksTiesOnlyWhenItCombines) {
  EXPECT_THAT(verdict(R"(
    reduction lowest(x: f64) commutative {
      state { value: f64; place: int }
      identity { value = inf }
      accumulate { if x < value { state = (x, index) } }
      combine(right) {
        if right.value < value or (right.value == value and right.place < place) { state = right }
      }
    })"),
              AllOf(HasSubstr("law-commutative"), HasSubstr("needs the elements in order")));
}

TEST(Laws, FindARunThatForgetsItsLength) {
  EXPECT_THAT(verdict(R"(
    reduction total<T>(x: T) commutative {
      state { t: T }
      identity { t = 0 }
      accumulate { t += x }
      accumulate_run(length) { t += x }
      combine(right) { t += right.t }
      finalize { return t }
    })"),
              AllOf(HasSubstr("law-run"), Not(HasSubstr("law-accumulate"))));
}

TEST(Laws, UseTheProgramsParametersAndPassOverInputsThatItRefuses) {
  EXPECT_THAT(verdict(R"(
    param weight = 7
    reduction tally(bins: int)(x: int) commutative {
      state { counts: int[bins] }
      identity { }
      accumulate { counts[x] += weight }
      combine(right) { for k in 0..bins { counts[k] += right.counts[k] * weight div 7 } }
      finalize { return counts }
    }
    print "{tally(5)[i in 0..5](i)}")"),
              HasSubstr("`tally` kept its laws"));
}

std::string running_mean(const std::string& combine) {
  return R"(reduction average(x: int) commutative {
      state { n, total: int; mean: f64 }
      accumulate { n += 1; total += x; mean += (x - mean) / n }
      combine(right) { )" +
         combine + R"(; n += right.n; total += right.total }
      finalize { return mean }
    })";
}

TEST(Laws, FindACombineThatFailsOnTwoEmptyParts) {
  const std::string update = "mean += (right.mean - mean) * right.n / (n + right.n)";
  EXPECT_THAT(verdict(running_mean(update)), HasSubstr("when parts are empty"));
  EXPECT_THAT(verdict(running_mean("if right.n == 0 { return }; " + update)),
              HasSubstr("kept its laws"));
}

TEST(Laws, CountAnErrorThatOnlyPartsCause) {
  EXPECT_THAT(
      verdict(running_mean("assert right.n > 0; mean = (total + right.total) / (n + right.n)")),
      AllOf(HasSubstr("law-identity"), HasSubstr("in parts it fails")));
}

TEST(Laws, MakeUpOnlyValuesThatTheProgramCouldHave) {
  EXPECT_THAT(verdict(R"(
    var a: [0..3] f64 = 1
    var n = 0
    n = 2
    let share = 6 div n
    let side = (6 div (count(a > 5) - 3)) % 2
    let other = count(a > 0) % 2
    reduction sided(x: f64) {
      state { total: f64[2] }
      accumulate { total[side] += x; total[other] += share }
      combine(right) { total += right.total }
    })"),
              HasSubstr("`sided` kept its laws"));
}

TEST(Laws, AllowRecursionAsDeepAsARunDoes) {
  EXPECT_THAT(verdict(R"(
    fn depth(n: int) -> int = if n == 0 then 0 else 1 + depth(n - 1)
    let x = depth(9000)
    print sum[i in 0..3](x))"),
              HasSubstr("kept its laws"));
}

Verdict before_job(const std::string& text) {
  return judge_laws(check::check_program("laws.tsl", text), {}, Inputs::elsewhere);
}

/// "runs", "warns", or the refusal.
std::string fate(const std::string& text) {
  const Verdict verdict = before_job(text);
  return !verdict.refusal.empty() ? verdict.refusal : verdict.warning.empty() ? "runs" : "warns";
}

const std::string kUnknownInput = "\ninput a: [0..1_000_000] f64\n";
const auto kRefusedOnOwn = HasSubstr("elements that this job would give it");
const auto kRefusedOnMadeUp = HasSubstr("those elements are made up");

/// Its `combine` takes 0 for the mark of an empty part.
const std::string kSlowest = R"(
  reduction slowest(v: f64) commutative {
    state { least: f64 }
    accumulate { least = if least == 0 then v else min(least, v) }
    combine(right) { if right.least > 0 { least = if least == 0 then right.least else min(least, right.least) } }
  })";

/// Lawful only if every element has length 1, which no made-up one has.
const std::string kTurn = R"(
  reduction turn(z: c128) commutative {
    state { total: c128 }
    identity { total = 1 }
    accumulate { total *= z }
    combine(right) { total /= conj(right.total) }
  })";

TEST(LawsBeforeJob, TheJobsOwnElementsDecideHoweverManyTheyAre) {
  const auto with = [](const std::string& least) {
    return kSlowest + R"(
      region Grid = [0..100_000, 0..100_000]
      var v, w: [Grid] f64 border wrap
      [c in Grid] v = random(1, c) + )" +
           least + R"(
      fn smooth(x: [Grid] f64 border wrap) -> [Grid] f64 = (x@(0, 1) + x@(1, 0)) / 2
      iterate k in 0..3 { w = smooth(v); v = w }
      print sum(v), slowest(v))";
  };
  EXPECT_EQ(fate(with("0.5")), "runs");
  EXPECT_THAT(fate(with("-0.5")), kRefusedOnOwn);
}

TEST(LawsBeforeJob, OwnElementsAreThoseThatPassTheMasksAndConditions) {
  const std::string start = kSlowest + R"(
    region Line = [0..50]
    var v: [Line, Line] f64
    var least: [Line] f64
    [(i, j) in region_of(v)] v = (i - 24.5) * (1 + random(1, (i, j)))
  )";
  for (const char* use : {"print slowest[region_of(v) where v > 0](v)",
                          "[i in Line] least = if i > 24 then slowest[j in Line](v[i, j]) else 0",
                          "[i in Line where i > 24] least = slowest[j in Line](v[i, j])",
                          "[Line] least = slowest[(i, j) in region_of(v) where i > 24 per j](v)",
                          "each i in 25..50 { least[i] = slowest[j in Line](v[i, j]) }"})
    EXPECT_EQ(fate(start + use), "runs") << use;
  for (const char* use :
       {"[i in Line] least = slowest[j in Line](v[i, j])",
        "[Line] least = slowest[(i, j) in region_of(v) per j](v)",
        "print max[i in Line](slowest[j in Line](v[i, j]))", "v = scan slowest(v)",
        "each i in Line { least[i] = slowest[j in Line](v[i, j]) }"})
    EXPECT_THAT(fate(start + use), kRefusedOnOwn) << use;
}

TEST(LawsBeforeJob, WhatFollowsFromAnUnknownValueIsUnknown) {
  const std::string start = kSlowest + kUnknownInput + R"(
    var v: [0..9] f64
    [i in 0..9] v = -1 - i
    fn flip(inout x: [0..9] f64) { x = -x }
  )";
  EXPECT_THAT(fate(start + "print sum(a), slowest(v)"), kRefusedOnOwn);
  for (const char* change : {"if sum(a) > 0 { flip(v) }", "v += sum(a)", "v[int(a[0])] = 1",
                             "iterate k in 0..1_000_000_000 { v += 1e-3 }",
                             "iterate k in 0..9 { if a[k] > 0 { break }; v += 1 }"})
    EXPECT_EQ(fate(start + change + "\nprint slowest(v)"), "warns") << change;
}

TEST(LawsBeforeJob, APreconditionThatNoMadeUpElementMeets) {
  EXPECT_EQ(fate(kTurn + "\nprint turn[i in 0..999](exp(1i * i))"), "runs");
  EXPECT_EQ(fate(kTurn + "\nprint turn[i in 0..999_999](exp(1i * i))"), "warns");
  EXPECT_THAT(fate(kTurn + "\nprint turn[i in 0..999](exp(1i * i) * 1.001)"), kRefusedOnOwn);
}

TEST(LawsBeforeJob, StandInsHaveTheFormThatTheProgramGivesThem) {
  const std::string solved = kTurn + kUnknownInput + R"(
    var x = a
    iterate k in 0..1_000_000 { x -= sum(x) / 9 }
  )";
  EXPECT_EQ(fate(solved + "print turn(exp(1i * x))"), "warns");
  EXPECT_EQ(fate(solved + "let z = (x + 1i) / abs(x + 1i)\nprint turn(z)"), "warns");
  EXPECT_THAT(fate(solved + "print turn(x + 1i)"), kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, OwnElementsAreTriedAlthoughNoMadeUpOnesFail) {
  const std::string peak = R"(
    reduction peak(x: f64) {
      state { n: int; top: f64 }
      accumulate { if n == 0 or x > top { top = x }; n += 1 }
      combine(right) { if right.n > 0 and (n == 0 or right.top > top) { top = right.top }; n += right.n }
      finalize { return top }
    }
    print peak[i in 0..100_000])";
  EXPECT_EQ(fate(peak + "(sin(i))"), "runs");
  EXPECT_THAT(fate(peak + "(sqrt(sin(i)))"), kRefusedOnOwn);
}

TEST(LawsBeforeJob, AnInfiniteElementMaySpoilAMeanEitherWay) {
  EXPECT_EQ(fate(R"(
    reduction centre(x: f64) commutative {
      state { n, mean: f64 }
      accumulate { n += 1; mean += (x - mean) / n }
      combine(right) { if right.n > 0 { n += right.n; mean += (right.mean - mean) * right.n / n } }
    }
    print centre[i in 0..999](1 / (i % 9)))"),
            "runs");
}

TEST(LawsBeforeJob, MadeUpElementsPassThresholds) {
  const auto with = [](const std::string& head, const std::string& limit) {
    return "param clip = 8e6\nreduction clipped" + head + R"((x: f64) commutative {
      state { n, over: int }
      accumulate { n += 1; if abs(x) > )" +
           limit + R"( { over += 1 } }
      combine(right) { n += right.n }
    })" + kUnknownInput;
  };
  EXPECT_THAT(fate(with("", "8e6") + "print clipped(a)"), kRefusedOnMadeUp);
  EXPECT_THAT(fate(with("", "clip") + "print clipped(a)"), kRefusedOnMadeUp);
  EXPECT_THAT(fate(with("(top: f64)", "top") + "print clipped(1e9)(a)"), kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, TheJobsOwnParametersAreUsedWhereItsElementsAreUnknown) {
  const std::string start = R"(
    reduction from(start: f64)(x: f64) commutative {
      state { total: f64 }
      identity { total = start }
      accumulate { total += x }
      combine(right) { total += right.total }
    })" + kUnknownInput + R"(
    fn total<R>(v: [R] f64, start: f64) -> f64 { var w = v; w *= 2; return from(start)(w) }
  )";
  EXPECT_EQ(fate(start + "print total(a, 0)"), "runs");
  EXPECT_THAT(fate(start + "print total(a, 1)"), kRefusedOnMadeUp);
  EXPECT_THAT(fate(start + "print from(0.0)(a), from(1.0)(a)"), kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, NoUseIsOverlooked) {
  const std::string start = running_mean("mean = (mean + right.mean) / 2") + R"(
    var v: [0..100] int
    var h: [0..20_000] int
    [i in 0..100] v = i * i
  )";
  for (const char* use :
       {"[0..20_000] h = sum[i in 0..5 per int(average(v))](1)",
        "[i in 0..5] h[i + int(average(v))] = 1", "[i in 0..int(average(v))] h[i] = 1",
        "print sum[i in 0..int(average(v))](1)",
        "tunable shows = false\niterate k in 0..3 { if shows { print average(v) } }"})
    EXPECT_THAT(fate(start + use), HasSubstr("error[law-")) << use;
}

TEST(LawsBeforeJob, ElementsThatCouldNotBeTriedExcuseNothing) {
  EXPECT_THAT(fate(kUnknownInput + R"(
    let scale = max(a)
    reduction scaled(x: f64) commutative {
      state { total: f64 }
      accumulate { total += x / scale }
      combine(right) { total -= right.total }
    }
    print scaled[i in 0..99](i))"),
              kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, AnAssertionStatesAPrecondition) {
  std::string text = kSlowest + kUnknownInput + "print slowest(a)";
  EXPECT_EQ(fate(text), "warns");
  text.replace(text.find("accumulate {"), 12, "accumulate { assert v > 0;");
  EXPECT_EQ(fate(text), "runs");
}

TEST(LawsBeforeJob, ElementsThatExerciseNothingExcuseNothing) {
  const std::string forgets_the_seam = R"(
    reduction crossings(x: f64) {
      state { last: f64; changes: int }
      accumulate { changes += int(last * x < 0); last = x }
      combine(right) { changes += right.changes; if right.last != 0 { last = right.last } }
      finalize { return changes }
    })" + kUnknownInput;
  EXPECT_THAT(fate(forgets_the_seam + "print crossings(a)"), kRefusedOnMadeUp);
  EXPECT_THAT(fate(forgets_the_seam + "print crossings[i in 0..1_000_000](i - 0.5e6 - 0.1)"),
              kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, TiesCountOnlyIfTheJobHasThem) {
  const std::string start = lowest_place("commutative") + "\nprint lowest[i in 0..100_000]";
  EXPECT_EQ(fate(start + "(random(1, i))"), "runs");
  EXPECT_THAT(fate(start + "(i % 97)"), AllOf(kRefusedOnOwn, HasSubstr("law-commutative")));
}

TEST(LawsBeforeJob, RoundingIsNoBreachHoweverMuchCancels) {
  EXPECT_EQ(fate(R"(
    reduction spread(x: f64) commutative {
      state { n, total, squares: f32 }
      accumulate { let y = f32(1000 + x / 7); n += 1; total += y; squares += y * y }
      combine(right) { state += right }
      finalize { return (squares / n - (total / n)^2, squares / n > (total / n)^2) }
    })" + kUnknownInput +
                 "print spread(a)"),
            "runs");
}

TEST(LawsBeforeJob, TinyElementsHideNoFault) {
  EXPECT_THAT(
      fate(running_mean("mean = (mean + right.mean) / 2") + "\nprint average[i in 0..99](i)"),
      kRefusedOnOwn);
  EXPECT_THAT(fate(kSlowest + "\nprint slowest[i in 0..99](1e-20 * sin(i + 1))"), kRefusedOnOwn);
}

TEST(LawsBeforeJob, TinyResultsHideNoFault) {
  EXPECT_THAT(fate(R"(
    reduction moment(x: f64) commutative {
      state { total: f64 }
      accumulate { total += 1e-30 * x }
      combine(right) { total = max(total, right.total) }
    })" + kUnknownInput +
                   "print moment(a)"),
              kRefusedOnMadeUp);
}

/// Its state depends on the grouping, although its result does not.
const std::string kShiftedMean = R"(
  reduction centre(x: f64) commutative {
    state { n, origin, total: f64 }
    accumulate { if n == 0 { origin = x }; n += 1; total += x - origin }
    combine(right) { total += right.total + right.n * (right.origin - origin); n += right.n }
    finalize { return origin + total / n }
  }
  var a: [0..9] f64
  var b: [0..5] f64
  [i in 0..9] a = i * i
)";

TEST(LawsBeforeJob, ResultsAreComparedWhereStatesAreKeptOrJoined) {
  std::string faulty = kShiftedMean;
  faulty.replace(faulty.find("right.n * ("), 10, "");
  for (const char* use :
       {"let both = (a, b)\nprint centre(both)", "var c: centre\nc += a\nprint result(c)",
        "var c, d: centre\nc += 1\nd += 2\nprint result(c + d)"}) {
    EXPECT_EQ(fate(kShiftedMean + use), "runs") << use;
    EXPECT_THAT(fate(faulty + use), HasSubstr("error[law-")) << use;
  }
}

TEST(LawsBeforeJob, AFaultThatNeedsManyElementsIsNoPrecondition) {
  EXPECT_THAT(fate(R"(
    reduction first_hundred(x: f64) {
      state { n: int; total: f64 }
      accumulate { if n < 100 { n += 1; total += x } }
      combine(right) { n += right.n; total += right.total }
      finalize { return total }
    })" + kUnknownInput +
                   "print first_hundred(a)"),
              kRefusedOnMadeUp);
}

TEST(LawsBeforeJob, AFaultIsFoundAlthoughAStepNeverEndsOnSomeElements) {
  EXPECT_THAT(fate(R"(
    reduction steps(x: f64) {
      state { n, weighted: int }
      accumulate { var left = 9.0; while left > 0 { left -= x; n += 1 }; weighted += n }
      combine(right) { weighted += right.weighted; n += right.n }
    }
    print steps[i in 0..1000](1 + i % 3))"),
              HasSubstr("error[law-"));
}

TEST(LawsBeforeJob, ABreachIsConfirmedAlthoughTheStepsAreSlowAndRound) {
  EXPECT_THAT(fate(R"(
    reduction mode(x: f64) commutative {
      state { counts: int[1024] }
      accumulate { counts[bin_of(x, 1024, 0, 1)] += 1 }
      combine(right) { counts += counts }
      finalize { return max_at(counts).index }
    }
    print mode[i in 0..1_000_000](random(1, i)))"),
              HasSubstr("error[law-"));
}

TEST(LawsBeforeJob, OnlyARealOverflowExcusesADifference) {
  EXPECT_THAT(fate(R"(
    reduction power_mean(x: f64) {
      state { n, centre: f64 }
      accumulate { n += 1; centre += (abs(x) - centre) / n }
      combine(right) { n += right.n; centre += (right.centre - centre) * right.n / n }
      finalize { return centre^1.5 }
    })" + kUnknownInput +
                   "print power_mean(a)"),
              HasSubstr("when parts are empty"));
  EXPECT_THAT(fate(R"(
    reduction log_sum(x: f64) {
      state { top, total: f64 }
      identity { top = -1e300 }
      accumulate { let t = max(top, x); total = total * exp(top - t) + exp(x - t); top = t }
      combine(right) { total += right.total * exp(right.top - top) }
      finalize { return top + log(total) }
    })" + kUnknownInput +
                   "print log_sum(a)"),
              HasSubstr("law-identity"));
  EXPECT_EQ(fate(R"(
    reduction gain(x: f64) commutative {
      state { total: f64 }
      identity { total = 1 }
      accumulate { total *= 1e100^sign(x) }
      combine(right) { total *= right.total }
      finalize { return max(total, 1e-200) }
    }
    print gain[i in 0..99](1 - 2 * (i % 2)))"),
            "runs");
}

TEST(LawsBeforeJob, StepsThatNeverEndOrFailAreNoReasonToRefuse) {
  EXPECT_EQ(fate(R"(
    reduction steps(x: f64) commutative {
      state { n: int }
      accumulate { var left = 100.0; while left > 0 { left -= x; n += 1 } }
      combine(right) { n += right.n; assert n < 5 }
    })" + kUnknownInput +
                 "print steps(a)"),
            "runs");
}

TEST(LawsBeforeJob, AFaultInALargeStateIsFound) {
  EXPECT_THAT(fate(R"(
    reduction tally(x: int) commutative {
      state { counts: int[20_000] }
      accumulate { counts[x % 20_000] += 1 }
      combine(right) { for k in 0..20_000 { counts[k] = right.counts[k] } }
    }
    print tally[i in 0..1_000_000](i * i)[1])"),
              HasSubstr("law-accumulate"));
}

}  // namespace
}  // namespace tessel::interpret
