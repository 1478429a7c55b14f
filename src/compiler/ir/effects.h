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
  bool truncates = false;  // Converts a float to an integer; see kernel::SpeculativeStores.
  bool calls_extern = false;
  bool has_open_loop = false;  // In a function: one whose trips are not counted beforehand.
  bool reads_files = false;
  bool visible = false;  // Prints, writes a file or ends the program.
  bool barrier = false;  // Control may leave, or the job may be saved, so nothing moves past it.

  /// Whether it may run only where the program asks: elsewhere it might fail, crash or never end.
  bool needs_guard() const { return can_fail || calls_extern || has_open_loop; }
  void merge(const Effects& other);
  /// Drops a variable that no other code can see.
  void forget(VariableId local);
};

/// Whether `later` must stay after `earlier`. What can fail keeps its place among what is visible.
bool conflict(const Effects& earlier, const Effects& later);

/// Works out effects, remembering those of functions.
class EffectAnalysis {
 public:
  explicit EffectAnalysis(const Program& program) : program_(program) {}

  Effects of(const Statement& statement);
  Effects of(const Task& task, const Region& region);

  /// The effects of a product's kernels.
  Effects of(const Product& product, bool with_fusion);
  /// The effects of scalar code. Variables declared inside its branches and loops are left out.
  Effects of(const Expr& expr);
  Effects of(const tree::Stmt& stmt);

  /// `variables.read` holds main's variables that it needs, through calls too.
  const Effects& of(tree::FunctionId function);
  const Effects& of(tree::ReductionId reduction);

 private:
  void add(Effects& effects, const Expr& expr);
  void add_body(Effects& effects, const tree::Block& body);
  void add_use(Effects& effects, ReductionId reduction);
  void add_read(Effects& effects, ArrayId array);
  void add_product(Effects& effects, ProductId product);
  void add_traversal(Effects& effects, const Traversal& traversal);
  void add_call(Effects& effects, const Call& call);

  const Program& program_;
  std::map<tree::FunctionId, Effects> functions_;
  std::map<tree::ReductionId, Effects> reductions_;
};

/// The regions whose layouts a statement needs, given the arrays that it touches.
std::vector<Region> regions_laid_out(const Program& program, const Statement& statement,
                                     const Touched<ArrayId>& arrays);

/// The variables that only their declarations write, in the program's order, with their values.
std::vector<std::pair<VariableId, Expr>> definitions(const Program& program);

/// Whether a pure function can come to call itself. If so it can fail, by going too deep.
bool is_recursive(const tree::Program& source, tree::FunctionId function);

/// Whether reading the element can never be an error.
bool always_readable(const Program& program, const Expr& element, const Region& region);

}  // namespace tessel::ir
