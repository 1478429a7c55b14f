#include "front/interpret/metered.h"

namespace tessel::interpret {

Metered::Metered(const tree::Program& program, const Settings& settings, Externs externs)
    : Interpreter(
          program, settings, [](std::string_view) {}, externs) {}

Bytes Metered::mains_value(tree::VariableId id) const {
  const auto found = frames_.front().variables.find(id);
  return found == frames_.front().variables.end() ? Bytes() : found->second;
}

void Metered::spend(std::int64_t work) {
  left_ -= work;
  if (left_ < 0) throw Unknown();
}

Interpreter::Flow Metered::execute(const tree::Stmt& stmt) {
  const auto* declare = std::get_if<tree::Declare>(&stmt.node);
  spend_on_bytes(declare ? size_of(program_.variables[declare->variable].type) : 0);
  return Interpreter::execute(stmt);
}

Bytes Metered::evaluate(const tree::Expr& expr) {
  if (expr.op == tree::Op::extern_call && externs_.empty()) throw Unknown();
  Bytes value = Interpreter::evaluate(expr);
  spend_on_bytes(value.size());
  return value;
}

void Metered::break_proof(Span span) { fail(span, "this subscript is out of range"); }

const tree::Expr& whole_of(const tree::Expr& expr) {
  const bool is_part = expr.op == tree::Op::field || expr.op == tree::Op::small_element;
  return is_part ? whole_of(expr.operands[0]) : expr;
}

}  // namespace tessel::interpret
