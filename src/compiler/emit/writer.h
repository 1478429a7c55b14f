// What all parts of code generation write to. Defined in writer.cpp and scalar_code.cpp.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "compiler/emit/generate.h"
#include "compiler/emit/types.h"
#include "compiler/ir/effects.h"

namespace tessel::emit {

using namespace ir;

/// Which of the kernel types of base/kernel/abi.h and spmv.h a function is.
enum class KernelKind { scalar, block, traversal, product };
/// Its C++ parameters: `context`, and unless it is scalar, `block`.
std::string parameters_of(KernelKind kind);

/// Writes scalar code as C++, and holds what the writers of kernels share: the frame, the prelude
/// and the plan.
///
/// In generated code the variable numbered N is always `vN`, be it a local, a parameter or a name
/// for a slot of the frame. `context` is the kernel::Context and `k` makes checks.
class Writer {
 public:
  /// How a sweep's kernel spells an element.
  using ElementName = std::function<std::string(const Expr&)>;
  /// The code of a statement, unless it is plain scalar code.
  using OwnStatement = std::function<std::optional<std::string>(const tree::Stmt&)>;

  explicit Writer(const Program& program);

  std::string type(const Type& type) { return types_.name(type); }
  const Type& type_of(VariableId variable) const { return program.source.variables[variable].type; }
  static std::string name(VariableId variable);

  std::string expression(const Expr& expr, const ElementName& element = {});
  std::string statement(const tree::Stmt& stmt);
  /// `target = value`. A few scalars are copied one by one, since GCC does not
  /// vectorise a loop that copies a struct.
  std::string copy(const std::string& target, const std::string& value, const Type& type);
  /// `result` is what the enclosing C++ function returns, should it have to give up.
  std::string block(const tree::Block& block, const std::string& result);
  /// The same for a step. Where a condition `is_erratic`, and what it guards is cheap and harmless,
  /// both ways are computed and blended without a branch.
  std::string block_with_blends(const tree::Block& step,
                                const std::function<bool(const Expr&)>& is_erratic);
  /// The same for a step that ir::only_counts. It adds to the C++ variable `counts`.
  std::string block_with_counts(const tree::Block& step, VariableId state);
  /// The same for the code of a PrivateLoop.
  std::string block_with_arrays(const PrivateLoop& loop, ElementName element, OwnStatement own);

  plan::Slot slot(VariableId variable) const { return slots_.at(variable); }
  std::pair<plan::Slot, plan::Slot> slots_of(ProcedureId id) const { return frames_.at(id); }
  /// Declares a C++ name for a value in the frame. Small ones are copied, so that the compiler
  /// knows that no store changes them.
  std::string load(VariableId name, VariableId from);
  std::string load(const std::set<VariableId>& variables);
  std::string refer(const std::set<VariableId>& variables);

  /// Each of these begins with a comma.
  std::string parameters(const std::vector<VariableId>& variables);
  static std::string arguments(const std::vector<VariableId>& variables);

  void define(std::string name, std::string code) {
    definitions_.push_back({std::move(name), std::move(code)});
  }
  /// Adds `tessel_kernel_N`, after the helpers that it needs.
  plan::KernelId add_kernel(KernelKind kind, const std::string& body,
                            const std::string& helpers = "");
  plan::KernelId next_kernel() const { return plan::KernelId(plan.kernel_count); }
  void add_piece(std::string symbol, std::string code) {
    pieces_.push_back({std::move(symbol), std::move(code)});
  }
  /// Says that the last kernel runs this nest.
  void note_loop(const loops::Nest& nest) {
    if (!is_searching)
      loops_.push_back({pieces_.size() - 1, nest.span, loops::find_obstacle(program, nest)});
  }
  int add_check(plan::Check check);
  Generated finish() &&;

  const Program& program;
  EffectAnalysis effects;
  plan::Plan plan;
  bool is_searching = false;  // Whether the kernel in hand is one of a plan::Search.

  /// If a parameter is `in_place`, calls the version that leaves its result there.
  std::string call(tree::FunctionId function, const std::string& arguments,
                   std::optional<std::size_t> in_place = {});

 private:
  std::string list(const std::vector<Expr>& exprs, const ElementName& element);
  std::string lazy(const Expr& expr, const ElementName& element);
  bool can_blend(const Expr& value);
  std::string selection(const Expr& select, const ElementName& element);
  std::string branch(const tree::If& branch);
  bool is_inlined(tree::FunctionId function);
  std::size_t nodes_inlined_into(tree::FunctionId function);
  std::string assignment(const tree::Assign& assign);
  std::string call_if_wanted(const Expr& expr);
  std::string extern_caller(const Expr& call);
  std::string skip_idle_trips(const tree::Loop& loop);
  std::string loop(const tree::Loop& loop);
  std::string failure(const tree::Fail& fail, Span span);

  TypeNames types_;
  std::map<VariableId, plan::Slot> slots_;
  std::map<ProcedureId, std::pair<plan::Slot, plan::Slot>> frames_;
  std::set<std::string> written_;  // The names of functions.
  std::map<tree::FunctionId, std::size_t> nodes_inlined_;
  std::set<std::uint32_t> externs_written_;
  std::string give_up_ = "return;";
  std::vector<KernelSource::Named> definitions_, pieces_;
  std::vector<KernelSource::Loop> loops_;
  std::function<bool(const Expr&)> is_erratic_;
  std::optional<VariableId> counted_;
  ElementName element_;
  OwnStatement own_statement_;
  bool is_serial_ = false;  // Whether the code in hand has no chance of vectorising.
  int loop_depth_ = 0;
  bool calls_library_ = false;
};

}  // namespace tessel::emit
