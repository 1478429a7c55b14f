#include "front/check/tunables.h"

#include "front/check/facts.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

/// Which tunable each constant and argument is computed from.
class Derivations {
 public:
  explicit Derivations(const Context& context) {
    const tree::Program& program = context.program;
    for (const tree::Parameter& parameter : program.parameters)
      if (parameter.is_tunable) sources_[parameter.variable] = parameter.variable;
    for (std::size_t known = 0; known < sources_.size();) {
      known = sources_.size();
      tree::for_each_node<tree::Declare>(program, [&](const tree::Declare& declare, Span) {
        if (declare.value && context.variables[declare.variable].origin != Origin::variable)
          derive(declare.variable, *declare.value);
      });
      tree::for_each_node<tree::Call>(program, [&](const tree::Call& call, Span) {
        for (std::size_t i = 0; i < call.values.size(); ++i)
          derive(program.functions[call.function].parameters[i], call.values[i]);
      });
    }
  }

  /// What is found in an array, such as a count of elements above a threshold, is data.
  std::optional<VariableId> source_of(const Expr& expr) const {
    if (expr.op == Op::variable && sources_.contains(VariableId(expr.id)))
      return sources_.at(VariableId(expr.id));
    if (expr.op == Op::element) return std::nullopt;
    for (const Expr& operand : expr.operands)
      if (const auto source = source_of(operand)) return source;
    return std::nullopt;
  }

 private:
  void derive(VariableId variable, const Expr& value) {
    if (const auto source = source_of(value)) sources_.emplace(variable, *source);
  }

  std::map<VariableId, VariableId> sources_;
};

}  // namespace

void refuse_tunable_sizes(Context& context) {
  const tree::Program& program = context.program;
  const Derivations derivations(context);
  std::set<VariableId> reported;
  const auto check = [&](const auto& declared, const Expr& region) {
    const auto source = derivations.source_of(region);
    if (!source || declared.name.empty() || !reported.insert(*source).second) return;
    const tree::Variable& tunable = program.variables[*source];
    report(
        context,
        Mistake("tunable-size", declared.span, "the size of `{}` depends on `{}`, which may change",
                declared.name, tunable.name)
            .see(tunable.span, "it is tunable")
            .help("size it by a `param` that is large enough for every value"),
        declared.span);
  };
  for (const tree::Stmt& statement : program.main)
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node);
        declare && declare->value && declare->value->type.kind == Type::Kind::region)
      check(program.variables[declare->variable], *declare->value);
  tree::for_each_node<tree::DeclareArray>(program, [&](const tree::DeclareArray& declare, Span) {
    check(program.arrays[declare.array], declare.region);
  });
}

}  // namespace tessel::check
