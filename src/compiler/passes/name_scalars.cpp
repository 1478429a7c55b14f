// Lists in each Iteration the program's scalars that have been declared around it.
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

void name_in(const Program& program, Block& block, std::vector<VariableId> declared) {
  for (Statement& statement : block) {
    if (auto* iteration = statement.as<Iteration>()) iteration->scalars = declared;
    for (Block* inner : blocks_of(statement)) name_in(program, *inner, declared);
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    if (!declare) continue;
    const tree::Variable& variable = program.source.variables[declare->variable];
    const Type::Kind kind = variable.type.kind;
    if (!variable.name.empty() && kind != Type::Kind::region && kind != Type::Kind::string)
      declared.push_back(declare->variable);
  }
}

}  // namespace

void name_scalars(Program& program) {
  for (Procedure& procedure : program.procedures) name_in(program, procedure.body, {});
}

}  // namespace tessel::passes
