#include "compiler/lower/one_index.h"

#include "base/overloaded.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/inlined_calls.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

const Expr* region_of(const tree::Stmt& stmt) {
  if (const auto* store = std::get_if<tree::Parallel>(&stmt.node)) return &store->domain.region;
  const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node);
  return declare ? &declare->region : nullptr;
}

/// Whether a read outside the array may give one of its elements, wherever that is.
bool may_fold_reads(const Array& array) {
  const auto border = constant_of(array.border);
  return border != int(Border::none) && border != int(Border::constant);
}

/// Whether the two, inside their array, can be one element at different values of the index.
bool may_meet(const Expr& one, const Expr& other, const VariableId& index) {
  std::optional<std::int64_t> apart;
  for (std::size_t d = 0; d < one.operands.size(); ++d) {
    const auto distance = distance_between(one.operands[d], other.operands[d]);
    const auto affine = affine_in(one.operands[d], {&index, 1});
    if (!distance || !affine || !affine->factors[0].is_near()) continue;
    const std::int64_t factor = affine->factors[0].constant;
    if (factor == 0 && *distance == 0) continue;
    if (factor == 0 || *distance == 0 || *distance % factor != 0) return false;
    if (apart && *apart != *distance / factor) return false;
    apart = *distance / factor;
  }
  return true;
}

class Inverter {
 public:
  enum class Goal { each_index, serial_code, nest };

