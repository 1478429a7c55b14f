#include "front/check/nan_traps.h"

#include <algorithm>
#include <set>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/per_element.h"
#include "front/check/reduction_uses.h"

namespace tessel::check {
namespace {

using Test = std::optional<Expr>;  // Nothing if it cannot hold.

Test either(Test one, Test other) {
  if (one && other) return compare(Op::logical_or, std::move(*one), std::move(*other));
  return one ? one : other;
}

bool has_floats(const Type& type) {
  return type.is_composite() ? std::ranges::any_of(type.fields, has_floats)
                             : type.is_float() || type.is_complex();
}

/// The first read such as `A[i, j]`, outside any inner reduction.
const Expr* read_of_matrix(const Expr& value) {
  const auto is_index = [](const Expr& subscript) { return subscript.op == Op::variable; };
  if (value.op == Op::element && value.type.is_number() && value.operands.size() > 1 &&
      std::ranges::all_of(value.operands, is_index))
    return &value;
  for (const Expr& operand : value.operands)
    if (const Expr* found = read_of_matrix(operand)) return found;
  return nullptr;
}

/// The same, but under no condition that might keep it inside its array, unless it is of `target`.
const Expr* unguarded_read(const Expr& value, tree::ArrayId target) {
  const Expr* const first = read_of_matrix(value);
  if (first == nullptr || first == &value || first->id == target.value) return first;
  if (value.op == Op::select || value.op == Op::logical_and || value.op == Op::logical_or)
    return unguarded_read(value.operands[0], target);
  for (const Expr& operand : value.operands)
    if (const Expr* found = unguarded_read(operand, target)) return found;
  return nullptr;
}

bool follows(const Expr& value, tree::VariableId index) {
  return tree::find_expr(value, [&](const Expr& part) {
           return part.op == Op::variable && part.id == index.value;
         }) != nullptr;
}

/// The domain, with only the first index of each dimension that makes no difference to `test`.
/// Nothing if there is no such dimension.
std::optional<tree::Domain> narrowed(tree::Domain domain, const Expr& test) {
  std::vector<Expr> ranges;
  bool is_narrower = false;
  for (const tree::VariableId index : domain.indices) {
    Expr& own = ranges.emplace_back(axis(domain.region, int(ranges.size())));
    if (follows(test, index) || (!domain.mask.empty() && follows(domain.mask[0], index))) continue;
    const Expr first = builtin(Builtin::range_first, Type::integer(), {own});
    const Expr count = builtin(Builtin::min, Type::integer(), {volume(own), integer(1)});
    own = range(first, on_integers(Op::add, first, count));
    is_narrower = true;
  }
  domain.region = product(std::move(ranges));
  return is_narrower ? std::optional(std::move(domain)) : std::nullopt;
}

/// As `abs(x[i] - x[j])` is. It passes on any NaN among its operands.
bool is_plain_arithmetic(const Expr& value) {
  if (value.op == Op::element) return read_of_matrix(value) == nullptr;
  constexpr Op kPlain[] = {Op::literal, Op::variable, Op::convert,  Op::negate,
                           Op::add,     Op::subtract, Op::multiply, Op::divide};
  return (value.type == Type::real() || value.type == Type::integer()) &&
         (std::ranges::count(kPlain, value.op) > 0 || value.builtin == Builtin::abs ||
          value.builtin == Builtin::sqrt) &&
         std::ranges::all_of(value.operands, is_plain_arithmetic);
}

/// Whether the indices alone keep `test` to a band, so that a store can skip the rest.
bool is_rarely_true(const Expr& test) {
  if (test.op == Op::logical_and) return std::ranges::any_of(test.operands, is_rarely_true);
  if (test.op == Op::logical_or) return std::ranges::all_of(test.operands, is_rarely_true);
  const bool is_band = (test.op == Op::less || test.op == Op::less_equal) &&
                       test.operands[0].builtin == Builtin::abs;
  return (is_band || (test.op == Op::equal && test.operands[0].type == Type::integer())) &&
         std::ranges::all_of(test.operands, is_plain_arithmetic) &&
         !tree::find_expr(test, [](const Expr& part) { return part.op == Op::element; });
}

class Trapper {
 public:
  explicit Trapper(Context& context) : context_(context) {
    tree::for_each_node<tree::Loop>(context.program, [&](const tree::Loop& loop, Span) {
      if (!loop.members) return;
      std::set<tree::ArrayId> totals;
      for (const auto& [array, use] : loop.members->arrays)
        if (use.combine != Combine::none && !use.own_dimension) totals.insert(array);
      outer_ = &*loop.members;
      followed_.clear();
      note_totals(loop.body, totals);
    });
    const tree::Program& program = context.program;
    tree::for_each_node<tree::Call>(program, [&](const tree::Call& call, Span) {
      if (call.result && program.variables[*call.result].type.is_float() &&
          program.sources[program.functions[call.function].span.file].library)
        library_results_.insert(*call.result);
    });
  }

