// What the compiler's speed relies on, which no program's output can show.
#include "front/check/check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "../../fuzz/tree_contract.h"
#include "base/errors.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using tree::Op;

tree::Program checked(const std::string& text,
                      const std::optional<Settings>& settings = std::nullopt) {
  tree::Program program = check_program("test.tsl", text, settings);
  tree::Contract(program).verify();
  return program;
}

std::string mistake_in(const std::string& text) {
  try {
    checked(text);
  } catch (const UserError& error) {
    return error.what();
  }
  return "";
}

template <class Node>
int count_statements(const tree::Block& block) {
  int count = 0;
  for_each_statement(block, [&](const tree::Stmt& statement) {
    count += std::holds_alternative<Node>(statement.node);
  });
  return count;
}

bool uses(const tree::Block& block, Op op) {
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& statement) {
    for_each_expression(statement, [&](const tree::Expr& whole) {
      found |= !!find_expr(whole, [&](const tree::Expr& expr) { return expr.op == op; });
    });
  });
  return found;
}

Type type_of(const tree::Program& program, const std::string& name) {
  return std::ranges::find(program.variables, name, &tree::Variable::name)->type;
}

TEST(Check, LengthsFollowSettingsThenDefaults) {
  const std::string text = "param k = 3, twice = 2 * k\nvar v: f64[twice + 1]";
  EXPECT_EQ(type_of(checked(text), "v").length, 7);
  EXPECT_EQ(type_of(checked(text, {{{"k", "5"}}}), "v").length, 11);
  EXPECT_EQ(type_of(checked(text, {{{"k", "5"}, {"twice", "1"}}}), "v").length, 2);
}

TEST(Check, OtherParametersAreNeverReliedOn) {
  EXPECT_TRUE(
      uses(checked("param j = 1\nvar v: f64[3]\nprint v[j]", {{{"j", "2"}}}).main, Op::within));
}

TEST(Check, AnInstanceIsSharedUnlessALengthDiffers) {
  const auto program = checked(R"(
    var a: [0..9] f64
    print top_k(2)(a), top_k(3)(a), top_k(1 + 1)(a), histogram(4, 0, 1)(a), histogram(4, 0, 2)(a))");
  EXPECT_EQ(program.reductions.size(), 3u);
}

TEST(Check, SubscriptsThatAreEvidentlyInRangeAreNotChecked) {
  EXPECT_FALSE(
      uses(checked("var v: f64[8]\nfor j in 1..8 { v[j] = v[j - 1] + v[(3 * j) % 8] }").main,
           Op::within));
  EXPECT_TRUE(uses(checked("var v: f64[8]\nfor j in 0..8 { v[j] = v[j - 1] }").main, Op::within));
  EXPECT_TRUE(
      uses(checked("var v: f64[8]\nvar n = 8\nfor j in 0..n { v[j] = 1 }").main, Op::within));
  EXPECT_FALSE(
      uses(checked("var a: [0..9] f64\nprint histogram(4, 0, 1)(a)").reductions.items[0].accumulate,
           Op::within));
}

TEST(Check, RegionsThatAreEvidentlyEqualAreNotCompared) {
  const std::string start = "param n = 4\nregion R = [0..n]\nfn f(x: [R] f64) -> [R] f64 = 2 * x\n";
  EXPECT_EQ(count_statements<tree::Fail>(checked(start + "var a: [0..n] f64\na = f(f(a))").main),
            0);
  EXPECT_EQ(count_statements<tree::Fail>(checked(start + "var a: [0..4] f64\nlet b = f(a)").main),
            1);
  EXPECT_EQ(count_statements<tree::Fail>(
                checked(start + "var m = n\nvar a: [0..m] f64\nlet b = f(a)").main),
            1);
}

