#include "compiler/lower/strips.h"

#include "compiler/ir/effects.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

const PrivateLoop::Rows& rows_of(const PrivateLoop& loop, const Expr& element) {
  return *std::ranges::find(loop.operands, array_of(element), &PrivateLoop::Rows::array);
}

Expr is_in_axis(const Builder& builder, const Expr& element, int d) {
  const Region& region = builder.program.arrays[array_of(element)].region;
  return builtin(Builtin::range_contains, Type::boolean(),
                 {axis(builder.program, region, d), element.operands[d]});
}

class BorderWriter {
 public:
  /// Says whether a subscript has been found to be inside its array.
  using Tested = std::function<bool(const Expr&)>;

  BorderWriter(Builder& builder, const PrivateLoop& loop, Tested is_tested)
      : builder_(builder), loop_(loop), is_tested_(std::move(is_tested)) {}

  tree::Block write(tree::Block code) {
    rewrite(code, [&](Expr& part) {
      if (part.op == Op::element) part = read(std::move(part));
    });
    std::vector<tree::Stmt*> stores;
    for_each_statement(code, [&](tree::Stmt& stmt) {
      if (std::holds_alternative<tree::Parallel>(stmt.node)) stores.push_back(&stmt);
    });
    for (tree::Stmt* store : stores) guard(*store);
    return code;
  }

 private:
  bool may_stray(const Expr& element, int d) const {
    return !rows_of(loop_, element).dimensions[d].is_own() && !is_tested_(element.operands[d]);
  }

  Expr failure(const Expr& element) const {
    return checked_position(builder_, builder_.program.arrays[array_of(element)].region,
                            element.operands, builder_.program.quoted_as_written(element),
                            element.span);
  }

  Expr read(Expr element) const {
    const Array& array = builder_.program.arrays[array_of(element)];
    const std::vector<Expr> folded = fold_into(builder_, array, element.operands);
    Expr inside = boolean(true);
    for (int d = 0; d < array.region.rank(); ++d) {
      if (!may_stray(element, d)) continue;
      element.operands[d] = folded[d];  // It is then outside only if the array is empty.
      inside = both(inside, is_in_axis(builder_, element, d));
    }
    if (constant_of(array.border) != int(Border::constant))
      return select(inside, element, after(failure(element), zero(element.type)));
    // The test stops at the first subscript that is outside, but a later one may still fail.
    Expr outside = builder_.read(array.border_value);
    for (const Expr& subscript : element.operands)
      if (EffectAnalysis(builder_.program).of(subscript).can_fail)
        outside = after(subscript, outside);
    return select(inside, element, outside);
  }

  void guard(tree::Stmt& stmt) {
    const auto& store = std::get<tree::Parallel>(stmt.node);
    const Expr target =
        element(builder_.program, ArrayId(store.array.value), store.subscripts, stmt.span);
    Expr inside = boolean(true);
    for (int d = 0; d < std::ssize(target.operands); ++d)
      if (may_stray(target, d)) inside = both(inside, is_in_axis(builder_, target, d));
    if (constant_of(inside) == 1) return;
    const tree::Declare fail{builder_.new_local("", Type::integer()), failure(target)};
    stmt = {tree::If{inside, {stmt}, {{fail, stmt.span}}}, stmt.span};
  }

  Builder& builder_;
  const PrivateLoop& loop_;
  Tested is_tested_;
};

class StripWriter {
 public:
  StripWriter(Builder& builder, const PrivateLoop& loop, const OneIndex& one)
      : builder_(builder), loop_(loop), locals_(one.locals) {}

  tree::Block write(const tree::Block& block) {
    tree::Block code, run;
    for (tree::Stmt stmt : block) {
      const auto* declare = std::get_if<tree::Declare>(&stmt.node);
      if (declare && !locals_.contains(declare->variable)) {
        code.push_back(std::move(stmt));  // It can depend on nothing that the run does.
        continue;
      }
      if (!is_shared(stmt)) {
        run.push_back(std::move(stmt));
        continue;
      }
      add_run(std::exchange(run, {}), code);
      if (auto* branch = std::get_if<tree::If>(&stmt.node)) {
        branch->then = write(branch->then);
        branch->otherwise = write(branch->otherwise);
      } else if (auto* inner = std::get_if<tree::Loop>(&stmt.node)) {
        inner->prelude = write(inner->prelude);
        inner->body = write(inner->body);
      }
      code.push_back(std::move(stmt));
    }
    add_run(run, code);
    return code;
  }

  bool is_possible() const { return is_possible_; }

 private:
  /// Whether it has anything that must happen once for the whole strip.
  bool is_shared(const tree::Stmt& code) const {
    bool found = false;
    for_each_statement(code, [&](const tree::Stmt& stmt) {
      const auto* assign = std::get_if<tree::Assign>(&stmt.node);
      found |= (assign && !locals_.contains(root_of(assign->target))) ||
               std::holds_alternative<tree::Loop>(stmt.node) ||
               std::holds_alternative<tree::Break>(stmt.node) ||
               std::holds_alternative<tree::Continue>(stmt.node);
    });
    return found;
  }

  void add_run(const tree::Block& run, tree::Block& code) {
    if (run.empty()) return;
    const Program& program = builder_.program;
    const Effects effects = EffectAnalysis(program).of(run);
    is_possible_ &=
        std::ranges::none_of(locals_, [&](VariableId id) { return effects.variables.has(id); });

    std::vector<VariableId> own = variables_set_by(run);
    own.insert(own.end(), program.indices.begin(), program.indices.end());
    const auto is_common = [&](const Expr& subscript) {
      const Effects needs = EffectAnalysis(program).of(subscript);
      return !names_array(subscript) && !needs.needs_guard() &&
             std::ranges::none_of(own, [&](VariableId id) { return needs.variables.has(id); });
    };
    Expr inside = boolean(true);
    std::vector<Expr> tests;
    for (const auto& [element, writes] : accesses_of(program, run))
      for (int d = 0; d < std::ssize(element.operands); ++d) {
        const Expr test = is_in_axis(builder_, element, d);
        if (is_common(element.operands[d]) &&
            std::ranges::none_of(tests, [&](const Expr& made) { return same(made, test); }))
          inside = both(inside, tests.emplace_back(test));
      }

    const Span span = run[0].span;
    const auto across = [&](tree::Block body) -> tree::Block {
      const tree::Loop::Counter index{
          program.indices[loop_.region.rank() - 1],
          apply(Op::range, Type::region(1), {integer(0), integer(loop_.strip)})};
      return {{tree::Loop{.counter = index, .body = std::move(body)}, span}};
    };
    code.push_back({tree::If{inside, across(BorderWriter(builder_, loop_, is_common).write(run)),
                             across(with_borders(builder_, loop_, run))},
                    span});
  }

  Builder& builder_;
  const PrivateLoop& loop_;
  const std::set<VariableId>& locals_;
  bool is_possible_ = true;
};

}  // namespace

tree::Block with_borders(Builder& builder, const PrivateLoop& loop, tree::Block code) {
  return BorderWriter(builder, loop, [](const Expr&) { return false; }).write(std::move(code));
}

std::optional<tree::Block> in_strips(Builder& builder, const PrivateLoop& loop,
                                     const OneIndex& one) {
  if (one.diverges) return std::nullopt;
  StripWriter writer(builder, loop, one);
  tree::Block code = writer.write(one.code);
  return writer.is_possible() ? std::optional(std::move(code)) : std::nullopt;
}

}  // namespace tessel::lower