  tree::Block with_traps(tree::Block block) {
    return collect(context_, [&] {
      for (tree::Stmt& statement : block) {
        const bool is_users = !context_.program.sources[statement.span.file].library;
        if (is_users) for_any_size([&] { trap(statement); }, statement.span);
        if (auto* branch = std::get_if<tree::If>(&statement.node))
          for (tree::Block* inner : {&branch->then, &branch->otherwise})
            *inner = with_traps(std::move(*inner));
        if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
          for (tree::Block* inner : {&loop->prelude, &loop->body})
            *inner = with_traps(std::move(*inner));
          if (is_users && loop->condition)
            std::ranges::move(collect(context_,
                                      [&] {
                                        for_any_size(
                                            [&] { trap(*loop->condition, statement.span); },
                                            statement.span);
                                      }),
                              std::back_inserter(loop->prelude));
        }
        const std::optional<Expr> nans_before = nans_in_totals(statement);
        context_.out->push_back(statement);
        if (const auto nans = nans_in_totals(statement); nans && nans_before)
          emit_assertion(context_, compare(Op::less_equal, *nans, *nans_before),
                         {{"this computes a NaN, as its members' totals are combined"}},
                         statement.span);
        if (is_users)
          std::visit([&](const auto& node) { trap_after(node, statement.span); }, statement.node);
      }
    });
  }

 private:
  /// Notes the arrays that are totals of members, by each name that a call gives them. A member may
  /// not read those.
  void note_totals(const tree::Block& body, const std::set<tree::ArrayId>& totals) {
    tree::for_each_statement(body, [&](const tree::Stmt& statement) {
      if (std::holds_alternative<tree::Loop>(statement.node)) {
        for (const tree::ArrayId array : totals) totals_.insert({array, statement.span});
        for (const auto& [variable, combine] : outer_->totals)
          outer_totals_.insert({variable, statement.span});
      }
      const auto* store = std::get_if<tree::Parallel>(&statement.node);
      if (store && totals.contains(store->array)) totals_.insert({store->array, statement.span});
      const auto* call = std::get_if<tree::Call>(&statement.node);
      if (!call) return;
      const tree::Function& function = context_.program.functions[call->function];
      std::set<tree::ArrayId> inner = totals;
      for (std::size_t i = 0; i < call->arrays.size(); ++i)
        if (totals.contains(call->arrays[i])) inner.insert(function.array_parameters[i]);
      if (followed_.emplace(call->function, inner).second) note_totals(function.body, inner);
    });
  }

  /// Emits the tests. But no test can visit all of a vast matrix, so a reduction over one gets a
  /// second version, which looks only at its nonzeros.
  void for_any_size(const std::function<void()>& emit_tests, Span span) {
    is_vast_.reset();
    tree::Block everywhere = collect(context_, emit_tests);
    if (!is_vast_) {
      std::ranges::move(everywhere, std::back_inserter(*context_.out));
      return;
    }
    const Temporarily skipping(skips_zeros_, true);
    emit(context_, tree::If{*is_vast_, collect(context_, emit_tests), std::move(everywhere)}, span);
  }

