// Guesses for checkpoints. A solver computes `r = b - A x` once, and then updates r and x so that
// this stays true but for rounding. A checkpoint that holds x therefore needs only the last few
// bits of r. So such a statement is lowered a second time, as a procedure that a save may run.
//
// Nothing need be proved about the loop: a bad guess spares no bytes, and is dropped at run time.

#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

/// The compiler's own array that the statement declares or stores, if it is one of those.
std::optional<tree::ArrayId> temporary_made_by(const tree::Program& source,
                                               const tree::Stmt& stmt) {
  std::optional<tree::ArrayId> array;
  if (const auto* call = std::get_if<tree::Call>(&stmt.node)) array = call->result_array;
  if (const auto* store = std::get_if<tree::Parallel>(&stmt.node)) array = store->array;
  if (const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node)) array = declare->array;
  return array && source.arrays[*array].name.empty() ? array : std::nullopt;
}

/// The statements that compute the temporary arrays for the last one.
tree::Block preparations(const tree::Program& source, std::span<const tree::Stmt> statements) {
  const tree::ArrayId target = std::get<tree::Parallel>(statements.back().node).array;
  tree::Block found;
  for (auto stmt = statements.rbegin() + 1; stmt != statements.rend(); ++stmt) {
    const auto* declare = std::get_if<tree::DeclareArray>(&stmt->node);
    if (declare && declare->array == target) continue;
    if (!temporary_made_by(source, *stmt)) break;
    found.insert(found.begin(), *stmt);
  }
  return found;
}

/// A function might have an effect, or never return for values that the program would not give it.
bool calls_nothing(const Expr& expr) {
  return !contains(expr, [](const Expr& e) { return e.op == Op::call || e.op == Op::extern_call; });
}

/// Stencils and products only: no reduction's result, and so no region, can depend on array values.
bool is_plain(const Statement& statement) {
  bool plain = true;
  if (const auto* scalar = statement.as<Scalar>()) {
    for_each_statement(scalar->code, [&](const tree::Stmt& stmt) {
      for_each_expression(stmt, [&](const Expr& expr) { plain &= calls_nothing(expr); });
    });
  } else if (const auto* sweep = statement.as<Sweep>()) {
    for (const Task& task : sweep->tasks) {
      plain &= std::holds_alternative<Store>(task.work) || std::holds_alternative<Feed>(task.work);
      for (const Expr* value : values_of(task)) plain &= calls_nothing(*value);
    }
  } else {
    plain = statement.as<Declare>() || statement.as<Multiply>() || statement.as<Swap>() ||
            statement.as<If>();
  }
  return plain;
}

/// Whether it can be run at any time without changing what the program computes. Reading only
/// constant scalars, it meets only the regions that the statement itself met, and settles no
/// layout.
bool is_harmless(const Builder& builder, const Procedure& procedure) {
  bool plain = true;
  walk(procedure.body, [&](const Statement& statement) { plain &= is_plain(statement); });
  Effects effects;
  for (const Statement& statement : procedure.body)
    effects.merge(EffectAnalysis(builder.program).of(statement));
  for (ArrayId own : procedure.arrays) effects.arrays.written.erase(own);
  for (VariableId own : procedure.variables) {
    effects.variables.read.erase(own);
    effects.variables.written.erase(own);
  }
  return plain && effects.arrays.written.empty() && effects.variables.written.empty() &&
         std::ranges::all_of(effects.variables.read,
                             [&](VariableId id) { return builder.is_constant(builder.read(id)); });
}

}  // namespace

/// Whether the statement gives an array of doubles a difference, and a later loop changes it.
bool StatementLowering::starts_a_residual(const tree::Block& block, std::size_t at) const {
  const auto* store = std::get_if<tree::Parallel>(&block[at].node);
  if (!store || store->value.op != Op::subtract || builder_.procedure != kMain) return false;
  const Type& element = source_.arrays[store->array].element;
  if (element != Type::real() && element.kind != Type::Kind::c128) return false;
  bool changes = false;
  for (const tree::Stmt& later : std::span(block).subspan(at + 1))
    for_each_statement(later, [&](const tree::Stmt& stmt) {
      changes |= std::holds_alternative<tree::Loop>(stmt.node) &&
                 facts_.arrays_stored_by(stmt).contains(store->array);
    });
  return changes;
}

void StatementLowering::lower_guess(std::span<const tree::Stmt> statements) {
  const tree::Stmt& last = statements.back();
  const tree::ArrayId source = std::get<tree::Parallel>(last.node).array;
  const ArrayId residual = array(source);
  const Array declared = builder_.program.arrays[residual];
  const ProcedureId id = builder_.program.procedures.add({.name = "guess", .is_guess = true});
  const auto names = current_->arrays;
  builder_.procedure = id;
  ++builder_.loop_depth;
  ArrayId guess;
  Block body = builder_.collect([&] {
    const tree::Block before = preparations(source_, statements);
    for (const tree::Stmt& stmt : before) current_->arrays.erase(*temporary_made_by(source_, stmt));
    for (const tree::Stmt& stmt : before) lower(stmt);
    current_->arrays[source] = guess = builder_.temporary("the guess of " + declared.info.name,
                                                          declared.info.element, declared.region);
    lower(last);
  });
  --builder_.loop_depth;
  builder_.procedure = kMain;
  current_->arrays = names;

  Procedure& procedure = builder_.program.procedures[id];
  procedure.body = std::move(body);
  if (!is_harmless(builder_, procedure)) return procedure.body.clear();
  procedure.body.push_back({Return{guess}, last.span});
  guesses_.push_back({residual, id});
}

}  // namespace tessel::lower
