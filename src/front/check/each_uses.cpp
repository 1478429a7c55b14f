// What the body of an `each` does with the variables and arrays outside it, through its calls too.
#include <algorithm>
#include <bit>

#include "base/overloaded.h"
#include "front/check/each.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/kept_states.h"

namespace tessel::check {
namespace {

/// One place that names an outer variable or array.
struct Access {
  Span span;
  bool stores = false;
  Combine update = Combine::none;
  unsigned own_dimensions = 0;  // A bit for each in which the subscript is the member's index.
};
using Accesses = std::vector<Access>;

/// What the names of the body, or of one call inside it, stand for.
struct Frame {
  std::set<VariableId> own_index;                    // Those that equal the member's index.
  std::map<ArrayId, std::optional<ArrayId>> arrays;  // An outer array, or one of the member's own.
  std::set<VariableId> variables;                    // The member's own.
  auto operator<=>(const Frame&) const = default;
};

class AccessFinder {
 public:
  AccessFinder(const Context& context, const tree::Loop& loop) : context_(context), loop_(loop) {
    body_.own_index = body_.variables = {loop.counter->variable};
    visit(loop.body, body_);
  }

  std::map<VariableId, Accesses> variables;
  std::map<ArrayId, Accesses> arrays;

 private:
  void note(VariableId variable, const Frame& frame, Access access) {
    if (!frame.variables.contains(variable) && !body_.variables.contains(variable))
      variables[variable].push_back(in_users_code(access));
  }

  void note(ArrayId array, const Frame& frame, Access access) {
    if (const auto outer = outer_array(array, frame))
      arrays[*outer].push_back(in_users_code(access));
  }

  Access in_users_code(Access access) const {
    if (!is_users(access.span)) access.span = statement_;
    return access;
  }

  bool is_users(Span span) const {
    return span.begin != span.end && !context_.program.sources[span.file].library;
  }

  std::optional<ArrayId> outer_array(ArrayId array, const Frame& frame) const {
    for (const Frame* owner : {&frame, &body_})
      if (const auto found = owner->arrays.find(array); found != owner->arrays.end())
        return found->second;
    return array;
  }

  static bool is_own_index(const Expr& expr, const Frame& frame) {
    if (expr.op == Op::convert && expr.type == expr.operands[0].type)
      return is_own_index(expr.operands[0], frame);
    return expr.op == Op::variable && frame.own_index.contains(VariableId(expr.id));
  }

  static unsigned own_dimensions(const std::vector<Expr>& subscripts, const Frame& frame) {
    unsigned dimensions = 0;
    for (std::size_t d = 0; d < subscripts.size(); ++d)
      dimensions |= unsigned(is_own_index(subscripts[d], frame)) << d;
    return dimensions;
  }

  void declare(Frame& frame, VariableId variable, bool is_own) const {
    frame.variables.insert(variable);
    if (is_own && context_.variables[variable].origin != Origin::variable)
      frame.own_index.insert(variable);
  }

  void visit_call(tree::FunctionId id, const std::vector<Expr>& values,
                  const std::vector<ArrayId>& arguments, const Frame& caller) {
    const tree::Function& function = context_.program.functions[id];
    const auto& parameters = function.pure ? function.tables : function.array_parameters;
    Frame frame;
    for (std::size_t i = 0; i < function.parameters.size(); ++i)
      declare(frame, function.parameters[i], is_own_index(values[i], caller));
    for (std::size_t i = 0; i < arguments.size(); ++i)
      frame.arrays[parameters[i]] = outer_array(arguments[i], caller);
    if (calls_.emplace(id, frame).second) visit(function.body, frame);
  }

  void visit(tree::ReductionId id) {
    if (!reductions_.insert(id).second) return;
    const tree::Reduction& steps = context_.program.reductions[id];
    Frame frame{.variables = {steps.state, steps.right}};
    for (const auto* step : {&steps.identity, &steps.accumulate, &steps.combine, &steps.finalize})
      visit(*step, frame);
    if (steps.accumulate_run) visit(steps.accumulate_run->body, frame);
  }

