// What every part of lowering emits IR with.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "compiler/ir/expressions.h"
#include "compiler/ir/program.h"

namespace tessel::lower {

using namespace ir;

/// The indices of a sweep that is being built, and their region. A scalar has none.
struct Space {
  std::vector<VariableId> indices;
  Region region;
};

/// Appends statements to the program, and makes the variables, regions and arrays that they need.
class Builder {
 public:
  explicit Builder(tree::Program source);

  template <class Node>
  void emit(Node node, std::string remark = "") {
    block_->push_back({std::move(node), span, std::move(remark)});
  }
  void append(Block block) { std::ranges::move(block, std::back_inserter(*block_)); }
  /// The statements that `build` emits.
  Block collect(const std::function<void()>& build);
  /// How many statements the innermost of those has so far.
  std::size_t emitted() const { return block_->size(); }

  /// Emits a sweep of one task, putting the sweep's own indices in place of the space's.
  void emit_sweep(const Space& space, Task task, std::optional<Expr> anchor = {},
                  Sharing sharing = Sharing::by_layout, std::vector<int> ordered = {});

  void use_sweep_indices(const Space& space, Expr& expr) const;
  /// For work that one tile does on behalf of all.
  Space space_of_one();

  /// A variable that is not in the frame: an index, or a local of scalar code.
  VariableId new_local(std::string name, Type type);
  VariableId new_variable(std::string name, Type type);
  /// A constant int that is in the frame before the first step.
  VariableId new_given(std::string name) {
    return *constants_.insert(new_variable(std::move(name), Type::integer())).first;
  }
  /// Emits the declaration of a variable that is not yet in the frame.
  void declare(VariableId variable, std::optional<Expr> value, bool constant);
  void assign(VariableId variable, Expr value);
  /// A constant variable that has the value now.
  VariableId hold(Expr value);
  bool is_constant(const Expr& expr) const;
  Expr read(VariableId id) const { return variable(program, id); }

  /// Whether the condition says only that ranges are equal, and they are known to be.
  bool equates_equals(const Expr& condition);
  Region region(Expr value);
  /// How many indices it has, if its bounds are literals.
  std::optional<std::int64_t> known_count(Axis axis) const { return program.known_count(axis); }
  Label new_label() { return Label(label_count_++); }
  /// If this is the name of a region, the expression that it was declared with.
  const Expr* definition_of(const Expr& region) const;
  /// One dimension of a region, with as much of it written as a number as is known.
  Expr first_of(const Region& region, int dimension) const;
  Expr count_of(const Region& region, int dimension) const;
  /// The product of some dimensions of some regions.
  Region product(const std::vector<std::pair<Region, int>>& dimensions);
  /// A region that a call or a return will assign, and about which nothing is known.
  Region unknown_region(int rank, bool unit_strides = false);

  ArrayId new_array(Array array);
  /// Emits the declaration of an array without a border.
  ArrayId temporary(std::string name, Type element, const Region& region);
  /// The element of an array over the space's region at the space's index.
  Expr at_index(ArrayId array, const Space& space) const;
  /// Whether the element's d-th subscript is an index that runs over just that dimension of its
  /// array.
  bool runs_over_axis(const Space& space, const Expr& element, std::size_t d) const;
  /// Emits a new array over the space, and a sweep that stores `value` wherever `mask` holds.
  ArrayId materialise(std::string name, const Space& space, Expr value,
                      std::optional<Expr> mask = {});

  /// Ends the compilation with a diagnostic.
  [[noreturn]] void refuse(Span at, std::string code, std::string message, std::string help) const;

  Program program;
  ProcedureId procedure = kMain;
  Span span;  // Of the statement being lowered.
  /// The program's arrays that may be stored sparsely, and the compiler's own, such as the results
  /// of sums. Statements over any of them are emitted as queries too.
  std::set<ArrayId> may_be_sparse, sparse_temporaries;
  std::set<ArrayId> inputs;              // Read from files,
  std::set<ArrayId> may_come_sparse;     // and those of them whose files may list entries.
  std::set<VariableId> shows_zero_sign;  // See zero_signs.h.
  tree::ReductionId count;               // A plain sum of ints, for the compiler's own tests.
  std::set<ArrayId> changing;            // By the innermost loop.
  int loop_depth = 0;                    // A recursive function counts as a loop.
  /// The steps of reductions that are written out as calls. Equal uses then share their work.
  struct StepFunctions {
    tree::FunctionId identity, accumulate, finalize;
  };
  std::map<tree::ReductionId, StepFunctions> step_functions;

 private:
  Axes axes_of(const Expr& region);

  Block* block_ = nullptr;
  std::set<VariableId> constants_;
  std::map<VariableId, Expr> definitions_;
  std::vector<std::pair<Expr, Axes>> region_values_;
  std::map<std::uint32_t, std::int64_t> firsts_;  // By the number of an axis.
  std::uint32_t axis_count_ = 0, label_count_ = 0;
  bool has_strides_ = false;
};

}  // namespace tessel::lower
