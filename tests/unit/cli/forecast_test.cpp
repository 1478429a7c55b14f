#include "tools/cli/forecast.h"

#include <gtest/gtest.h>

#include "front/check/check.h"

namespace tessel::cli {
namespace {

std::int64_t forecast(const std::string& text, const check::Settings& settings = {}) {
  return forecast_iterations({check::check_program("test.tsl", text, settings), settings});
}

TEST(Forecast, MultipliesNestedLoopsAndFollowsCalls) {
  const std::string text = R"(
    param outer = 40, inner = 200
    fn solve(steps: int) { iterate k in 0..steps { print "{k}" } }
    for pass in 0..outer { solve(inner + 1) }
  )";
  EXPECT_EQ(forecast(text), 40 * 201);
  EXPECT_EQ(forecast(text, {{"outer", "2"}}), 2 * 201);
}

TEST(Forecast, SaysNothingOfALoopThatMayStopEarly) {
  EXPECT_EQ(forecast("iterate k in 0..9 { if k == 3 { break } }"), 0);
  EXPECT_EQ(forecast("var n = 5\nn += 1\niterate k in 0..n { print \"{k}\" }"), 0);
}

}  // namespace
}  // namespace tessel::cli