  /// `test`, for the indices of a reduction that are looked at.
  Test among_elements(const tree::Reduce& use, Test test) {
    const Expr* const element =
        test && !use.inputs.empty() ? read_of_matrix(use.inputs[0]) : nullptr;
    if (!element) return test;
    if (skips_zeros_) return both(compare(Op::not_equal, *element, zero_of(element->type)), *test);
    const Region region = region_of(context_, ArrayView{tree::ArrayId(element->id)});
    is_vast_ = either(is_vast_, is_vast(region.box, std::ssize(element->operands)));
    return test;
  }

  Expr holds_nan(const Expr& value) {
    if (!value.type.is_composite()) return builtin(Builtin::is_nan, Type::boolean(), {value});
    Closure closure{context_};
    const Expr whole = closure.pass(value);
    const auto look_at = [&](const Expr& part) {
      if (has_floats(part.type))
        emit(context_, tree::If{holds_nan(part), {{tree::Return{boolean(true)}, value.span}}},
             value.span);
    };
    tree::Block body = collect(context_, [&] {
      if (value.type.kind == Type::Kind::small)
        emit_loop(
            context_, value.type.length, [&](const Expr& k) { look_at(element_of(whole, k)); },
            value.span);
      else
        for (std::size_t i = 0; i < value.type.fields.size(); ++i) look_at(field_of(whole, i));
      emit(context_, tree::Return{boolean(false)}, value.span);
    });
    return closure.call("holds_nan", Type::boolean(), std::move(body), value.span);
  }

  /// A NaN that is written out, or only copied, is there on purpose.
  Test gives_nan(const Expr& value) {
    if (const tree::VariableId id(value.id); value.op == Op::variable &&
                                             library_results_.contains(id) &&
                                             context_.program.variables[id].name.empty())
      return holds_nan(value);
    const Op op = root_of(value).op;
    if (!has_floats(value.type) || op == Op::literal || op == Op::variable || op == Op::element)
      return std::nullopt;
    constexpr Op kCopying[] = {Op::convert, Op::make_tuple, Op::make_small, Op::fill_small,
                               Op::select};
    if (!std::ranges::count(kCopying, value.op) && !only_fetches(root_of(value)))
      return holds_nan(value);
    return in_parts(value, &Trapper::gives_nan);
  }

  /// As the reduction does that stands for a slice, or for an array in a `print`.
  bool only_fetches(const Expr& value) const {
    if (value.op != Op::reduce) return false;
    const tree::Reduction& reduction = context_.program.reductions[value.reduce[0].reduction];
    return reduction.name == "in_order" && context_.program.sources[reduction.span.file].library;
  }

  /// A NaN that would vanish into an integer or a bool. To ask about one, with `is_nan` or `!=`, is
  /// to expect it.
  Test loses_nan(const Expr& value) {
    const bool asks = value.op == Op::equal || value.op == Op::not_equal ||
                      (value.op == Op::builtin && value.type == Type::boolean());
    // But the index of `max_at` is decided by the value beside it.
    const bool picks =
        (value.op == Op::field || value.op == Op::small_element) && root_of(value).op != Op::reduce;
    const Test deeper = in_parts(value, &Trapper::loses_nan);
    if (has_floats(value.type) || asks || picks) return deeper;
    return either(deeper, in_parts(value, &Trapper::gives_nan));
  }

  /// What is lost comes first, since it may have become a subscript.
  Test computes_nan(const Expr& value) { return either(loses_nan(value), gives_nan(value)); }

  /// Whether `look` finds one in any part of `value` that is evaluated.
  Test in_parts(const Expr& value, Test (Trapper::*look)(const Expr&)) {
    Test test;
    for (std::size_t i = 0; i < value.operands.size(); ++i) {
      Test part = (this->*look)(value.operands[i]);
      const bool is_lazy =
          value.op == Op::select || value.op == Op::logical_and || value.op == Op::logical_or;
      if (part && is_lazy && i > 0) {
        const Expr& condition = value.operands[0];
        part = both(i == 2 || value.op == Op::logical_or ? negation(condition) : condition, *part);
      }
      test = either(test, part);
    }
    for (const tree::Reduce& use : value.reduce) {
      Test inner;
      for (const auto* list : {&use.inputs, &use.keys})
        for (const Expr& part : *list) inner = either(inner, (this->*look)(part));
      if (look == &Trapper::loses_nan && !use.domain.mask.empty())
        test =
            either(test, anywhere({use.domain.indices, use.domain.region},
                                  among_elements(use, loses_nan(use.domain.mask[0])), value.span));
      test = either(test, anywhere(use.domain, among_elements(use, inner), value.span));
    }
    return test;
  }

