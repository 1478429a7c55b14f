#include "front/syntax/parse.h"

#include <gtest/gtest.h>

namespace tessel::syntax {
namespace {

struct Parsed {
  explicit Parsed(std::string text) {
    Sources sources;
    block = parse(sources, sources.add({"test.tsl", std::move(text)}), diagnostics);
  }
  std::vector<Diagnostic> diagnostics;
  Block block;
};

std::string show(const Expr& expr) {
  if (expr.kind == Expr::Kind::integer) return std::to_string(expr.integer);
  if (expr.operands.empty()) return expr.text;
  std::string shown = "(" + expr.text;
  if (expr.kind == Expr::Kind::unary) shown += expr.op == Operator::negate ? "-" : "not";
  if (expr.kind == Expr::Kind::binary)
    shown += expr.op == Operator::shift ? "@" : spelling_of(*expr.op);
  for (const Expr& operand : expr.operands) shown += (shown == "(" ? "" : " ") + show(operand);
  return shown + ")";
}

std::string grouped(const std::string& expression) {
  const Parsed parsed("let x = " + expression);
  if (!parsed.diagnostics.empty()) return parsed.diagnostics[0].message;
  return show(*std::get<Declare>(parsed.block[0].node).value);
}

TEST(Parse, GroupsOperatorsAsTheManualSays) {
  EXPECT_EQ(grouped("-a^b^-c"), "(- (^ a (^ b (- c))))");
  EXPECT_EQ(grouped("a - b - c * d"), "(- (- a b) (* c d))");
  EXPECT_EQ(grouped("a & 1 == 0"), "(== (& a 1) 0)");
  EXPECT_EQ(grouped("not a < b or c and d"), "(or (not (< a b)) (and c d))");
  EXPECT_EQ(grouped("d of 0..n + 1 by 2"), "(of d (by (.. 0 (+ n 1)) 2))");
  EXPECT_EQ(grouped("2 * u@-1 - u@d"), "(- (* 2 (@ u (- 1))) (@ u d))");
  EXPECT_EQ(grouped("t.0.1"), "(1 (0 t))");
}

TEST(Parse, LineGoesOnNextToAnOperatorButNotBeforeABracket) {
  EXPECT_EQ(grouped("a +\n b\n - c"), "(- (+ a b) c)");
  EXPECT_EQ(Parsed("let x = a\n[R] b = 1\n(b, c) = t\nat = 2").block.size(), 4u);
}

TEST(Parse, WordsOfTheGrammarCanBeNames) {
  const Parsed parsed(
      "var input, region, of: int\ninput = 1; region += of; output = scan; read[0] = 1");
  EXPECT_TRUE(parsed.diagnostics.empty());
  ASSERT_EQ(parsed.block.size(), 5u);
  EXPECT_EQ(std::get<Declare>(parsed.block[0].node).patterns().size(), 3u);
}

TEST(Parse, KeepsTheStatementsAroundAMistake) {
  const Parsed parsed("a = 1\nif a + { b = 2\n c = 3 }\nd = (4,\n 5 6,\n 7)\ne = 8");
  EXPECT_EQ(parsed.diagnostics.size(), 2u);
  ASSERT_EQ(parsed.block.size(), 2u);
  EXPECT_EQ(std::get<Assign>(parsed.block[1].node).target.text, "e");
}

TEST(Parse, RefusesNestingThatWouldOverflowTheStack) {
  for (const std::string piece :
       {"(", "[", "-", "a + ", "a^", "f(", "if a then 1 else ", "a[0]."}) {
    std::string text = "let x = ";
    for (int i = 0; i < 100'000; ++i) text += piece;
    const Parsed parsed(text + "a");
    ASSERT_FALSE(parsed.diagnostics.empty()) << piece;
    EXPECT_EQ(parsed.diagnostics[0].code, "too-deep") << piece;
  }
}

}  // namespace
}  // namespace tessel::syntax
