// Each test changes a reduction's order by hand, as a pass could, and the verifier must see it.
#include "compiler/ir/order.h"

#include <gtest/gtest.h>

#include "compiler/ir/walk.h"
#include "compiler/lower/lower.h"
#include "front/check/check.h"

namespace tessel::ir {
namespace {

/// Applies `change` to the first sweep whose task is a `Work`.
template <class Work>
void expect_refusal(const std::string& text, const std::function<void(Program&, Sweep&)>& change) {
  Program program = lower::lower(check::check_program("order.tsl", R"(param n = 8
      region R = [0..n]
      var x: [R, R] f64
      var y: [R] f64
      )" + text),
                                 {}, {});
  const Orders before = orders_of(program);
  verify_orders(before, program, "nothing");
  Block& body = program.procedures[kMain].body;
  const auto found = std::ranges::find_if(body, [](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    return sweep && std::holds_alternative<Work>(sweep->tasks[0].work);
  });
  ASSERT_NE(found, body.end());
  change(program, *found->template as<Sweep>());
  EXPECT_DEATH(verify_orders(before, program, "a pass"), "after a pass, .* has another order");
}

TEST(Order, LanesStay) {
  expect_refusal<Fold>("print sum(x)", [](Program& program, Sweep& sweep) {
    program.reductions[std::get<Fold>(sweep.tasks[0].work).reduction].lanes *= 2;
  });
}

TEST(Order, TilesKeepTheirElements) {
  expect_refusal<Fold>("print sum(x)",
                       [](Program&, Sweep& sweep) { sweep.sharing = Sharing::in_order; });
  expect_refusal<Fold>("print sum[i in R](x[i, 0])",
                       [](Program&, Sweep& sweep) { sweep.anchor.reset(); });
}

TEST(Order, LinesKeepTheirDirection) {
  expect_refusal<Lines>("[i in R] y = max[j in R](x[i, j])\nprint y", [](Program&, Sweep& sweep) {
    auto& lines = std::get<Lines>(sweep.tasks[0].work);
    std::swap(lines.kept, lines.reduced);
  });
}

}  // namespace
}  // namespace tessel::ir