  static Domain domain_of(const tree::Domain& domain) {
    return {Region::whole(domain.region), domain.indices, domain.mask};
  }

  Test anywhere(const tree::Domain& domain, const Test& test, Span span) {
    if (!test) return std::nullopt;
    return fold_with_library(context_, "any", domain_of(domain), {*test}, span);
  }

  void trap(const tree::Stmt& statement) {
    if (const auto* store = std::get_if<tree::Parallel>(&statement.node))
      return trap(*store, statement.span);
    if (const auto* rows = std::get_if<tree::Assemble>(&statement.node))
      return fail_where(rows->domain, in_parts(rows->row, &Trapper::computes_nan), statement.span);
    // A parameter's default is not computed if the parameter is set.
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node);
        declare && std::ranges::count(context_.program.parameters, declare->variable,
                                      &tree::Parameter::variable))
      return;
    const auto* loop = std::get_if<tree::Loop>(&statement.node);
    for_each_expression(statement, [&](const Expr& value) {
      const bool is_of_each_trip = loop && loop->condition && &value == &*loop->condition;
      if (!is_of_each_trip) trap(value, statement.span);
    });
  }

  void trap(const Expr& value, Span span) {
    if (const Test test = computes_nan(value))
      emit_assertion(context_, negation(*test), {{"this computes a NaN"}}, span);
  }

  void trap(const tree::Parallel& store, Span span) {
    const bool is_one_element = std::ranges::none_of(store.subscripts, [&](const Expr& subscript) {
      return find_free_index(context_, subscript);
    });
    const std::vector<Expr> element = is_one_element ? store.subscripts : std::vector<Expr>();
    const tree::Domain unmasked{store.domain.indices, store.domain.region};
    const Test in_mask = store.domain.mask.empty() ? std::nullopt : loses_nan(store.domain.mask[0]);
    Test test;
    for (const Expr& subscript : store.subscripts) test = either(test, loses_nan(subscript));
    if (store.update != Combine::none && totals_.contains({store.array, span}))
      test = either(test, in_contribution(store.value, store.array));
    else
      test = either(test, computes_nan(store.value));
    const auto everywhere = [&] {
      fail_where(unmasked, in_mask, span, element);
      fail_where(store.domain, test, span, element);
    };
    const auto where_possible = [&] {
      if (in_mask) {
        fail_at_nonzeros(unmasked, unguarded_read(*in_mask, store.array), in_mask, span);
        search_formula(unmasked, in_mask, span);
      }
      const Expr* read = unguarded_read(store.value, store.array);
      if (!read && !store.domain.mask.empty())
        read = unguarded_read(store.domain.mask[0], store.array);
      fail_at_nonzeros(store.domain, read, test, span);
      search_formula(store.domain, loses_nan(store.value), span);  // The rest is tested after it.
    };
    const Test is_vast = test || in_mask ? fills_a_vast_matrix(store, span) : std::nullopt;
    if (!is_vast) return everywhere();
    emit(context_,
         tree::If{*is_vast, collect(context_, where_possible), collect(context_, everywhere)},
         span);
  }

  /// For a test over a vast domain that no matrix's nonzeros can guide. It is left out unless it
  /// follows only some indices, or a store of its own would skip nearly all.
  void search_formula(const tree::Domain& domain, const Test& test, Span span) {
    if (!test) return;
    if (test->op == Op::logical_or) {
      for (const Expr& part : test->operands) search_formula(domain, part, span);
      return;
    }
    const Expr wanted = domain.mask.empty() ? *test : both(domain.mask[0], *test);
    if (read_of_matrix(wanted) != nullptr) return;
    if (const auto lines = narrowed(domain, *test)) return fail_where(*lines, test, span);
    if (!is_rarely_true(wanted)) {
      if (test->builtin == Builtin::is_nan && is_plain_arithmetic(test->operands[0]))
        for (const Expr& part : test->operands[0].operands)
          if (has_floats(part.type)) search_formula(domain, holds_nan(part), span);
      return;
    }
    const Domain all{Region::whole(domain.region), domain.indices};
    const tree::ArrayId flags =
        declare_array(context_, {"", span}, Type::integer(), *all.region, {}, Storage::sparse);
    const Expr flag = element_at(context_, flags, all, span);
    store(context_, all, flag, select(wanted, integer(1), integer(0)), span);
    fail_at_nonzeros(to_tree(all), &flag, boolean(true), span);
  }

  void fail_at_nonzeros(const tree::Domain& indices, const Expr* element, const Test& test,
                        Span span) {
    if (element == nullptr) return;
    Domain domain = domain_of(indices);
    add_mask(domain, compare(Op::not_equal, *element, zero_of(element->type)));
    fail_where(to_tree(domain), test, span);
  }

  /// In what a member brings to the array `total`.
  Test in_contribution(const Expr& value, tree::ArrayId total) {
    const auto is_total = [&](const Expr& part) {
      return part.op == Op::element && part.id == total.value;
    };
    if (!tree::find_expr(value, is_total))
      return either(loses_nan(value),
                    has_floats(value.type) ? Test(holds_nan(value)) : std::nullopt);
    Test test;
    for (const Expr& operand : value.operands) test = either(test, in_contribution(operand, total));
    return test;
  }

  // Some results can be tested only once they are there.
  void trap_after(const auto& /*node*/, Span /*span*/) {}
  void trap_after(const tree::Transform& transform, Span span) {
    if (!std::holds_alternative<Sorted>(transform.kind)) trap_in(transform.array, span);
  }
  void trap_after(const tree::Assemble& rows, Span span) { trap_in(rows.array, span); }

  void trap_after(const tree::Call& call, Span span) {
    // One without a name is tested as a part of its formula, which may ask about it.
    if (!call.result || !library_results_.contains(*call.result) ||
        context_.program.variables[*call.result].name.empty())
      return;
    const Expr result = read_variables(context_, {*call.result}).front();
    emit_assertion(context_, negation(holds_nan(result)), {{"this computes a NaN"}}, span);
  }

  /// How many NaNs the totals of an `each` hold, if it is one and has any floats. `inf` and `-inf`
  /// from two members make one that neither sees.
  std::optional<Expr> nans_in_totals(const tree::Stmt& statement) {
    const auto* loop = std::get_if<tree::Loop>(&statement.node);
    const Span span = statement.span;
    if (loop == nullptr || !loop->members) return std::nullopt;
    std::optional<Expr> all;
    const auto add = [&](Expr more) {
      all = all ? on_integers(Op::add, *all, std::move(more)) : std::move(more);
    };
    for (const auto& [variable, combine] : loop->members->totals)
      if (const Expr total = read_variable(context_, variable);
          has_floats(total.type) && !outer_totals_.contains({variable, span}))
        add(select(holds_nan(total), integer(1), integer(0)));
    for (const auto& [array, use] : loop->members->arrays) {
      if (use.combine == Combine::none || use.own_dimension || totals_.contains({array, span}) ||
          !has_floats(context_.program.arrays[array].element))
        continue;
      Domain domain;
      close_domain(context_, domain, region_of(context_, ArrayView{array}), span);
      add(fold_with_library(context_, "count", domain,
                            {holds_nan(element_at(context_, array, domain, span))}, span));
    }
    if (all) all = define(context_, {"", span}, std::move(*all));
    return all;
  }

  void trap_after(const tree::Parallel& store, Span span) {
    const Test is_vast = fills_a_vast_matrix(store, span);
    if (!is_vast) return;
    const Expr stored{.op = Op::element,
                      .type = store.value.type,
                      .operands = store.subscripts,
                      .id = store.array.value};
    Test test = gives_nan(store.value);
    if (test) test = both(holds_nan(stored), *test);
    const auto is_target = [&](const Expr& part) {
      return part.op == Op::element && part.id == stored.id;
    };
    if (!tree::find_expr(store.value, is_target)) test = either(loses_nan(store.value), test);
    if (!test) return;
    const auto look = [&] { fail_at_nonzeros(store.domain, &stored, test, span); };
    emit(context_, tree::If{*is_vast, collect(context_, look)}, span);
  }

  /// No test can visit all of such a matrix, and only the store knows where its nonzeros will be.
  Test fills_a_vast_matrix(const tree::Parallel& store, Span span) {
    const auto is_index = [](const Expr& subscript, tree::VariableId index) {
      return subscript.op == Op::variable && subscript.id == index.value;
    };
    if (store.subscripts.size() < 2 || !store.value.type.is_number() ||
        totals_.contains({store.array, span}) ||
        !std::ranges::equal(store.subscripts, store.domain.indices, is_index))
      return std::nullopt;
    return is_vast(store.domain.region, std::ssize(store.subscripts));
  }

  Expr is_vast(const Expr& box, std::ptrdiff_t rank) {
    constexpr double kVast = 0x1p36;
    Expr size = real(1);
    for (int d = 0; d < rank; ++d)
      size = {.op = Op::multiply,
              .type = real(1).type,
              .operands = {size, convert(context_, volume(axis(box, d)), real(1).type)}};
    return compare(Op::less, real(kVast), size);
  }

  void trap_in(tree::ArrayId array, Span span) {
    Domain domain;
    close_domain(context_, domain, region_of(context_, ArrayView{array}), span);
    const Expr element = element_at(context_, array, domain, span);
    if (has_floats(element.type)) fail_where(to_tree(domain), holds_nan(element), span);
  }

  /// Names the `element`, or without one the first index at which `test` holds.
  void fail_where(const tree::Domain& indices, const Test& test, Span span,
                  const std::vector<Expr>& element = {}) {
    if (!test) return;
    Expr is_found = fold_with_library(context_, "any", domain_of(indices), {*test}, span);
    tree::Block failure = collect(context_, [&] {
      const std::vector<Expr> index =
          element.empty() ? first_index(domain_of(indices), *test, span) : element;
      emit(context_, tree::Fail{{{"this computes a NaN at index ", one_or_tuple(index)}}}, span);
    });
    emit(context_, tree::If{std::move(is_found), std::move(failure)}, span);
  }

  /// As a part of the mask, a test that could fail would keep the zeros from being skipped.
  std::vector<Expr> first_index(Domain domain, const Expr& test, Span span) {
    std::vector<Expr> first;
    for (const Expr& index : read_variables(context_, domain.indices)) {
      const Expr found = select(test, index, integer(INT64_MAX));
      first.push_back(
          define(context_, {"", span}, fold_with_library(context_, "min", domain, {found}, span)));
      add_mask(domain, compare(Op::equal, index, first.back()));
    }
    return first;
  }

  Context& context_;
  std::set<std::pair<tree::ArrayId, Span>> totals_;  // Of their stores, and inner loops.
  std::set<std::pair<tree::FunctionId, std::set<tree::ArrayId>>> followed_;
  std::set<std::pair<tree::VariableId, Span>> outer_totals_;  // Of the loops inside members.
  const tree::Members* outer_ = nullptr;                      // While its totals are being noted.
  std::set<tree::VariableId> library_results_;
  Test is_vast_;
  bool skips_zeros_ = false;
};

}  // namespace

void trap_nans(Context& context) {
  tree::Program& program = context.program;
  program.fixed_settings.emplace(kTrapNan, "");
  Trapper trapper(context);
  program.main = trapper.with_traps(std::move(program.main));
  for (tree::FunctionId id(0); id.value < program.functions.size(); ++id.value) {
    if (program.functions[id].pure) continue;
    tree::Block body = trapper.with_traps(std::move(program.functions[id].body));
    program.functions[id].body = std::move(body);
  }
}

}  // namespace tessel::check
