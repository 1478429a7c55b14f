// Whether an input without an annotation is sparse is known only once it has been read, or made by
// its formula. A test in every statement that reads it would keep those statements from fusing, so
// the rest of the program is emitted twice: with queries, and for dense inputs, without.

#include <algorithm>

#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {

void StatementLowering::assume_dense(const std::set<tree::ArrayId>& inputs) {
  may_be_sparse_ = facts_.arrays_that_may_be_sparse(inputs);
  builder_.may_be_sparse = arrays_from(may_be_sparse_);
}

void StatementLowering::lower_main() {
  const tree::Block& all = source_.main;
  std::set<tree::ArrayId> inputs;
  auto end_of_reads = all.begin();
  for (auto stmt = all.begin(); stmt != all.end(); ++stmt) {
    if (const auto array = facts_.array_decided_by(*stmt)) {
      inputs.insert(*array);
      end_of_reads = stmt + 1;
    }
  }
  const tree::Block rest(end_of_reads, all.end());
  assume_dense({});
  lower(tree::Block(all.begin(), end_of_reads));

  const Activation before = main_;
  const auto linkages = linkages_;
  Block with_queries = builder_.collect([&] { lower(rest); });
  std::vector<ArrayId> queried;
  for (tree::ArrayId input : inputs)
    if (builder_.program.arrays[array(input)].info.is_queried) queried.push_back(array(input));
  if (queried.empty()) return builder_.append(std::move(with_queries));

  main_ = before;
  linkages_ = linkages;
  const VariableId any = builder_.hold(lower_value(builder_, any_is_sparse(builder_, queried)));
  std::erase_if(inputs, [&](tree::ArrayId id) { return !std::ranges::count(queried, array(id)); });
  assume_dense(inputs);
  builder_.emit(If{any, std::move(with_queries), builder_.collect([&] { lower(rest); }),
                   If::Asks::if_inputs_are_sparse});
}

}  // namespace tessel::lower
