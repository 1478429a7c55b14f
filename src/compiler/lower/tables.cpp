#include "compiler/lower/tables.h"

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/sparse_zeros.h"
#include "front/tree/sparseness.h"

namespace tessel::lower {
namespace {

/// Copies a function, and those that it calls, to read the tables of one call in one sweep. Every
/// copy takes all of those tables after its own parameters.
class CallOfTables {
 public:
  CallOfTables(Builder& builder, const Space& space) : builder_(builder), space_(space) {}

  Expr lower(Expr call) {
    Scope sweep;
    bind(call, sweep);
    for (tree::FunctionId id : copies_) {
      tree::Function& function = builder_.program.source.functions[id];
      for (const auto& table : tables_) function.parameters.push_back(table.parameter);
      for_each_statement(function.body, [&](tree::Stmt& stmt) {
        for_each_expression(stmt, [&](Expr& expr) { pass_tables_on(expr); });
      });
    }
    for (const auto& table : tables_) call.operands.push_back(table.operand);
    for (Expr& operand : call.operands)
      if (is_table(operand)) normalise_subscripts(builder_, operand, {space_});
    return call;
  }

 private:
  /// What the names in one copy of a function stand for. The sweep itself has an empty scope.
  struct Scope {
    std::map<std::uint32_t, ArrayId> arrays;
    std::map<VariableId, std::optional<Expr>>
        locals;  // With their values, if the sweep knows them.
    bool is_function = false;

    ArrayId array(const Expr& expr) const {
      return is_function ? arrays.at(expr.id) : array_of(expr);
    }
  };
  struct Passed {
    Expr operand;
    VariableId parameter;
  };

  /// The value in terms of the sweep's indices and the frame, if it is that simple.
  std::optional<Expr> known(Expr expr, const Scope& scope) const {
    constexpr std::size_t kMostNodes = 64;
    bool is_known = true;
    rewrite(expr, [&](Expr& part) {
      const auto local = scope.locals.find(VariableId(part.id));
      if (part.op == Op::variable && local != scope.locals.end()) {
        is_known &= local->second.has_value();
        if (local->second) part = *local->second;
      }
      if (part.op == Op::field && part.operands[0].op == Op::make_tuple)
        part = Expr(part.operands[0].operands[part.id]);
      is_known &= part.op != Op::element && part.op != Op::call && part.op != Op::extern_call &&
                  part.type.kind != Type::Kind::table;
    });
    return is_known && node_count(expr) <= kMostNodes ? std::optional(expr) : std::nullopt;
  }

  Expr view_of(Expr operand, const Scope& scope) {
    if (!scope.is_function) return operand;
    auto table =
        std::ranges::find_if(tables_, [&](const Passed& t) { return same(t.operand, operand); });
    if (table == tables_.end())
      table = tables_.insert(table, {operand, builder_.new_local("table", operand.type)});
    return builder_.read(table->parameter);
  }

  Expr packed(ArrayId array, Span span) {
    const int rank = builder_.program.arrays[array].region.rank();
    Expr operand =
        Table(builder_, array, std::vector<std::optional<Expr>>(rank), space_).operand(builder_);
    std::ranges::fill(operand.value, std::byte(TableExtent::packed));
    operand.span = span;
    return operand;
  }

  void bind(Expr& call, const Scope& caller) {
    if (call.op == Op::extern_call) {
      for (Expr& operand : call.operands)
        if (is_table(operand)) operand = view_of(packed(caller.array(operand), call.span), caller);
      return;
    }
    tree::Function function = builder_.program.source.functions[tree::FunctionId(call.id)];
    const std::size_t values = function.parameters.size();
    Scope scope{.is_function = true};
    // Past some number, calls share copies that know nothing of their arguments. Otherwise a chain
    // of functions that each call the next twice would double at every link.
    const std::size_t kMostCopies = threshold<std::size_t>(100, 0);
    const bool is_shared = copies_.size() > kMostCopies;
    for (std::size_t i = 0; i < values; ++i)
      scope.locals[function.parameters[i]] =
          is_shared ? std::nullopt : known(call.operands[i], caller);
    for (std::size_t i = 0; i < function.tables.size(); ++i)
      scope.arrays[function.tables[i].value] = caller.array(call.operands[values + i]);
    call.operands.resize(values);
    const std::pair key(call.id, scope.arrays);
    if (is_shared && shared_.contains(key)) {
      call.id = shared_.at(key);
      return;
    }
    function.tables.clear();
    lower(function.body, scope);
    call.id = builder_.program.source.functions.add(std::move(function)).value;
    copies_.emplace(call.id);
    if (is_shared) shared_[key] = call.id;
  }

