#include "compiler/loops/nest.h"

#include <algorithm>

#include "compiler/ir/expressions.h"

#include "base/overloaded.h"

namespace tessel::loops {

std::vector<Expr*> values_of(Instruction& instruction) {
  std::vector<Expr*> values;
  match(
      instruction.work, [](Load&) {}, [](ReadColumn&) {},
      [&](Accumulate& accumulate) {
        for (Expr& input : accumulate.inputs) values.push_back(&input);
      },
      [&](auto& other) { values.push_back(&other.value); });
  return values;
}

std::vector<const Expr*> values_of(const Instruction& instruction) {
  const auto values = values_of(const_cast<Instruction&>(instruction));
  return {values.begin(), values.end()};
}

void for_each_instruction(const Nest& nest, const std::function<void(const Instruction&)>& visit) {
  for (const Code* code : {&nest.per_call, &nest.per_row, &nest.per_index})
    for (const Instruction& instruction : *code) visit(instruction);
}

bool is_repeatable(const Nest& nest) {
  std::set<ir::ArrayId> loaded, stored;
  for_each_instruction(nest, [&](const Instruction& instruction) {
    if (const auto* load = instruction.as<Load>()) loaded.insert(ir::array_of(load->element));
    if (const auto* store = instruction.as<Store>()) stored.insert(ir::array_of(store->element));
  });
  return std::ranges::none_of(stored, [&](ir::ArrayId array) { return loaded.contains(array); });
}

}  // namespace tessel::loops
