#include "compiler/ir/guards.h"

#include <fmt/core.h>

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

using Kind = Guard::Kind;

std::uint64_t number_of(Span span) { return std::uint64_t(span.file.value) << 32 | span.begin; }

/// What control has got past, once it is beyond the statement.
Guard passed(Kind kind, const Statement& statement) {
  const auto* branch = statement.as<If>();
  return {kind, branch ? branch->condition.value : number_of(statement.span), branch ? 1u : 0u};
}

/// Adds the variables of an operation's operands, apart from those that only subscript an array.
void add_variables(const Expr& expr, std::vector<Guard>& guards) {
  if (expr.op == Op::variable) guards.push_back({Kind::variable, expr.id});
  if (expr.op == Op::element) return;
  for (const Expr& operand : expr.operands) add_variables(operand, guards);
}

/// Walks a procedure, and shows `Self` each statement, task and operation with the guards around
/// it.
template <class Self>
class GuardWalk {
 public:
  template <class AnyBlock>
  void walk_block(AnyBlock& block) {
    const std::size_t outer = around_.size();
    for (auto& statement : block) {
      walk_statement(statement);
      self().go_past(statement);
    }
    around_.resize(outer);
  }

 protected:
  std::vector<Guard> around_;  // From the outermost.

 private:
  Self& self() { return static_cast<Self&>(*this); }

  template <class Walk>
  void under(Guard guard, Walk walk) {
    around_.push_back(guard);
    walk();
    around_.pop_back();
  }

  template <class AnyStatement>
  void walk_statement(AnyStatement& statement) {
    if (auto* branch = statement.template as<If>()) {
      under({Kind::branch, branch->condition.value, 1}, [&] { self().walk_then(*branch); });
      under({Kind::branch, branch->condition.value, 0}, [&] { walk_block(branch->otherwise); });
    } else if (auto* scope = statement.template as<Scope>()) {
      walk_block(scope->body);
    } else if (auto* bands = statement.template as<Bands>()) {
      walk_block(bands->body);
    } else if (auto* sweep = statement.template as<Sweep>()) {
      walk_sweep(*sweep);
    } else {
      self().visit(statement);
      if (auto* loop = statement.template as<Repeat>())
        under({Kind::loop, number_of(statement.span)}, [&] { walk_block(loop->body); });
    }
  }

  template <class AnySweep>
  void walk_sweep(AnySweep& sweep) {
    const std::size_t outer = around_.size();
    for (std::uint32_t d = 0; const Axis axis : sweep.region.axes)
      around_.push_back({Kind::indices, axis.number, d++});
    for (auto& task : sweep.tasks) {
      self().visit(task, sweep.region);
      for (auto* value : values_of(task)) {
        const auto walk_value = [&] { walk_expr(*value, task.span, sweep.region); };
        if (task.mask && value != &*task.mask)
          under({Kind::condition, task.mark, 1}, walk_value);
        else
          walk_value();
      }
    }
    around_.resize(outer);
  }

  template <class AnyExpr>
  void walk_expr(AnyExpr& expr, Span statement, const Region& region) {
    self().visit(expr, statement, region);
    for (std::uint32_t i = 0; i < expr.operands.size(); ++i) {
      const auto walk_operand = [&] { walk_expr(expr.operands[i], statement, region); };
      if (i < sure_operands(expr).size())
        walk_operand();
      else
        under({Kind::condition, expr.mark, i}, walk_operand);
    }
  }
};

class Marker : public GuardWalk<Marker> {
 public:
  explicit Marker(Program& program) : program_(program), effects_(program) {
    effects_.trust_library_reductions();
  }

  void visit(Statement& statement) {
    const Effects effects = effects_.of(statement);
    const bool is_round = statement.as<Round>() || statement.as<Deliver>();
    // A round may leave its branch: it then combines states that have taken nothing.
    if (!is_round && (effects.needs_guard() || effects.visible))
      statement.mark = new_mark(needed_by(effects));
  }

  void visit(Task& task, const Region&) {
    Effects steps;
    std::visit(
        [&](const auto& work) {
          if constexpr (requires { work.reduction; })
            steps = effects_.of(program_.reductions[work.reduction].declaration);
        },
        task.work);
    if (steps.needs_guard())
      task.mark = new_mark(needed_by(steps));
    else
      task.mark = task.mask ? new_mark({}) : 0;
  }

  void visit(Expr& expr, Span, const Region& region) {
    const Effects effects = effects_.of_operation(expr);
    if (is_lazy(expr)) {
      expr.mark = new_mark({});
    } else if (expr.op == Op::element && !always_readable(program_, expr, region)) {
      // The runtime checks it for the whole region, or else another operation does.
      std::vector<Guard> guards = needed_by(effects);
      std::erase_if(guards, [](const Guard& guard) { return guard.kind == Kind::condition; });
      expr.mark = new_mark(std::move(guards));
    } else if (effects.needs_guard()) {
      std::vector<Guard> guards = needed_by(effects);
      if (effects.trusts_subscripts) add_variables(expr, guards);
      expr.mark = new_mark(std::move(guards));
    }
  }

