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
  const Expr first = builder.first_of(region, d);
  const Expr range = constant_of(first) == 0
                         ? apply(Op::range, Type::region(1), {first, builder.count_of(region, d)})
                         : axis(builder.program, region, d);
  return builtin(Builtin::range_contains, Type::boolean(), {range, element.operands[d]});
}

class BorderWriter {
 public:
  BorderWriter(Builder& builder, const PrivateLoop& loop, IsTested is_tested)
      : builder_(builder), loop_(loop), is_tested_(std::move(is_tested)) {}

  /// Those of its own expressions, and not of the statements inside it.
  void write_reads(tree::Stmt& stmt) const {
    for_each_expression(stmt, [&](Expr& expr) {
      rewrite(expr, [&](Expr& part) {
        if (part.op == Op::element) part = read(std::move(part));
      });
    });
  }

  tree::Block write(tree::Block code) {
    for_each_statement(code, [&](tree::Stmt& stmt) { write_reads(stmt); });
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
  IsTested is_tested_;
};

/// Tests at once all subscripts that the code does not change and that use none of `varying`. If
/// they are inside their arrays, a version without those tests runs.
tree::If with_tests_first(Builder& builder, const PrivateLoop& loop, const tree::Block& code,
                          std::span<const VariableId> varying) {
  std::vector<VariableId> changing = variables_set_by(code);
  changing.insert(changing.end(), varying.begin(), varying.end());
  const auto is_fixed = [&](const Expr& subscript) {
    const Effects needs = EffectAnalysis(builder.program).of(subscript);
    return !names_array(subscript) && !needs.needs_guard() &&
           std::ranges::none_of(changing, [&](VariableId id) { return needs.variables.has(id); });
  };
  const std::vector<Access> accesses = accesses_of(builder.program, code);
  const auto has_one_beyond = [&](const Expr& element, int d, int direction) {
    return std::ranges::any_of(accesses, [&](const Access& other) {
      return other.element.id == element.id && is_fixed(other.element.operands[d]) &&
             distance_between(other.element.operands[d], element.operands[d]).value_or(0) *
                     direction >
                 0;
    });
  };
  Expr inside = boolean(true);
  std::vector<Expr> tests;
  for (int d = 0; d < kernel::kMaxRank; ++d)
    for (const auto& [element, writes] : accesses) {
      if (d >= std::ssize(element.operands) || !is_fixed(element.operands[d]) ||
          rows_of(loop, element).dimensions[d].is_own() ||
          (has_one_beyond(element, d, -1) && has_one_beyond(element, d, 1)))
        continue;
      const Expr test = is_in_axis(builder, element, d);
      if (std::ranges::none_of(tests, [&](const Expr& made) { return same(made, test); }))
        inside = both(inside, tests.emplace_back(test));
    }
  return {inside, with_borders(builder, loop, code, is_fixed), with_borders(builder, loop, code)};
}

bool has_loop(const tree::Block& code) {
  bool found = false;
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    found |= std::holds_alternative<tree::Loop>(stmt.node);
  });
  return found;
}

/// The tests come after the statements that compute subscripts, as far as those read no array.
tree::Block innermost_body(Builder& builder, const PrivateLoop& loop, const tree::Block& body) {
  const auto rest = std::ranges::find_if(
      body, [&](const tree::Stmt& stmt) { return !accesses_of(builder.program, {stmt}).empty(); });
  tree::Block code(body.begin(), rest);
  if (rest != body.end())
    code.push_back({with_tests_first(builder, loop, {rest, body.end()}, {}), rest->span});
  return code;
}

tree::Block with_borders_by_trip(Builder& builder, const PrivateLoop& loop, tree::Block code) {
  for (tree::Stmt& stmt : code) {
    const auto blocks_of = [&]() -> std::vector<tree::Block*> {
      if (auto* inner = std::get_if<tree::Loop>(&stmt.node)) return {&inner->body};
      if (auto* branch = std::get_if<tree::If>(&stmt.node))
        return {&branch->then, &branch->otherwise};
      return {};
    };
    std::vector<tree::Block> inside;
    for (tree::Block* block : blocks_of()) {
      const bool is_innermost = std::holds_alternative<tree::Loop>(stmt.node) && !has_loop(*block);
      inside.push_back(is_innermost ? innermost_body(builder, loop, *block)
                                    : with_borders_by_trip(builder, loop, *block));
      block->clear();
    }
    stmt = with_borders(builder, loop, {stmt})[0];
    for (std::size_t b = 0; b < inside.size(); ++b) *blocks_of()[b] = std::move(inside[b]);
  }
  return code;
}

