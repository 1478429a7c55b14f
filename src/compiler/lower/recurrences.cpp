#include "compiler/lower/recurrences.h"

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/one_index.h"
#include "compiler/lower/strips.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

using Recurrence = plan::RecurrenceOf<VariableId>;

Expr minus(Expr left, Expr right) {
  return apply(Op::subtract, Type::integer(), {std::move(left), std::move(right)});
}

bool leaves_trip(const tree::Block& body) {
  return std::ranges::any_of(body, [](const tree::Stmt& stmt) {
    const auto* branch = std::get_if<tree::If>(&stmt.node);
    return std::holds_alternative<tree::Break>(stmt.node) ||
           std::holds_alternative<tree::Continue>(stmt.node) ||
           (branch && (leaves_trip(branch->then) || leaves_trip(branch->otherwise)));
  });
}

class RecurrenceLowering {
 public:
  RecurrenceLowering(Builder& builder, OneIndex one)
      : builder_(builder),
        program_(builder.program),
        one_(std::move(one)),
        changing_(variables_set_by(one_.code)),
        span_(one_.code.front().span) {}

  std::optional<PrivateLoop> run() && {
    const Effects effects = EffectAnalysis(program_).of(one_.code);
    if (effects.calls_extern || !effects.variables.written.empty() || !find_operands() ||
        !take_apart() || !find_accesses())
      return std::nullopt;
    const Type numbers = Type::small(Type::integer(), std::ssize(numbers_));
    recurrence_.forms = builder_.hold(apply(Op::make_small, numbers, numbers_));
    recurrence_.piece = builder_.new_local(
        "", Type::small(Type::integer(), std::int64_t{depth_ + 1} * (depth_ + 2)));
    builder_.declare(recurrence_.piece, std::nullopt, false);
    loop_.region = builder_.space_of_one().region;
    loop_.trips = builder_.hold(times_size(builder_, integer(1), table_));
    loop_.outer_trips = loop_.trips;
    loop_.done = builder_.new_variable("", Type::boolean());
    write_code();
    loop_.recurrence = std::move(recurrence_);
    return std::move(loop_);
  }

 private:
  PrivateLoop::Rows& rows_of(const Expr& element) {
    const auto known =
        std::ranges::find(loop_.operands, array_of(element), &PrivateLoop::Rows::array);
    if (known != loop_.operands.end()) return *known;
    PrivateLoop::Rows& rows = loop_.operands.emplace_back(PrivateLoop::Rows{array_of(element)});
    rows.dimensions.resize(element.operands.size());
    return rows;
  }

  bool find_operands() {
    for (const auto& [element, writes] : accesses_of(program_, one_.code))
      rows_of(element).writes |= writes;
    for (const PrivateLoop::Rows& rows : loop_.operands) {
      const Array& array = program_.arrays[rows.array];
      const auto border = constant_of(array.border);
      if (!border || !std::ranges::all_of(array.region.axes, &Axis::unit_stride)) return false;
      if (!rows.writes) continue;
      if (builder_.may_be_sparse.contains(rows.array) || border == int(Border::wrap) ||
          border == int(Border::reflect) || (depth_ > 0 && array.region.rank() != depth_))
        return false;
      table_ = array.region;
      depth_ = table_.rank();
    }
    return depth_ > 1;
  }

  bool is_invariant(const Term& term) const {
    return !term.rest || (!uses(*term.rest, changing_) && !needs_guard(program_, *term.rest));
  }

  /// Only the counters that have been found so far may be in it.
  std::optional<Affine> form_of(const Expr& expr) const {
    std::optional<Affine> form = affine_in(expr, counters_);
    const auto stays = [&](const Term& term) { return is_invariant(term); };
    if (!form || !stays(form->offset) || !std::ranges::all_of(form->factors, stays))
      return std::nullopt;
    form->factors.resize(depth_);
    return form;
  }

  /// Adds the forms whose `extreme` is `bound + more`.
  bool add_bounds(const Expr& bound, const Expr& more, Builtin extreme, int& count) {
    if (const std::optional<Affine> form = form_of(add(bound, more))) {
      add_numbers(*form);
      ++count;
      return true;
    }
    if (bound.op == Op::builtin && bound.builtin == extreme)
      return std::ranges::all_of(
          bound.operands, [&](const Expr& one) { return add_bounds(one, more, extreme, count); });
    if (bound.op == Op::subtract)
      return add_bounds(bound.operands[0], minus(more, bound.operands[1]), extreme, count);
    if (bound.op != Op::add) return false;
    const bool is_first = form_of(bound.operands[1]).has_value();
    return add_bounds(bound.operands[!is_first], add(more, bound.operands[is_first]), extreme,
                      count);
  }

  void add_numbers(const Affine& form) {
    numbers_.push_back(form.offset.expr());
    for (const Term& factor : form.factors) numbers_.push_back(factor.expr());
  }

  bool add_loop(const tree::Loop::Counter& counter) {
    const Expr& range = counter.range;
    std::vector<Expr> bounds = range.operands;
    if (range.op != Op::range) {
      if (!is_invariant({0, range}) || names_array(range) ||
          !builder_.region(range).axes[0].unit_stride)
        return false;
      bounds = {builtin(Builtin::range_first, Type::integer(), {range}),
                builtin(Builtin::range_end, Type::integer(), {range})};
    }
    Recurrence::Loop loop{.downward = counter.downward};
    if (!add_bounds(bounds[0], integer(0), Builtin::max, loop.firsts) ||
        !add_bounds(bounds[1], integer(0), Builtin::min, loop.ends))
      return false;
    recurrence_.loops.push_back(loop);
    counters_.push_back(counter.variable);
    return true;
  }

