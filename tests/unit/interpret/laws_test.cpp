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
  EXPECT_THAT(report, testing::ContainsRegex("take a = \\[[0-2]\\]\n"));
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

}  // namespace
}  // namespace tessel::interpret
