#include "compiler/lower/scalings.h"

#include "base/types/values.h"
#include "compiler/lower/gaps.h"
#include "compiler/lower/queries.h"
#include "compiler/lower/sparse_zeros.h"

namespace tessel::lower {
namespace {

bool is_complex_one(const Expr& number) {
  return number.op == Op::literal && number.type.is_complex() &&
         number.value == (number.type.kind == Type::Kind::c64 ? to_bytes(std::array{1.0f, 0.0f})
                                                              : to_bytes(std::array{1.0, 0.0}));
}

/// Whether it calls a function like `(a, b) => if b == 1 then a else ...`. The checker scales
/// complex numbers so, since multiplying by 1 may change them.
bool spares_at_one(const Builder& builder, const Expr& call) {
  if (call.op != Op::call || call.operands.size() != 2) return false;
  const tree::Function& function = builder.program.source.functions[tree::FunctionId(call.id)];
  const auto* result =
      function.body.empty() ? nullptr : std::get_if<tree::Return>(&function.body[0].node);
  if (!result || function.parameters.size() != 2 || result->value->op != Op::select) return false;
  const Expr &test = result->value->operands[0], &spared = result->value->operands[1];
  return test.op == Op::equal && is_variable(test.operands[0], function.parameters[1]) &&
         is_complex_one(test.operands[1]) && is_variable(spared, function.parameters[0]);
}

/// The product by key, if the value is the target times that or over it. It is 1 for other keys.
template <class AnyExpr>
AnyExpr* product_in(const Builder& builder, AnyExpr& value, const Expr& target) {
  AnyExpr& scaled = value.builtin == Builtin::without_zero_sign ? value.operands[0] : value;
  const bool scales = target.type.is_complex() ? spares_at_one(builder, scaled)
                                               : is_product(scaled) || scaled.op == Op::divide;
  if (!scales || !same(scaled.operands[0], target)) return nullptr;
  AnyExpr& factor = scaled.operands[1];
  AnyExpr& total = factor.op == Op::convert ? factor.operands[0] : factor;
  if (total.op != Op::reduce || total.reduce[0].form != tree::Reduce::Form::keyed ||
      !same(total.reduce[0].at, target.operands))
    return nullptr;
  const tree::Reduction& steps = builder.program.source.reductions[total.reduce[0].reduction];
  const bool is_library = builder.program.source.sources[steps.span.file].library;
  return is_library && steps.name == "product" ? &total : nullptr;
}

/// The last update of each element stands for all of them, so its number serves as their key.
void scale_targets(Builder& builder, const Space& space, const tree::Domain& updates,
                   const Expr& target, Expr value) {
  Expr& total = *product_in(builder, value, target);
  const std::vector<Expr> keys = total.reduce[0].keys;
  const auto at_keys = [&](ArrayId array) {
    return element(builder.program, array, keys, target.span);
  };

  const Region all = builder.program.arrays[array_of(target)].region;
  const ArrayId last = builder.temporary("the last update of each element", Type::integer(), all);
  builder.may_be_sparse.insert(last);
  std::vector<Expr> indices;
  for (const VariableId index : space.indices) indices.push_back(builder.read(index));
  lower_scatter(builder, updates, at_keys(last),
                checked_position(builder, space.region, indices, "its region", target.span),
                Scattering::store_in_zeros);
  const ArrayId numbers = builder.temporary("the keys of a product", Type::integer(), space.region);
  const Expr number = builder.at_index(numbers, space);
  lower_dense_parallel(builder, updates, number, at_keys(last));

  const Space slots{{builder.new_local("", Type::integer())},
                    builder.region(apply(Op::range, Type::region(1),
                                         {integer(0), count_indices(builder, space.region)}))};
  tree::Reduce& product = total.reduce[0];
  product.domain = updates;
  product.keys = {number};
  product.key_region = {builder.read(slots.region.variable)};
  product.at = {builder.read(slots.indices[0])};
  const ArrayId totals = builder.materialise("the factors of each element", slots,
                                             lower_value(builder, total, {slots}));

  total = element(builder.program, totals, {number}, target.span);
  rewrite(value, [&](Expr& part) {
    if (same(part, target)) part = at_keys(array_of(target));
  });
  lower_scatter(builder, updates, at_keys(array_of(target)), value, Scattering::store);
}

}  // namespace

bool lower_scaling_by_key(Builder& builder, const tree::Domain& domain, const Expr& target,
                          const Expr& value) {
  const ArrayId array = array_of(target);
  const Expr* total = product_in(builder, value, target);
  if (!total || !builder.may_be_sparse.contains(array) || !domain.mask.empty() ||
      !target.type.is_number() ||
      !std::ranges::equal(target.operands, domain.indices, is_variable) ||
      lower_space(builder, domain).region.axes != builder.program.arrays[array].region.axes)
    return false;
  tree::Domain updates = total->reduce[0].domain;
  const Space space = lower_space(builder, updates);
  updates.region = builder.read(space.region.variable);
  const Expr has_room =
      emit_room_test(builder, array, times_size(builder, integer(1), space.region));
  builder.emit(If{builder.hold(has_room),
                  builder.collect([&] { scale_targets(builder, space, updates, target, value); }),
                  builder.collect([&] { lower_parallel(builder, domain, target, value); }),
                  If::Asks::if_updates_are_few});
  return true;
}

}  // namespace tessel::lower