  Inverter(Builder& builder, const tree::Block& loops, Goal goal)
      : builder_(builder),
        changing_(variables_set_by(loops)),
        goal_(goal),
        is_serial_(goal != Goal::each_index) {
    for_each_statement(loops, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        assigned_.push_back(root_of(assign->target));
      if (const auto* store = std::get_if<tree::Parallel>(&stmt.node))
        ++store_counts_[store->array.value];
    });
  }

  std::optional<OneIndex> run(tree::Block loops) && {
    result_.outermost_diverges = std::ranges::any_of(loops, diverges);
    result_.code = invert(std::move(loops));
    inline_calls(result_.code);
    if (!is_possible_ || (!is_serial_ && !result_.region)) return std::nullopt;
    return std::move(result_);
  }

 private:
  void inline_calls(tree::Block& code) {
    const auto count_loops = [&] {
      int loops = 0;
      for_each_statement(code, [&](const tree::Stmt& stmt) {
        loops += int(std::holds_alternative<tree::Loop>(stmt.node));
      });
      return loops;
    };
    const int before = count_loops();
    is_possible_ = is_possible_ && inline_calls_of_tables(builder_, code, result_.locals) &&
                   !contains(code, is_table);
    result_.has_inlined_loops |= count_loops() > before;
  }

  tree::Block invert(tree::Block block) {
    tree::Block code;
    for (auto next = block.begin(); next != block.end() && is_possible_;) {
      const Expr* region = region_of(*next);
      if (!is_serial_ || !region || is_single_index(builder_, {{}, *region})) {
        add(std::move(*next++), code);
        continue;
      }
      const auto end = std::find_if(next, block.end(), [&](const tree::Stmt& stmt) {
        return !region_of(stmt) || !same(*region_of(stmt), *region);
      });
      add_diagonal({std::exchange(next, end), end}, code);
    }
    return code;
  }

  void add(tree::Stmt stmt, tree::Block& code) {
    const auto keep = [&] { code.push_back(std::move(stmt)); };
    if (auto* store = std::get_if<tree::Parallel>(&stmt.node))
      for_each_expression(stmt, [&](Expr& expr) { use_own_indices(store->domain, expr); });
    for_each_expression(stmt, [&](Expr& expr) { invert(expr); });
    match(
        stmt.node, [&](tree::Parallel& store) { add_store(std::move(store), stmt.span, code); },
        [&](tree::DeclareArray& declare) { add_local(declare, stmt.span, code); },
        [&](tree::Declare& declare) {
          if (declare.value && !std::ranges::count(assigned_, declare.variable))
            remember(declare.variable, *declare.value);
          keep();
        },
        [&](tree::If& branch) {
          branch.then = invert(std::move(branch.then));
          branch.otherwise = invert(std::move(branch.otherwise));
          keep();
        },
        [&](tree::Loop& loop) {
          is_possible_ &= !loop.iterate;
          loop.prelude = invert(std::move(loop.prelude));
          loop.body = invert(std::move(loop.body));
          keep();
        },
        [&](tree::Fail& fail) {
          is_possible_ &= is_serial_ && fits_in_trap(fail.text);
          keep();
        },
        [&](tree::Assign&) { keep(); }, [&](tree::Break&) { keep(); },
        [&](tree::Continue&) { keep(); }, [&](auto&) { is_possible_ = false; });
  }

  static bool fits_in_trap(const tree::Text& text) {
    int values = 0;
    for (const tree::TextPiece& piece : text)
      if (piece.value && (++values > 3 || size_of(piece.value->type) > sizeof(std::int64_t)))
        return false;
    return true;
  }

  void use_own_indices(const tree::Domain& domain, Expr& expr) const {
    if (!is_serial_ || result_.region) return builder_.use_sweep_indices({domain.indices}, expr);
    const Expr only = builtin(Builtin::range_first, Type::integer(), {domain.region});
    rewrite(expr, [&](Expr& part) {
      if (is_variable(part, domain.indices[0])) part = only;
    });
  }

  /// Subscripts and regions are easier to compare with short formulas in place of their names.
  void remember(VariableId variable, const Expr& value) {
    const std::size_t most_nodes = goal_ == Goal::nest ? 64 : 8;
    const auto is_integer = [](const Type& type) { return type == Type::integer(); };
    const bool may_be_subscript =
        is_integer(value.type) ||
        (goal_ == Goal::nest &&
         (value.type == Type::boolean() ||
          (value.op == Op::make_tuple && std::ranges::all_of(value.type.fields, is_integer))));
    const bool suits = value.type.kind == Type::Kind::region ||
                       (may_be_subscript && node_count(value) <= most_nodes);
    if (suits && !names_array(value) && !uses(value, assigned_) &&
        !contains(value, [](const Expr& part) { return part.op == Op::call; }) &&
        !needs_guard(builder_.program, value))
      formulas_.emplace(variable, value);
  }

  void invert(Expr& expr) {
    if (expr.op == Op::reduce) {
      tree::Reduce any = expr.reduce[0];
      is_possible_ &= any.asks_who_is_left && !is_serial_;
      if (!is_possible_) return;
      invert(any.domain.region);
      require_region(any.domain.region);
      result_.diverges = true;
      expr = any.domain.mask.at(0);
      use_own_indices(any.domain, expr);
      return invert(expr);
    }
    for (Expr& operand : expr.operands) invert(operand);
    if (expr.op == Op::element && variables_.contains(expr.id)) {
      is_possible_ &= !is_table(expr) && is_own(expr.operands);
      expr = builder_.read(variables_.at(expr.id));
    }
    if (expr.op == Op::variable && formulas_.contains(VariableId(expr.id)))
      expr = formulas_.at(VariableId(expr.id));
    if (goal_ == Goal::nest && expr.op == Op::field && expr.operands[0].op == Op::make_tuple &&
        !names_array(expr) && !needs_guard(builder_.program, expr))
      expr = Expr(expr.operands[0].operands[expr.id]);
  }

  bool is_own(const std::vector<Expr>& subscripts) const {
    return result_.region &&
           std::ranges::equal(subscripts,
                              std::span(builder_.program.indices).first(subscripts.size()),
                              is_variable);
  }

  Axes axes_of(const Expr& region) const {
    Axes axes;
    builder_.collect([&] { axes = builder_.region(region).axes; });
    return axes;
  }

  void require_region(const Expr& region) {
    if (!is_possible_ || (result_.region && same(region, *result_.region))) return;
    const Effects effects = EffectAnalysis(builder_.program).of(region);
    is_possible_ =
        !is_serial_ && !names_array(region) && !effects.needs_guard() &&
        std::ranges::none_of(changing_, [&](VariableId id) { return effects.variables.has(id); }) &&
        std::ranges::all_of(axes_of(region), &Axis::unit_stride) &&
        (!result_.region || axes_of(region) == axes_of(*result_.region));
    if (!result_.region) result_.region = region;
  }

  void add_local(const tree::DeclareArray& declare, Span span, tree::Block& code) {
    require_region(declare.region);
    const plan::Array& info = builder_.program.arrays[ArrayId(declare.array.value)].info;
    is_possible_ &= declare.border == Border::none && info.storage != Storage::sparse;
    const VariableId local = builder_.new_local(info.is_temporary ? "" : info.name, info.element);
    variables_.insert_or_assign(declare.array.value, local);
    result_.locals.insert(local);
    assigned_.push_back(local);
    changing_.push_back(local);
    code.push_back({tree::Declare{local}, span});
  }

  void add_store(tree::Parallel store, Span span, tree::Block& code) {
    if (!is_serial_) require_region(store.domain.region);
    std::vector<Expr> mask = std::move(store.domain.mask);
    tree::Stmt stmt{.span = span};
    if (const auto local = variables_.find(store.array.value); local != variables_.end()) {
      is_possible_ &= is_own(store.subscripts);
      auto* declare = code.empty() ? nullptr : std::get_if<tree::Declare>(&code.back().node);
      if (declare && declare->variable == local->second && mask.empty() &&
          store_counts_[store.array.value] == 1)
        remember(local->second, store.value);
      stmt.node = tree::Assign{builder_.read(local->second), std::move(store.value)};
    } else {
      stmt.node =
          tree::Parallel{{{}, integer(0)},
                         store.array,
                         std::move(store.subscripts),
                         as_stored(builder_, ArrayId(store.array.value), std::move(store.value))};
    }
    code.push_back(mask.empty()
                       ? std::move(stmt)
                       : tree::Stmt{tree::If{std::move(mask[0]), {std::move(stmt)}}, span});
  }

  /// Statements over one range become a loop along it, if none of its indices names what another
  /// stores. That is worth one worker's while only for a diagonal, which no layout suits.
  void add_diagonal(tree::Block statements, tree::Block& code) {
    const Span span = statements[0].span;
    const VariableId index = builder_.program.indices[0];
    tree::Loop along{{{builder_.new_local("", Type::integer()), *region_of(statements[0])}}};
    invert(along.counter->range);
    is_possible_ &= along.counter->range.type == Type::region(1);
    result_.region = along.counter->range;
    const std::vector<VariableId> earlier(result_.locals.begin(), result_.locals.end());
    for (tree::Stmt& stmt : statements) add(std::move(stmt), along.body);
    result_.region.reset();
    inline_calls(along.body);
    is_possible_ = is_possible_ && !uses(along.body, earlier) &&
                   (goal_ == Goal::nest || is_wavefront(along.body, index));
    result_.of_statements.push_back(along.counter->variable);
    rewrite(along.body, [&](Expr& part) {
      if (is_variable(part, index)) part.id = along.counter->variable.value;
    });
    code.push_back({std::move(along), span});
  }

  bool is_wavefront(const tree::Block& body, const VariableId& index) const {
    const std::vector<VariableId> locals(result_.locals.begin(), result_.locals.end());
    const auto follows = [&](const Expr& subscript) { return uses(subscript, {&index, 1}); };
    const std::vector<Access> accesses = accesses_of(builder_.program, body);
    bool recurs = false;
    for (const auto& [stored, writes] : accesses)
      for (const Access& other : accesses) {
        if (!writes || other.element.id != stored.id) continue;
        if (uses(other.element, locals) || may_meet(stored, other.element, index)) return false;
        if (!other.writes && may_fold_reads(builder_.program.arrays[array_of(stored)]))
          return false;
        recurs |= !other.writes && !same(stored, other.element) &&
                  std::ranges::count_if(stored.operands, follows) > 1;
      }
    return recurs;
  }

  Builder& builder_;
  std::vector<VariableId> changing_, assigned_;
  const Goal goal_;
  const bool is_serial_;
  std::map<std::uint32_t, int> store_counts_;      // By array.
  std::map<std::uint32_t, VariableId> variables_;  // For the arrays that the loops declare.
  std::map<VariableId, Expr> formulas_;
  OneIndex result_;
  bool is_possible_ = true;
};

}  // namespace

