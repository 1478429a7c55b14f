// Whether an input without an annotation is sparse is known only once it has been read. A test in
// every statement that reads it would keep those statements from fusing, so the rest of the program
// is emitted twice: with queries, and for dense inputs, without.

#include <algorithm>

#include "lower/statements.h"

namespace tessel::lower {

void StatementLowering::lower_main() {
  auto matrix_read_by = [&](const tree::Stmt& stmt) -> std::optional<tree::ArrayId> {
    const auto* read = std::get_if<tree::Read>(&stmt.node);
    if (!read) return std::nullopt;
    const tree::Array& array = source_.arrays[read->array];
    const bool is_matrix = array.factors.size() > 1 || array.rank == 2;
    return is_matrix && array.storage == Storage::automatic ? std::optional(read->array)
                                                            : std::nullopt;
  };
  const tree::Block& all = source_.main;
  const auto end_of_reads = std::find_if(all.rbegin(), all.rend(), matrix_read_by).base();
  const tree::Block rest(end_of_reads, all.end());
  std::set<ArrayId> matrices;
  for (const tree::Stmt& stmt : std::span(all.begin(), end_of_reads)) {
    lower(stmt);
    if (const auto matrix = matrix_read_by(stmt)) matrices.insert(array(*matrix));
  }

  const Activation before = main_;
  const auto linkages = linkages_;
  for (ArrayId matrix : matrices) builder_.note_sparse(matrix);
  Block with_queries = builder_.collect([&] { lower(rest); });
  for (ArrayId matrix : matrices) builder_.forget_sparse(matrix);
  std::erase_if(matrices, [&](ArrayId id) { return !builder_.program.arrays[id].info.is_queried; });
  if (matrices.empty()) return builder_.append(std::move(with_queries));

  main_ = before, linkages_ = linkages;
  Expr any = boolean(false);
  for (ArrayId matrix : matrices) {
    const Region region = builder_.program.arrays[matrix].region;
    const Space whole{
        {builder_.program.indices.begin(), builder_.program.indices.begin() + region.rank()},
        region};
    const VariableId listable = builder_.new_variable("", Type::boolean());
    builder_.emit(
        TestPattern{region, {Pattern::Kind::nonzero, builder_.at_index(matrix, whole)}, listable});
    any = apply(Op::logical_or, Type::boolean(), {any, builder_.read(listable)});
  }
  builder_.emit(If{builder_.hold(any), std::move(with_queries),
                   builder_.collect([&] { lower(rest); }), If::Asks::if_inputs_are_sparse});
}

}  // namespace tessel::lower