  void lower(tree::Block& body, Scope& scope) {
    std::set<VariableId> assigned;
    for_each_statement(body, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        assigned.insert(root_of(assign->target));
      if (const auto* loop = std::get_if<tree::Loop>(&stmt.node); loop && loop->counter)
        assigned.insert(loop->counter->variable);
    });
    for (VariableId variable : assigned) scope.locals[variable].reset();
    for_each_statement(body, [&](tree::Stmt& stmt) {
      for_each_expression(stmt, [&](Expr& expr) {
        rewrite(expr, [&](Expr& part) { mark_sparse_factors(part, scope); });
        rewrite(expr, [&](Expr& part) { lower(part, scope); });
      });
      const auto* declare = std::get_if<tree::Declare>(&stmt.node);
      if (declare && !assigned.contains(declare->variable))
        scope.locals[declare->variable] =
            declare->value ? known(*declare->value, scope) : std::nullopt;
    });
  }

  /// Marks which factors of a product are sparse (sparse_zeros.h). This must precede turning
  /// elements into look-ups, which no longer name their arrays.
  void mark_sparse_factors(Expr& product, const Scope& scope) const {
    if (product.op != Op::multiply || product.type.is_integer()) return;
    Expr is_sparse[2];
    for (int side : {0, 1}) {
      const tree::Named named(product.operands[side]);
      is_sparse[side] = boolean(named.is_marked_sparse);
      for (const Expr* element : named.elements)
        is_sparse[side] =
            either(is_sparse[side], is_declared_sparse(builder_, scope.array(*element)));
    }
    product = marked_product(std::move(product.operands[0]), std::move(product.operands[1]),
                             is_sparse[0], is_sparse[1]);
  }

  void lower(Expr& part, const Scope& scope) {
    if (part.op == Op::region_of) {
      part = builder_.read(builder_.program.arrays[scope.array(part)].region.variable);
    } else if (part.op == Op::element && !is_table(part)) {
      std::vector<std::optional<Expr>> subscripts;
      for (const Expr& subscript : part.operands) subscripts.push_back(known(subscript, scope));
      part.id = scope.array(part).value;
      const Table table(builder_, array_of(part), subscripts, space_);
      Expr operand = table.operand(builder_);
      operand.span = part.span;
      part = table.read(builder_, view_of(std::move(operand), scope), part);
    } else if (std::ranges::any_of(part.operands, tree::is_table)) {
      bind(part, scope);
    }
  }

  void pass_tables_on(Expr& expr) {
    rewrite(expr, [&](Expr& part) {
      if (part.op != Op::call || !copies_.contains(tree::FunctionId(part.id))) return;
      for (const auto& table : tables_) part.operands.push_back(builder_.read(table.parameter));
    });
  }

  Builder& builder_;
  const Space& space_;
  std::vector<Passed> tables_;
  std::set<tree::FunctionId> copies_;
  /// By the original function and its arrays.
  std::map<std::pair<std::uint32_t, std::map<std::uint32_t, ArrayId>>, std::uint32_t> shared_;
};

}  // namespace

Table::Table(const Builder& builder, ArrayId array,
             const std::vector<std::optional<Expr>>& subscripts, const Space& space)
    : array_(array), space_(space), followed_(subscripts.size()) {
  const Axes& axes = builder.program.arrays[array].region.axes;
  std::set<int> taken;
  for (std::size_t a = 0; a < subscripts.size(); ++a) {
    const auto affine = subscripts[a] ? affine_in(*subscripts[a], space.indices) : std::nullopt;
    // An offset is evaluated before the sweep, where no guard could protect it.
    if (!affine || affine->dimensions().size() > 1 || needs_guard(builder.program, *subscripts[a]))
      continue;
    const int d = affine->dimensions().empty() ? -1 : affine->dimensions()[0];
    if (d >= 0 && (!affine->factors[d].is(1) || taken.contains(d))) continue;
    const bool is_inside = d >= 0 && affine->offset.is(0) && space.region.axes[d] == axes[a];
    if (!is_inside && !axes[a].unit_stride) continue;
    followed_[a] = {*subscripts[a], d, is_inside};
    taken.insert(d);
  }
}

Expr Table::operand(const Builder& builder) const {
  const Array& source = builder.program.arrays[array_];
  Expr table = element(builder.program, array_, {}, builder.span);
  table.type = Type::table(source.info.element);
  for (int a = 0; const auto& followed : followed_) {
    add_extent(table, followed ? TableExtent::followed : TableExtent::whole);
    table.operands.push_back(followed ? followed->subscript : builder.first_of(source.region, a));
    ++a;
  }
  return table;
}