void keep_in_variable(Builder& builder, const PrivateLoop::Rows& rows, tree::Block& code) {
  const Span span = code[0].span;
  Expr own = element(builder.program, rows.array, {}, span);
  for (const auto& dimension : rows.dimensions)
    own.operands.push_back(builder.read(builder.program.indices[dimension.follows]));
  const VariableId local = builder.new_local("", own.type);
  rewrite(code, [&](Expr& part) {
    if (part.op == Op::element && part.id == own.id) part = builder.read(local);
  });
  for_each_statement(code, [&](tree::Stmt& stmt) {
    if (auto* store = std::get_if<tree::Parallel>(&stmt.node);
        store && store->array.value == own.id)
      stmt.node = tree::Assign{builder.read(local), store->value};
  });
  code.insert(code.begin(), {tree::Declare{local, own}, span});
  if (rows.writes)
    code.push_back(
        {tree::Parallel{{{}, integer(0)}, tree::ArrayId(own.id), own.operands, builder.read(local)},
         span});
}

class StripWriter {
 public:
  StripWriter(Builder& builder, const PrivateLoop& loop, const OneIndex& one)
      : builder_(builder), loop_(loop), locals_(one.locals) {}

  tree::Block write(const tree::Block& block) {
    tree::Block code, run;
    for (tree::Stmt stmt : block) {
      const auto* declare = std::get_if<tree::Declare>(&stmt.node);
      if (declare && !locals_.contains(declare->variable)) {
        add_shared(std::move(stmt), code);  // It can depend on nothing that the run does.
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
      add_shared(std::move(stmt), code);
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

  void add_shared(tree::Stmt stmt, tree::Block& code) {
    BorderWriter(builder_, loop_, [](const Expr&) { return false; }).write_reads(stmt);
    code.push_back(std::move(stmt));
  }

  void add_run(const tree::Block& run, tree::Block& code) {
    if (run.empty()) return;
    const Program& program = builder_.program;
    const Effects effects = EffectAnalysis(program).of(run);
    is_possible_ &=
        std::ranges::none_of(locals_, [&](VariableId id) { return effects.variables.has(id); });

    const Span span = run[0].span;
    const auto across = [&](tree::Block body) -> tree::Block {
      const tree::Loop::Counter index{
          program.indices[loop_.region.rank() - 1],
          apply(Op::range, Type::region(1), {integer(0), integer(loop_.strip)})};
      return {{tree::Loop{.counter = index, .body = std::move(body)}, span}};
    };
    tree::If versions = with_tests_first(builder_, loop_, run, program.indices);
    code.push_back({tree::If{versions.condition, across(std::move(versions.then)),
                             across(std::move(versions.otherwise))},
                    span});
  }

  Builder& builder_;
  const PrivateLoop& loop_;
  const std::set<VariableId>& locals_;
  bool is_possible_ = true;
};

}  // namespace

tree::Block with_borders(Builder& builder, const PrivateLoop& loop, tree::Block code,
                         const IsTested& is_tested) {
  return BorderWriter(builder, loop, is_tested).write(std::move(code));
}

tree::Block one_at_a_time(Builder& builder, const PrivateLoop& loop, tree::Block code) {
  for (const PrivateLoop::Rows& rows : loop.operands)
    if (std::ranges::all_of(rows.dimensions, &PrivateLoop::Rows::Dimension::is_own) &&
        is_small(builder.program.arrays[rows.array].info.element))
      keep_in_variable(builder, rows, code);
  return with_borders_by_trip(builder, loop, std::move(code));
}

std::optional<tree::Block> in_strips(Builder& builder, const PrivateLoop& loop,
                                     const OneIndex& one) {
  if (one.diverges || one.has_inlined_loops) return std::nullopt;
  StripWriter writer(builder, loop, one);
  tree::Block code = writer.write(one.code);
  return writer.is_possible() ? std::optional(std::move(code)) : std::nullopt;
}

}  // namespace tessel::lower
