#include "compiler/loops/nest.h"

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

}  // namespace tessel::loops
