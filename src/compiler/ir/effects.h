// What code reads and writes, which decides what may move past what.
#pragma once

#include <map>
#include <set>

#include "compiler/ir/program.h"

namespace tessel::ir {

template <class Thing>
struct Touched {
  std::set<Thing> read, written;

  bool has(Thing thing) const { return read.contains(thing) || written.contains(thing); }
};

struct Effects {
  Touched<VariableId> variables;
  Touched<ArrayId> arrays;
  Touched<ReductionId> states;  // Of reductions under way.
  Touched<ProductId> vectors;   // Fed to products.
  Touched<Axes> layouts;        // Written by what settles them.
  bool settles = false;         // May settle a layout, which depends on those settled before.
  bool can_fail = false;
  bool has_shortcut = false;  // For kernel::SpeculativeStores to take.
  bool calls_extern = false;
  bool has_open_loop = false;  // One whose trips are not counted beforehand.
  bool may_not_end = false;    // Recurses, or has a loop whose trips are not evidently few.
  /// Has a subscript without a check, which is valid only for the values that its variables have
  /// where the program wrote it. Those of a function or a reduction are its own affair.
  bool trusts_subscripts = false;
  bool trusts_sizes = false;  // Takes whatever time or memory they ask for.
  bool asserts = false;       // May end the program by an `assert`, its own or the checker's.
  bool reads_files = false;
  bool visible = false;  // Prints, writes a file or ends the program.
  bool barrier = false;  // Control may leave, or the job may be saved, so nothing moves past it.

  /// Whether it could do worse than fail, on values that it was never meant to see. So it must not
  /// run before an earlier check, nor after one that has failed.
  bool may_do_harm() const { return calls_extern || may_not_end; }
  /// Whether it may run only where the program asks: not outside its `if`, its mask or its loop,
  /// and not at other indices. All that moves or speculates code asks this.
  bool needs_guard() const { return can_fail || may_do_harm() || trusts_subscripts; }
  void merge(const Effects& other);
  /// Drops a variable that no other code can see.
  void forget(VariableId local);
};

/// Whether `later` must stay after `earlier`. What can fail keeps its place among what is visible,
/// and nothing overtakes a check that may be there to protect it.
bool conflict(const Effects& earlier, const Effects& later);

/// Works out effects, remembering those of functions and calls.
class EffectAnalysis {
 public:
  explicit EffectAnalysis(const Program& program) : program_(program) {}

  /// Takes it on trust, from now on, that the steps of the library's reductions end and keep their
  /// subscripts inside, whatever the elements. That is so, but a heap's loops do not show it. For
  /// what orders statements, and not for what writes their kernels.
  void trust_library_reductions();

  Effects of(const Statement& statement);
  Effects of(const Task& task, const Region& region);

  /// The effects of a product's kernels.
  Effects of(const Product& product, bool with_fusion);
  /// The effects of scalar code. Variables declared inside its branches and loops are left out.
  Effects of(const Expr& expr);
  /// Those of its outermost operation alone, without its operands.
  Effects of_operation(const Expr& expr);
  Effects of(const tree::Stmt& stmt);
  Effects of(const tree::Block& code);

  /// `variables.read` holds main's variables that it needs, through calls too.
  const Effects& of(tree::FunctionId function);
  const Effects& of(tree::ReductionId reduction);

 private:
  void add(Effects& effects, const Expr& expr);
  void add_control(Effects& effects, const tree::Stmt& stmt) const;
  void add_use(Effects& effects, ReductionId reduction);
  void add_read(Effects& effects, ArrayId array);
  void add_product(Effects& effects, ProductId product);
  void add_traversal(Effects& effects, const Traversal& traversal);
  void add_call(Effects& effects, const Call& call);
  /// Those of main's that another procedure names.
  const std::set<ArrayId>& shared_arrays();

  const Program& program_;
  std::map<tree::FunctionId, Effects> functions_;
  std::map<tree::ReductionId, Effects> reductions_;
  std::optional<std::set<ArrayId>> shared_arrays_;
};

/// The regions whose layouts a statement needs, given the arrays that it touches.
std::vector<Region> regions_laid_out(const Program& program, const Statement& statement,
                                     const Touched<ArrayId>& arrays);

/// The variables that only their declarations write, in the program's order, with their values.
std::vector<std::pair<VariableId, Expr>> definitions(const Program& program);

/// Whether all workers must first learn of any trap, since the statement could do harm after one.
bool settles_traps(const Program& program, EffectAnalysis& effects, const Statement& statement);

/// Asks Effects::needs_guard of one expression.
bool needs_guard(const Program& program, const Expr& expr);

/// Whether the range low..high might have 2^63 indices or more, which is an error.
bool may_be_too_long(const Program& program, const Expr& range);

/// Whether all that keeps its trips few is that each subscripts a small array with a counter, as a
/// sort by insertion does. Such a loop must stop when a check fails.
bool runs_into_a_check(const Program& program, const tree::Loop& loop);

/// Whether a pure function can come to call itself. If so it can fail, by going too deep.
bool is_recursive(const tree::Program& source, tree::FunctionId function);

/// Whether reading the element can never be an error.
bool always_readable(const Program& program, const Expr& element, const Region& region);

}  // namespace tessel::ir
