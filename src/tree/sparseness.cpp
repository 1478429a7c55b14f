#include "tree/sparseness.h"

namespace tessel::tree {
namespace {

void collect(const Expr& value, Op wanted, std::vector<const Expr*>& found) {
  if (value.op == wanted) found.push_back(&value);
  if (value.op == Op::element) return;
  for (const Expr& operand : value.operands) collect(operand, wanted, found);
}

std::vector<const Expr*> find(Op wanted, const Expr& value, const Domain& domain) {
  std::vector<const Expr*> found;
  collect(value, wanted, found);
  for (const Expr& mask : domain.mask) collect(mask, wanted, found);
  return found;
}

}  // namespace

std::vector<const Expr*> elements_named(const Expr& value) { return find(Op::element, value, {}); }

std::vector<std::pair<ArrayId, ArrayId>> parents_of(const Program& program,
                                                    const Parallel& statement) {
  const int rank = program.arrays[statement.array].rank;
  auto is_wider = [&](const Expr* element) { return std::ssize(element->operands) > rank; };
  std::vector<std::pair<ArrayId, ArrayId>> parents;
  // A matrix's diagonal or row is an ordinary vector.
  for (const Expr* element : find(Op::element, statement.value, statement.domain))
    if (rank > 1 || !is_wider(element)) parents.emplace_back(element->id, element->id);
  if (rank == 1) return parents;

  for (const Expr* use : find(Op::reduce, statement.value, statement.domain)) {
    const Reduce& reduce = use->reduce[0];
    if (reduce.inputs.empty()) continue;
    auto elements = find(Op::element, reduce.inputs[0], reduce.domain);
    std::erase_if(elements, is_wider);
    for (std::size_t i = 0; i < elements.size(); ++i)
      for (std::size_t j = 0; j < i; ++j) parents.emplace_back(elements[j]->id, elements[i]->id);
  }
  return parents;
}

}  // namespace tessel::tree
