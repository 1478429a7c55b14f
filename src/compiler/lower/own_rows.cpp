#include "compiler/lower/own_rows.h"

#include "compiler/ir/affine.h"
#include "compiler/lower/private_loops.h"
#include "compiler/lower/values.h"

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

/// Sweeps compute in vectors, reduce, and fetch only what they look up. So they go first with such
/// parts, and the store is left with so few instructions that its misses of the cache overlap.
void store_costly_parts(Builder& builder, tree::Parallel& store) {
  const auto is_costly = [&](const Expr& part) {
    const auto is_computed = [&](const Expr& subscript) {
      return !affine_in(subscript, store.domain.indices);
    };
    return part.op == Op::call || part.op == Op::reduce || is_long_call(part) ||
           (part.op == Op::divide && part.type.is_float()) ||
           (part.op == Op::element && part.id != store.array.value &&
            std::ranges::any_of(part.operands, is_computed));
  };
  const auto is_target = [&](const Expr& part) {
    return part.op == Op::element && part.id == store.array.value;
  };
  Site site{lower_space(builder, store.domain)};
  store.domain.region = builder.read(site.space.region.variable);
  const auto store_first = [&](const auto& self, Expr& expr) -> void {
    if (!contains(expr, is_costly)) return;
    if (contains(expr, is_target)) {
      for (Expr& operand : sure_operands(expr)) self(self, operand);
      return;
    }
    const Expr formula = expr;
    const Expr stored =
        builder.at_index(builder.materialise("part of a store", site.space,
                                             lower_value(builder, formula, site), site.guard),
                         site.space);
    expr = stored;
    rewrite(store.value, [&](Expr& part) {
      if (same(part, formula)) part = stored;
    });
  };
  for (Expr& mask : store.domain.mask) store_first(store_first, mask);
  site = masked(builder, site, store.domain);
  for (Expr& subscript : store.subscripts) store_first(store_first, subscript);
  store_first(store_first, store.value);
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
  const bool updates = store.adds_by_key;
  if (store.adds_by_key) {
    std::optional<tree::Parallel> plain = term_by_term(builder.program, store);
    if (!plain) return std::nullopt;
    store = std::move(*plain);
  }
  std::optional<PrivateLoop> loop;
  Block before = builder.collect([&] {
    store_costly_parts(builder, store);
    tree::Block code{{std::move(store), builder.span}};
    if (!tree::any_expr(code, [](const Expr& part) { return part.op == Op::reduce; }))
      loop = as_private_store(builder, std::move(code), updates);
  });
  if (loop) builder.append(std::move(before));
  return loop;
}

}  // namespace tessel::lower