  /// Whether a `let` between two of the loops may as well be made on each innermost trip.
  bool can_sink(const tree::Stmt& stmt, bool& can_fail) {
    const auto* declare = std::get_if<tree::Declare>(&stmt.node);
    if (!declare || !declare->value) return false;
    const auto is_too_much = [&](const Expr& part) {
      return part.op == Op::call || is_long_call(part) ||
             (part.op == Op::element && rows_of(part).writes);
    };
    can_fail |= names_array(*declare->value) || needs_guard(program_, *declare->value);
    return !contains(*declare->value, is_too_much);
  }

  /// Finds the loops, and the body of the innermost.
  bool take_apart() {
    const tree::Block* block = &one_.code;
    bool sinks_checks = false;
    std::vector<VariableId> sunk;
    while (std::ssize(counters_) < depth_) {
      const auto* loop = block->empty() ? nullptr : std::get_if<tree::Loop>(&block->back().node);
      if (!loop || !loop->counter || loop->condition || !loop->prelude.empty()) return false;
      for (const tree::Stmt& stmt : std::span(*block).first(block->size() - 1)) {
        if (!can_sink(stmt, sinks_checks)) return false;
        sunk.push_back(std::get<tree::Declare>(body_.emplace_back(stmt).node).variable);
      }
      // If an inner loop made no trip, what stands before it would not be checked.
      if ((sinks_checks && uses(loop->counter->range, counters_)) || !add_loop(*loop->counter))
        return false;
      block = &loop->body;
    }
    bool carries_value = false;
    for_each_statement(*block, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        carries_value |= std::ranges::count(sunk, root_of(assign->target)) > 0;
    });
    body_.insert(body_.end(), block->begin(), block->end());
    recurrence_.ends_in_parallel = one_.of_statements == std::vector{counters_.back()};
    return !carries_value && !leaves_trip(body_) &&
           (recurrence_.ends_in_parallel || one_.of_statements.empty());
  }

  bool find_accesses() {
    bool is_diagonal = false;
    std::vector<Access> seen;
    for (const Access& named : accesses_of(program_, body_)) {
      const auto is_same = [&](const Access& other) {
        return other.writes == named.writes && same(other.element, named.element);
      };
      if (std::ranges::any_of(seen, is_same)) continue;
      seen.push_back(named);
      const PrivateLoop::Rows& rows = rows_of(named.element);
      Recurrence::Access access{std::uint32_t(&rows - loop_.operands.data()), named.writes};
      int moving = 0;
      for (std::size_t a = 0; a < named.element.operands.size(); ++a) {
        const std::optional<Affine> form = form_of(named.element.operands[a]);
        if (!form && rows.writes) return false;
        if (!form) continue;
        add_numbers(*form);
        access.affine |= 1U << a;
        moving += int(!form->factors.back().is(0));
      }
      is_diagonal |= named.writes && moving > 1;
      recurrence_.accesses.push_back(access);
    }
    // Sweeps take a statement along a row in vectors, and on all the tiles at once.
    return is_diagonal || !recurrence_.ends_in_parallel;
  }

  /// In normal form a subscript is evidently linear, so the C++ compiler steps a pointer.
  void simplify(Expr& subscript) {
    std::optional<Affine> form = form_of(subscript);
    if (!form) return;
    const auto name = [&](Term& term) {
      if (term.is_normal()) return;
      auto known =
          std::ranges::find_if(named_, [&](auto& one) { return same(one.first, *term.rest); });
      if (known == named_.end())
        known = named_.emplace(known, *term.rest, builder_.hold(*term.rest));
      term.rest = builder_.read(known->second);
    };
    name(form->offset);
    std::ranges::for_each(form->factors, name);
    subscript = form->expr(program_, counters_);
  }

  void write_code() {
    rewrite(body_, [&](Expr& part) {
      if (part.op == Op::element)
        for (Expr& subscript : part.operands) simplify(subscript);
    });
    for_each_statement(body_, [&](tree::Stmt& stmt) {
      if (auto* store = std::get_if<tree::Parallel>(&stmt.node))
        for (Expr& subscript : store->subscripts) simplify(subscript);
    });
    const auto version = [&](const IsTested& is_tested) -> tree::Block {
      const Expr once = apply(Op::range, Type::region(1), {integer(0), integer(1)});
      tree::Loop box{.counter = {{program_.indices[0], once}},
                     .body = with_borders(builder_, loop_, body_, is_tested)};
      for (const VariableId counter : counters_)
        box.prelude.push_back({tree::Declare{counter}, span_});
      return {{std::move(box), span_}};
    };
    const Expr flag =
        apply(Op::small_element, Type::integer(), {builder_.read(recurrence_.piece), integer(0)});
    tree::If versions{equal(flag, integer(1)), version([&](const Expr& subscript) {
                        return form_of(subscript).has_value();
                      }),
                      version([](const Expr&) { return false; })};
    loop_.code = {{std::move(versions), span_}};
  }

  Builder& builder_;
  const Program& program_;
  const OneIndex one_;
  const std::vector<VariableId> changing_;
  const Span span_;
  Region table_;
  int depth_ = 0;
  std::vector<VariableId> counters_;
  tree::Block body_;
  std::vector<Expr> numbers_;  // Of the forms.
  std::vector<std::pair<Expr, VariableId>> named_;
  Recurrence recurrence_;
  PrivateLoop loop_;
};

}  // namespace

std::optional<PrivateLoop> as_recurrence(Builder& builder, tree::Stmt loop) {
  std::optional<OneIndex> one = as_nest(builder, {std::move(loop)});
  return one ? RecurrenceLowering(builder, std::move(*one)).run() : std::nullopt;
}

}  // namespace tessel::lower