  void visit(const Expr& expr, const Frame& frame) {
    // An update's read of its own target is covered by the store.
    if (expr.op == Op::variable && expr.update == Combine::none)
      note(VariableId(expr.id), frame, {expr.span});
    if (expr.op == Op::element && expr.update == Combine::none && !is_table(expr))
      note(ArrayId(expr.id), frame,
           {.span = expr.span, .own_dimensions = own_dimensions(expr.operands, frame)});
    std::vector<ArrayId> tables;
    for (const Expr& operand : expr.operands)
      if (is_table(operand)) tables.emplace_back(operand.id);
    if (expr.op == Op::call)
      visit_call(tree::FunctionId(expr.id), expr.operands, tables, frame);
    else
      for (const ArrayId table : tables) note(table, frame, {expr.span});
    if (expr.op == Op::reduce) visit(expr.reduce[0].reduction);
    for_each_child(expr, [&](const Expr& child) { visit(child, frame); });
  }

  /// `a[key] += v` has become a store to all of `a`, which changes it only at the keys.
  static const std::vector<Expr>& subscripts_changed(const tree::Parallel& store) {
    return store.updated_keys.empty() ? store.subscripts : store.updated_keys;
  }

  void refuse_output(const tree::File& file) const {
    if (file.name.empty()) return;
    throw Mistake("misplaced", statement_, "`{}` is one file, but this is inside an `each`",
                  file.name)
        .help("give each member a file: `write u to \"shot{s}.npy\"`");
  }

  void visit(const tree::Stmt& statement, Frame& frame) {
    const Span span = statement.span;
    const Temporarily place(statement_, is_users(span) ? span : statement_);
    match(
        statement.node,
        [&](const tree::Declare& s) {
          declare(frame, s.variable, s.value && is_own_index(*s.value, frame));
        },
        [&](const tree::Measure& s) { declare(frame, s.variable, false); },
        [&](const tree::Ask& s) { declare(frame, s.variable, false); },
        [&](const tree::DeclareArray& s) { frame.arrays[s.array] = std::nullopt; },
        [&](const tree::Assign& s) {
          const Expr& root = root_of(s.target);
          note(VariableId(root.id), frame, {span, true, root.update});
        },
        [&](const tree::Parallel& s) {
          note(s.array, frame,
               {span, true, s.update, own_dimensions(subscripts_changed(s), frame)});
        },
        [&](const tree::Transform& s) { note(s.source, frame, {span}); },
        [&](const tree::Read& s) {
          note(s.array, frame, {span, true});
        },
        [&](const tree::Write& s) {
          refuse_output(s.file);
          note(s.array, frame, {span});
        },
        [&](const tree::Call& s) {
          visit_call(s.function, s.values, s.arrays, frame);
          if (s.result) declare(frame, *s.result, false);
          if (s.result_array) frame.arrays[*s.result_array] = std::nullopt;
        },
        [&](const tree::Loop& s) {
          if (&s == &loop_)
            throw Mistake("misplaced", span, "this `each` calls the function that it is in")
                .help("write `for`, or move the `each` out of the recursion");
        },
        [](const auto&) {});
    for_each_expression(statement, [&](const Expr& expr) { visit(expr, frame); });
  }

  void visit(const tree::Block& block, Frame& frame) {
    for_each_statement(block, [&](const tree::Stmt& statement) { visit(statement, frame); });
  }