TEST(Check, ArraysAreCopiedOnlyWhereOrderRequiresIt) {
  auto hidden = [](const std::string& statement) {
    return count_statements<tree::DeclareArray>(
               checked("region R = [0..4]\nvar a, b, c: [R] f64\n" + statement).main) -
           3;
  };
  EXPECT_EQ(hidden("(a, b) = (b, c)"), 0);
  EXPECT_EQ(hidden("(a, b) = (b, a)"), 1);
  EXPECT_EQ(hidden("[R where a > 0] { b = 1; a = 0 }"), 0);
  EXPECT_EQ(hidden("[R where a > 0] { a = 0; b = 1 }"), 1);
  EXPECT_EQ(hidden("[i in R] { let k = 3 - i; a = b[k] }"), 0);
}

TEST(Check, OnlyUpdatesThatCanCollideBecomeReductions) {
  const std::string start = "var a: [0..9, 0..9] int\n[i in 0..3, j in 0..3] ";
  EXPECT_FALSE(uses(checked(start + "a[2 * j + 1, 8 - i] += 1").main, Op::reduce));
  EXPECT_TRUE(uses(checked(start + "a[i + j, 0] += 1").main, Op::reduce));
}

TEST(Check, ALoopRunsInStepOnlyIfItsIndicesCanSeeOneAnother) {
  const auto loops_in_main = [](const std::string& body) {
    int count = 0;
    const tree::Program program = checked(
        "region Line = [0..9]\nvar a, b: [Line] int border 0\n"
        "[i in Line] while a < i { " +
        body + " }");
    tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
      count += std::holds_alternative<tree::Loop>(statement.node);
    });
    return count;
  };
  EXPECT_EQ(loops_in_main("a += 1 + b@1 + b[a] + sum(b[a[i]..a[i] + 3])"), 0);
  EXPECT_EQ(loops_in_main("a += 1 + a@1"), 1);
  EXPECT_EQ(loops_in_main("a += 1; b[a] += 1"), 1);
}

// The fuzzer found these, as stack overflows under AddressSanitizer.
TEST(Check, SignaturesThatUseThemselvesAreRefused) {
  EXPECT_THAT(mistake_in("fn f(y: [f(4)] f64) { }"), testing::HasSubstr("too-complex"));
  EXPECT_THAT(
      mistake_in(
          "var a: [0..4] f64\nfn f<R>(x: [R] f64, y: [f(a, a)] f64) = 1\nprint sum(f(a, a))"),
      testing::HasSubstr("too-complex"));
}

// The fuzzer found this as a hang: each level of the nesting tried both uses.
TEST(Check, CheckingStopsAtAReductionThatUsesItself) {
  EXPECT_THAT(mistake_in(R"(
    reduction r(x: int) {
      state { n: int }
      accumulate { n += r[0..2](1); n += r[0..3](1) }
      combine(right) { }
    }
    print r[0..4](1))"),
              testing::HasSubstr("defined in terms of itself"));
}

TEST(Check, ProgramsThatGrowExponentiallyAreRefused) {
  std::string tuples = "let t0 = (1, 1)\n", regions = "region R = [0..4, 0..4]";
  for (int i = 1; i < 60; ++i) {
    tuples += "let t" + std::to_string(i) + " = (t" + std::to_string(i - 1) + ", t" +
              std::to_string(i - 1) + ")\n";
    regions = "region R = grow(" + regions.substr(11) + " by 2, 1)";
  }
  EXPECT_THAT(mistake_in(tuples), testing::HasSubstr("value-too-large"));
  EXPECT_THAT(mistake_in(regions), testing::HasSubstr("too-complex"));
  EXPECT_THAT(
      mistake_in("fn f<T>(x: T) { f([x; 1]); f([x; 2]); f([x; 3]); f((x, 1)); f((1, x)) }\nf(1)"),
      testing::HasSubstr("error["));
  EXPECT_THAT(mistake_in("fn f(n: int) { var v: int[n]; f(n + 1) }\nf(1)"),
              testing::HasSubstr("too-complex"));
}

}  // namespace
}  // namespace tessel::check