bool diverges(const tree::Stmt& loop) {
  const auto* trips = std::get_if<tree::Loop>(&loop.node);
  return trips && trips->condition && trips->condition->op == Op::reduce &&
         trips->condition->reduce[0].asks_who_is_left;
}

std::optional<OneIndex> for_each_index(Builder& builder, tree::Block loops) {
  Inverter inverter(builder, loops, Inverter::Goal::each_index);
  return std::move(inverter).run(std::move(loops));
}

std::optional<OneIndex> as_serial_code(Builder& builder, tree::Block loops) {
  Inverter inverter(builder, loops, Inverter::Goal::serial_code);
  return std::move(inverter).run(std::move(loops));
}

std::optional<OneIndex> as_nest(Builder& builder, tree::Block loops) {
  Inverter inverter(builder, loops, Inverter::Goal::nest);
  return std::move(inverter).run(std::move(loops));
}

std::vector<VariableId> variables_set_by(const tree::Block& code) {
  std::vector<VariableId> variables;
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
      variables.push_back(declare->variable);
    if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
      variables.push_back(root_of(assign->target));
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node); loop && loop->counter)
      variables.push_back(loop->counter->variable);
  });
  return variables;
}

std::vector<Access> accesses_of(const Program& program, const tree::Block& code) {
  std::vector<Access> accesses;
  walk(code, [&](const Expr& part) {
    if (part.op == Op::element) accesses.push_back({part});
  });
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    if (const auto* store = std::get_if<tree::Parallel>(&stmt.node))
      accesses.push_back(
          {element(program, ArrayId(store->array.value), store->subscripts, stmt.span), true});
  });
  return accesses;
}

std::optional<std::int64_t> distance_between(const Expr& left, const Expr& right) {
  std::vector<VariableId> variables;
  for (const Expr* side : {&left, &right})
    walk(*side, [&](const Expr& part) {
      if (part.op == Op::variable && part.type == Type::integer() &&
          !std::ranges::count(variables, VariableId(part.id)))
        variables.emplace_back(part.id);
    });
  if (same(left, right) && !names_array(left)) return 0;
  const auto difference = affine_in(apply(Op::subtract, Type::integer(), {left, right}), variables);
  if (!difference || !difference->dimensions().empty() || !difference->offset.is_near())
    return std::nullopt;
  return difference->offset.constant;
}

}  // namespace tessel::lower
