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

}  // namespace
}  // namespace tessel::interpret