Expr Table::read(Builder& builder, Expr view, const Expr& element) const {
  const Array& source = builder.program.arrays[array_];
  const auto border = constant_of(source.border);
  bool follows_a_stride = false;
  for (int a = 0; a < source.region.rank(); ++a)
    follows_a_stride |= followed_[a] && !source.region.axes[a].unit_stride;
  if (border && Border(*border) != Border::none && !follows_a_stride)
    return read_with_border(builder, std::move(view), element, Border(*border));
  const auto has_look_up = [](const Expr& part) { return part.type.kind == Type::Kind::table; };
  const bool repeats_subscripts =
      border != int(Border::none) || !std::ranges::all_of(source.region.axes, &Axis::unit_stride);
  if (repeats_subscripts && contains(element, has_look_up))
    return read_in_function(builder, std::move(view), element);
  const std::vector<Expr> folded = fold_into(builder, source, element.operands);
  std::vector<Expr> operands = {std::move(view)};
  for (int a = 0; const auto& followed : followed_) {
    const Expr position =
        checked_position(builder, source.region, a, folded[a],
                         builder.program.quoted_as_written(element), element.span);
    operands.push_back(!followed             ? position
                       : followed->is_inside ? integer(0)
                                             : after(position, integer(0)));
    ++a;
  }
  const Expr inside = builtin(Builtin::look_up, element.type, operands);
  if (constant_of(has_border(source, Border::constant)) == 0) return inside;
  return unless_on_border(builder, element, inside, builder.read(source.border_value));
}

/// Strides and borders name a subscript several times, so nested reads would grow exponentially.
Expr Table::read_in_function(Builder& builder, Expr view, Expr element) const {
  tree::Function function{
      .name = "element", .span = element.span, .pure = true, .result = element.type};
  Expr call{Op::call, element.type, element.span};
  const auto pass = [&](Expr& argument) {
    function.parameters.push_back(builder.new_local("", argument.type));
    call.operands.push_back(std::exchange(argument, builder.read(function.parameters.back())));
  };
  pass(view);
  std::ranges::for_each(element.operands, pass);
  function.body = {{tree::Return{read(builder, std::move(view), element)}, element.span}};
  call.id = builder.program.source.functions.add(std::move(function)).value;
  return call;
}

/// The runtime applies the border along the dimensions that are followed. Along the others it needs
/// no check of each subscript, which would also keep the loop from vectorising.
Expr Table::read_with_border(const Builder& builder, Expr view, const Expr& element,
                             Border border) const {
  static const std::map<Border, Builtin> kFolds = {{Border::clamp, Builtin::clamp_position},
                                                   {Border::wrap, Builtin::wrap_position},
                                                   {Border::reflect, Builtin::reflect_position}};
  const Array& source = builder.program.arrays[array_];
  std::vector<Expr> operands = {std::move(view)};
  if (border == Border::constant) operands.push_back(builder.read(source.border_value));
  for (int a = 0; a < source.region.rank(); ++a) {
    const bool is_inside = followed_[a] && followed_[a]->is_inside;
    const Expr count = is_inside ? integer(1) : builder.count_of(source.region, a);
    const std::vector range_and_index{axis(builder.program, source.region, a), element.operands[a]};
    if (border == Border::constant) {
      const Expr position =
          followed_[a] ? integer(0)
          : source.region.axes[a].unit_stride
              ? apply(Op::subtract, Type::integer(),
                      {element.operands[a], builder.first_of(source.region, a)})
              : builtin(Builtin::position_if_on_stride, Type::integer(), range_and_index);
      operands.insert(operands.end(), {position, count});
      continue;
    }
    const Expr has_any{
        Op::nonzero,
        Type::integer(),
        element.span,
        {count},
        0,
        "this index is outside " + builder.program.quoted_as_written(element) + ", which is empty"};
    operands.push_back(after(
        has_any,
        followed_[a] ? integer(0) : builtin(kFolds.at(border), Type::integer(), range_and_index)));
  }
  return builtin(border == Border::constant ? Builtin::look_up_or : Builtin::look_up, element.type,
                 operands);
}

Expr Table::read_in_sweep(Builder& builder, Expr view, const Expr& element) const {
  const Array& source = builder.program.arrays[array_];
  const int last = source.region.rank() - 1;
  const Expr& along = element.operands[last];
  const bool is_trace = std::all_of(followed_.begin(), followed_.end() - 1,
                                    [](const auto& one) { return one && one->is_inside; });
  if (!is_trace || followed_[last] || constant_of(source.border) != int(Border::constant) ||
      !source.region.axes[last].unit_stride ||
      constant_of(builder.first_of(source.region, last)) != 0 || along.op != Op::convert ||
      !along.operands[0].type.is_float())
    return read(builder, std::move(view), element);
  return builtin(Builtin::look_up_at_float, element.type,
                 {std::move(view), builder.read(source.border_value), along.operands[0],
                  builder.count_of(source.region, last)});
}

Expr lower_tables(Builder& builder, Expr call, const Site& site) {
  if (!site.is_scalar()) return CallOfTables(builder, site.space).lower(std::move(call));
  // Only a tile can hold a table, so one tile makes the call and tells the others.
  const Space once = builder.space_of_one();
  call = CallOfTables(builder, once).lower(std::move(call));
  const ArrayId result = builder.materialise("the result of a call", once, std::move(call));
  return lower_single_element(builder,
                              element(builder.program, result, {integer(0)}, builder.span));
}

}  // namespace tessel::lower
