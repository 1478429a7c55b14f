// Each test makes, by hand, the move that a pass once made or could make, and the verifier must see
// it. Those with a bug's name replay journal/bugs/ of that name.
#include "compiler/ir/guards.h"

#include <gmock/gmock.h>

#include "compiler/ir/expressions.h"
#include "compiler/ir/verify.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/loops.h"
#include "compiler/lower/lower.h"
#include "compiler/passes/passes.h"
#include "front/check/check.h"

namespace tessel::ir {
namespace {

using testing::HasSubstr;

class Guards : public testing::Test {
 protected:
  /// The passes as they are must leave it sound.
  void lower(const std::string& text) {
    program = lower::lower(check::check_program("guards.tsl", R"(param n = 8
      region R = [0..n]
      var x, y: [R] f64
      var k: [R] int
      fn steps(from: int) -> int { var m = from; var c = 0; while m != 1 { m = m div 2; c += 1 }; return c }
      )" + text),
                           {}, {});
    ASSERT_EQ(escape(), "none");
    Program optimised = program;
    passes::optimise(optimised, true);
  }

  struct Place {
    Block* block = nullptr;
    std::size_t at = 0;
    Statement& statement() const { return (*block)[at]; }
    Task& task() const { return statement().as<Sweep>()->tasks[0]; }
    Expr& value() const { return std::get<Store>(task().work).value; }
  };

  /// The last statement of its kind that starts on the line with this comment.
  template <class Node>
  Place find(const std::string& comment) {
    Place found;
    for_each_block(program, [&](Block& block) {
      for (std::size_t at = 0; at < block.size(); ++at) {
        const std::string_view text = program.source.sources[block[at].span.file].text;
        const std::string_view rest = text.substr(block[at].span.begin);
        if (block[at].as<Node>() && rest.substr(0, rest.find('\n')).ends_with("// " + comment))
          found = {&block, at};
      }
    });
    if (!found.block) throw std::logic_error("no statement is marked " + comment);
    return found;
  }

  static void move_before(Place from, Place to) {
    const Statement moved = from.statement();
    from.block->erase(from.block->begin() + from.at);
    to.block->insert(to.block->begin() + to.at, moved);
  }

  std::string escape() const { return find_escape(program).value_or("none"); }

  Program program;
};

TEST_F(Guards, HoistedReductionFailsOrNeverEnds) {
  lower(R"(if max(x) < 5 {  // test
    print quantile_of(10, f64(n))(x)  // moves
  })");
  move_before(find<Sweep>("moves"), find<If>("test"));
  EXPECT_THAT(escape(), HasSubstr("has left its `if` at line 7"));
}

TEST_F(Guards, AHarmlessReductionMayLeaveItsIf) {
  lower(R"(if max(x) < 5 {  // test
    print top_k(3)(x)  // moves
  })");
  move_before(find<Sweep>("moves"), find<If>("test"));
  EXPECT_EQ(escape(), "none");
}

TEST_F(Guards, NothingChangesItsBranch) {
  lower(R"(if n > 0 {  // test
    [R] k = 5 div k
  } else { [R] k = 1 })");
  If& branch = *find<If>("test").statement().as<If>();
  std::swap(branch.then, branch.otherwise);
  EXPECT_THAT(escape(), HasSubstr("has left its `if`"));
}

TEST_F(Guards, GuardedCallIsMadeWithoutItsGuard) {
  lower(R"(for t in 0..n {  // loop
    let c = steps(n)  // moves
    [R] k += c
  })");
  move_before(find<Scalar>("moves"), find<Repeat>("loop"));
  EXPECT_THAT(escape(), HasSubstr("has left its loop"));
}

TEST_F(Guards, NothingOvertakesABreak) {
  lower(R"(for t in 0..n {
    if min(k) == 0 { break }  // test
    print sum(7 div k)  // moves
  })");
  move_before(find<Sweep>("moves"), find<If>("test"));
  EXPECT_THAT(escape(), HasSubstr("has overtaken a test that leaves"));
}