  /// The version of a statement that runs over a list has checks that the other has not. They are
  /// of indices that were listed, so they hold wherever that version is chosen.
  void walk_then(If& branch) {
    const std::size_t outer = first_for_checks_;
    if (branch.asks == If::Asks::if_listable) first_for_checks_ = around_.size() - 1;
    walk_block(branch.then);
    first_for_checks_ = outer;
  }

  void go_past(const Statement& statement) {
    if (!statement.as<If>() && !statement.as<Scalar>()) return;
    const Effects effects = effects_.of(statement);
    if (effects.barrier)
      around_.push_back(passed(Kind::exit, statement));
    else if (effects.asserts && (statement.as<Scalar>() || effects.visible))
      around_.push_back(passed(Kind::assertion, statement));
  }

 private:
  /// What can only fail may overtake an assertion, since either error is a true one.
  std::vector<Guard> needed_by(const Effects& effects) const {
    if (effects.may_do_harm()) return around_;
    std::vector<Guard> guards(around_.begin() + first_for_checks_, around_.end());
    std::erase_if(guards, [](const Guard& guard) { return guard.kind == Kind::assertion; });
    return guards;
  }

  std::uint32_t new_mark(std::vector<Guard> guards) {
    program_.guards.push_back(std::move(guards));
    return program_.guards.size() - 1;
  }

  Program& program_;
  EffectAnalysis effects_;
  std::size_t first_for_checks_ = 0;  // Of `around_`.
};

class Eraser : public GuardWalk<Eraser> {
 public:
  void visit(Statement& statement) { statement.mark = 0; }
  void visit(Task& task, const Region&) { task.mark = 0; }
  void visit(Expr& expr, Span, const Region&) { expr.mark = 0; }
  void walk_then(If& branch) { walk_block(branch.then); }
  void go_past(const Statement&) {}
};

const char* name_of(Kind kind) {
  switch (kind) {
    // clang-format off
    case Kind::branch: return "has left its `if`";
    case Kind::loop: return "has left its loop";
    case Kind::exit: return "has overtaken a test that leaves";
    case Kind::assertion: return "has overtaken an assertion";
    case Kind::indices: return "runs at other indices";
    case Kind::condition: return "has left its mask or condition";
    case Kind::variable: return "has an unchecked subscript of other variables";
      // clang-format on
  }
  return "";
}

class Checker : public GuardWalk<Checker> {
 public:
  explicit Checker(const Program& program) : program_(program) {}

  void visit(const Statement& statement) { require(statement.mark, statement.span); }
  void visit(const Task& task, const Region&) { require(task.mark, task.span); }
  void visit(const Expr& expr, Span statement, const Region&) {
    if (program_.guards[expr.mark].empty()) return;
    const std::size_t outer = around_.size();
    if (program_.guards[expr.mark].back().kind == Kind::variable) add_variables(expr, around_);
    require(expr.mark, statement);
    around_.resize(outer);
  }
  void walk_then(const If& branch) { walk_block(branch.then); }
  void go_past(const Statement& statement) {
    if (!statement.as<If>() && !statement.as<Scalar>()) return;
    around_.push_back(passed(Kind::exit, statement));
    around_.push_back(passed(Kind::assertion, statement));
  }

  /// What a fused product feeds back runs inside the operator, under no guard at all.
  void visit(const Product& product) {
    if (!product.fed_back) return;
    walk(*product.fed_back, [&](const Expr& part) { require(part.mark, part.span); });
  }

  std::optional<std::string> escape;

 private:
  void require(std::uint32_t mark, Span span) {
    for (const Guard& guard : program_.guards[mark])
      if (!escape && std::ranges::find(around_, guard) == around_.end())
        escape = fmt::format("an operation that needs a guard {} at line {}", name_of(guard.kind),
                             line_of(program_.source.sources, span));
  }

  const Program& program_;
};

}  // namespace

void mark_guards(Program& program) {
  Marker marker(program);
  for (Procedure& procedure : program.procedures) marker.walk_block(procedure.body);
}

void forget_guards(Block& copies) { Eraser().walk_block(copies); }

std::optional<std::string> find_escape(const Program& program) {
  Checker checker(program);
  for (const Procedure& procedure : program.procedures) checker.walk_block(procedure.body);
  for (const Product& product : program.products) checker.visit(product);
  return checker.escape;
}

Expr select_by_mask(const Task& task, Expr mask, Expr if_true, Expr if_false) {
  Expr chosen = apply(Op::select, if_true.type, {mask, if_true, if_false});
  chosen.mark = task.mark;
  return chosen;
}

}  // namespace tessel::ir