  const Context& context_;
  const tree::Loop& loop_;
  Frame body_;
  Span statement_;  // The innermost that is not the library's.
  std::set<std::pair<tree::FunctionId, Frame>> calls_;
  std::set<tree::ReductionId> reductions_;
};

[[noreturn]] void refuse(const std::string& name, bool is_array, const std::string& index,
                         const Access& store, const Access& other) {
  std::string cure = fmt::format(
      "declare it inside the loop; or only update it, always in one way, with `+=`, `*=`, `{0} = "
      "max({0}, ...)` or the like",
      name);
  if (is_array)
    cure += fmt::format("; or use only the member's own row, `{}[{}, ...]`", name, index);
  if (store.update == Combine::none && store.own_dimensions == 0)
    throw Mistake("dependent-members", store.span,
                  "the members of an `each` would overwrite one another's `{}`", name)
        .help(cure);
  if (other.stores)
    throw Mistake("dependent-members", other.span,
                  "the members of an `each` change `{}` in two ways, which cannot be combined",
                  name)
        .see(store.span, "this is the other way")
        .help(cure);
  throw Mistake("dependent-members", other.span,
                "a member of an `each` reads `{}`, which the others change", name)
      .see(store.span, "it is changed here")
      .help(cure);
}

MemberUse classify(const Accesses& accesses, const std::string& name, bool is_array,
                   const std::string& index) {
  unsigned own = ~0U;
  for (const Access& access : accesses) own &= access.own_dimensions;
  const auto store = std::ranges::find_if(accesses, &Access::stores);
  if (own != 0)
    return {.own_dimension = std::countr_zero(own), .is_stored = store != accesses.end()};
  if (store == accesses.end()) return {};
  const auto is_alike = [&](const Access& access) { return access.update == store->update; };
  if (store->update != Combine::none && std::ranges::all_of(accesses, is_alike))
    return {.combine = store->update};
  own = store->own_dimensions;
  const auto fits = [&](const Access& access) {
    return store->own_dimensions != 0 ? (own &= access.own_dimensions) != 0 : is_alike(access);
  };
  const auto other = std::ranges::find_if_not(accesses, fits);
  refuse(name, is_array, index, *store, other == accesses.end() ? *store : *other);
}

/// Beyond such an array's ends, its border would show the rows of other members.
void require_own_row(Context& context, tree::Loop& loop, ArrayId id, int dimension, Span span) {
  const Border border = context.arrays[id].border.kind;
  if (border == Border::none || border == Border::constant) return;
  const tree::Array& array = context.program.arrays[id];
  const Expr region{Op::region_of, Type::region(array.rank), span, {}, id.value};
  const Expr has_row =
      builtin(Builtin::range_contains, Type::boolean(),
              {axis(region, dimension), read_variable(context, loop.counter->variable)});
  const tree::Block check = collect(context, [&] {
    emit_assertion(context, has_row, {{fmt::format("`{}` has no row for this member", array.name)}},
                   span);
  });
  loop.body.insert(loop.body.begin(), check.begin(), check.end());
}

void refuse_shared_state(const Type& type, const Accesses& accesses) {
  for (const Access& access : accesses)
    if (holds_state(type) && access.stores && access.own_dimensions == 0)
      throw Mistake("dependent-members", access.span,
                    "the members of an `each` cannot share a state")
          .help("give each its own element of an array of states, and join those after the loop");
}

void find_uses(Context& context, tree::Loop& loop) {
  const AccessFinder found(context, loop);
  for (const auto& [id, accesses] : found.variables)
    refuse_shared_state(context.program.variables[id].type, accesses);
  for (const auto& [id, accesses] : found.arrays)
    refuse_shared_state(context.program.arrays[id].element, accesses);
  const std::string index = context.program.variables[loop.counter->variable].name;
  for (const auto& [id, accesses] : found.variables)
    if (const MemberUse use = classify(accesses, context.program.variables[id].name, false, index);
        use.changes())
      loop.members->totals[id] = use.combine;
  for (const auto& [id, accesses] : found.arrays) {
    const tree::Array& array = context.program.arrays[id];
    const MemberUse use = loop.members->arrays[id] = classify(accesses, array.name, true, index);
    if (use.is_stored) require_own_row(context, loop, id, *use.own_dimension, accesses[0].span);
    if (array.storage == Storage::sparse && use.combine != Combine::none &&
        use.combine != Combine::add)
      throw Mistake("dependent-members", accesses[0].span,
                    "the members of an `each` can only add to the `sparse` array `{}`", array.name)
          .help("use `+=` or `-=`, or only the member's own row");
  }
}

}  // namespace

void find_members_uses(Context& context) {
  for_each_body(context.program, [&](tree::Block& body) {
    for_each_statement(body, [&](tree::Stmt& statement) {
      if (auto* loop = std::get_if<tree::Loop>(&statement.node); loop && loop->members)
        attempt(context, statement.span, [&] { find_uses(context, *loop); });
    });
  });
}

}  // namespace tessel::check