TEST_F(Guards, StatementRunsBeforeTheAssertThatGuardsIt) {
  lower(R"(assert min(k) > 0, "positive"  // test
    [R] k = steps(k)  // moves
  )");
  move_before(find<Sweep>("moves"), find<If>("test"));
  EXPECT_THAT(escape(), HasSubstr("has overtaken an assertion"));
}

TEST_F(Guards, SweepOvertakesAnAssertInAFunction) {
  lower(R"(fn checked(m: int) -> int { assert m > 0, "positive"; return m }
    let m = checked(n)  // test
    [R] k = steps(n + k)  // moves
  )");
  move_before(find<Sweep>("moves"), find<Scalar>("test"));
  EXPECT_THAT(escape(), HasSubstr("has overtaken an assertion"));
}

TEST_F(Guards, BranchNotTakenReadsPastASmallArray) {
  lower(R"(let w = [1.0, 2.0, 3.0]
    var short: [0..3] f64 border 0
    [i in 0..3] short = exp(w[i])  // formula
    [i in R] y = if i < 3 then short[i] else 0  // reader
  )");
  find<Sweep>("reader").value().operands[1] = find<Sweep>("formula").value();
  EXPECT_THAT(escape(), HasSubstr("runs at other indices"));
}

TEST_F(Guards, RotatedLoopReadsAWildSubscript) {
  lower(R"(let w = [1.0, 2.0, 3.0]
    for t in 1000..1003 {
      [R] y = x + sin(w[t - 1000]) * y  // rotated
    })");
  const Expr kept = variable(program, program.source.variables.add({"", Type::integer()}));
  rewrite(find<Sweep>("rotated").value(), [&](Expr& part) {
    if (part.op == Op::variable && program.source.variables[VariableId(part.id)].name == "t")
      part = kept;
  });
  EXPECT_THAT(escape(), HasSubstr("has an unchecked subscript of other variables"));
}

TEST_F(Guards, AReadThatMayBeOutsideKeepsItsIndices) {
  lower(R"([i in 0..n - 1] y = x[i + 1]  // narrow
    [R] y = x  // wide
  )");
  find<Sweep>("wide").value() = find<Sweep>("narrow").value();
  EXPECT_THAT(escape(), HasSubstr("runs at other indices"));
}

TEST_F(Guards, NothingLeavesItsCondition) {
  lower("[R] k = if k != 0 then 5 div k else 0  // here\n");
  Expr& value = find<Sweep>("here").value();
  value = Expr(value.operands[1]);
  EXPECT_THAT(escape(), HasSubstr("has left its mask or condition"));
}

TEST_F(Guards, AMaskMayBecomeASelectButMayNotGo) {
  lower("[R where k != 0] k = 5 div k  // here\n");
  const Place place = find<Sweep>("here");
  const Expr mask = *std::exchange(place.task().mask, std::nullopt);
  EXPECT_THAT(escape(), HasSubstr("has left its mask or condition"));
  place.value() = select_by_mask(place.task(), mask, place.value(), integer(0));
  EXPECT_EQ(escape(), "none");
}

TEST_F(Guards, TheVerifierNamesThePass) {
  lower("[R where k != 0] k = 5 div k  // here\n");
  find<Sweep>("here").task().mask.reset();
  EXPECT_DEATH(verify(program, "a new pass"), "after a new pass, an operation that needs a guard");
}

TEST_F(Guards, NoLoopPassLiftsACheckOutOfItsCondition) {
  lower("[R] k = if k > 0 then 5 div n else 0  // here\n");
  const loops::Nest nest =
      loops::translate(program, *find<Sweep>("here").statement().as<Sweep>()).stages[0].nests[0];
  loops::Nest lifted = nest;
  for (const loops::Instruction& instruction : nest.per_index)
    if (const auto* let = instruction.as<loops::Let>())
      lifted.per_call.push_back({loops::Let{let->value.operands[1]}});
  loops::verify_guards(program, nest, {&nest, 1}, "no change");
  EXPECT_DEATH(loops::verify_guards(program, nest, {&lifted, 1}, "hoisting"), "after hoisting");
}

}  // namespace
}  // namespace tessel::ir
