#include "compiler/lower/own_rows.h"

#include "compiler/ir/affine.h"
#include "compiler/lower/private_loops.h"

namespace tessel::lower {
namespace {

/// Of a store that `adds_by_key`, which the checker writes as its element plus a sum by key.
const tree::Reduce* updates_of(const tree::Parallel& store) {
  const Expr* total = &store.value;
  while (total->op == Op::convert || total->op == Op::add || total->op == Op::subtract)
    total = &total->operands.back();
  return total->op == Op::reduce && total->reduce[0].form == tree::Reduce::Form::keyed
             ? &total->reduce.front()
             : nullptr;
}

/// Floats would round otherwise, since the manual has the terms added up first.
std::optional<tree::Parallel> term_by_term(const Program& program, const tree::Parallel& store) {
  const tree::Reduce* updates = updates_of(store);
  const ArrayId array(store.array.value);
  const Type& type = program.arrays[array].info.element;
  if (!updates || !type.is_integer() || !updates->inputs[0].type.is_integer()) return std::nullopt;
  const auto reads_target = [&](const Expr& part) {
    return part.op == Op::element && array_of(part) == array;
  };
  const Expr& update = store.value.op == Op::convert ? store.value.operands[0] : store.value;
  if (contains(update.operands.back(), reads_target)) return std::nullopt;
  Expr term = updates->inputs[0];
  if (term.type != type) term = apply(Op::convert, type, {term});
  const Expr old = element(program, array, updates->keys, update.operands[0].span);
  return tree::Parallel{updates->domain, store.array, updates->keys,
                        apply(update.op, type, {old, std::move(term)})};
}

}  // namespace

std::vector<int> dimensions_within_own_rows(const tree::Parallel& store) {
  const tree::Reduce* updates = store.adds_by_key ? updates_of(store) : nullptr;
  const std::vector<VariableId>& indices = (updates ? updates->domain : store.domain).indices;
  const std::vector<Expr>& subscripts = updates ? updates->keys : store.subscripts;
  std::vector<int> dimensions;
  std::set<std::uint32_t> own;
  bool is_computed = false;
  for (int a = 0; a < std::ssize(subscripts); ++a) {
    const Expr& subscript = subscripts[a];
    if (subscript.op == Op::variable && uses(subscript, indices) && own.insert(subscript.id).second)
      continue;
    dimensions.push_back(a);
    is_computed |= uses(subscript, indices) && !affine_in(subscript, indices);
  }
  return is_computed && !own.empty() ? dimensions : std::vector<int>();
}

std::optional<PrivateLoop> as_store_to_own_rows(Builder& builder, tree::Parallel store) {
  const ArrayId array(store.array.value);
  if (builder.may_be_sparse.contains(array) || dimensions_within_own_rows(store).empty())
    return std::nullopt;
  const bool may_read_target = store.adds_by_key;
  if (store.adds_by_key) {
    std::optional<tree::Parallel> plain = term_by_term(builder.program, store);
    if (!plain) return std::nullopt;
    store = std::move(*plain);
  }
  tree::Block code{{std::move(store), builder.span}};
  if (tree::any_expr(code, [](const Expr& part) { return part.op == Op::reduce; }))
    return std::nullopt;
  return as_private_store(builder, std::move(code), may_read_target);
}

}  // namespace tessel::lower
