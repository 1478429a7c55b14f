#pragma once

#include <map>

#include "compiler/ir/effects.h"
#include "compiler/lower/components.h"
#include "compiler/lower/meshes.h"
#include "compiler/lower/program_facts.h"
#include "compiler/lower/storage.h"
#include "compiler/lower/values.h"
#include "compiler/lower/zero_signs.h"

namespace tessel::lower {

/// Lowers statements, giving each inlined call its own copy of the function's names.
class StatementLowering {
 public:
  StatementLowering(const tree::Program& source, const FileFormats& formats,
                    const SizeChoices& sizes, SplitArrays split);
  Program run(const MeshSteps& mesh_steps) &&;

 private:
  /// A calling convention: where a recursive function's caller leaves its arguments and finds its
  /// results. An array travels with four values: its region, its kind of border, the border's
  /// constant and whether it was declared `sparse`.
  struct Linkage {
    ProcedureId procedure;
    std::vector<VariableId> arguments, results;
  };

  struct LoopLabels {
    Label after, next_trip;
    std::optional<Iteration::Marks> marks;  // What the end of a trip is, if it may be saved at.
  };

  /// The innermost loop around the statement being lowered whose every trip is an iteration.
  enum class CountedLoop { none, plain, iterate };

  /// An argument, or a loop's range, that is computed again whenever a tunable may have changed.
  struct Follower {
    VariableId variable;
    Expr formula;
  };

  /// One copy of a function, or main.
  struct Activation {
    std::map<VariableId, Expr> variables;
    std::map<tree::ArrayId, ArrayId> arrays;
    std::vector<LoopLabels> loops;
    const Linkage* linkage = nullptr;         // If it is a procedure.
    const tree::Stmt* only_return = nullptr;  // If it is inlined, and returns only at its end.
    Label after;                              // If it is inlined.
    std::optional<Expr> result;
    std::optional<ArrayId> result_array;
    std::string prefix;  // Of its variables' names.
  };

  // statements.cpp
  Expr rename(Expr expr);
  tree::Domain rename(tree::Domain domain);
  void rename(tree::Stmt& scalar_code);
  Expr value(const Expr& expr) { return lower_value(builder_, rename(expr)); }
  tree::Text text(tree::Text pieces);
  tree::File file(const tree::File& source) {
    return {source.name, text(source.path), source.subject, text(source.start)};
  }
  static plan::Array info_of(const tree::Array& declared);
  ArrayId array(tree::ArrayId source);
  std::set<ArrayId> arrays_from(const std::set<tree::ArrayId>& sources) const;
  /// Also records the name for messages about that place.
  ArrayId array_named(tree::ArrayId source, Span place);
  ArrayId new_array(tree::ArrayId source, Array array);
  void bind(VariableId source, std::optional<Expr> value);
  void lower(const tree::Block& block);
  void lower_from(std::span<const tree::Stmt> block, std::size_t next);
  void lower(const tree::Stmt& stmt);
  void lower_mesh_step(const MeshStep& source);
  void move_if_renumbered(ArrayId id, Renumber::Kind kind);
  void lower(const tree::Declare& declare);
  void lower(const tree::DeclareArray& declare);
  void lower(const tree::Parallel& parallel);
  std::optional<Iteration::Marks> marks_of(const tree::Stmt& stmt, const tree::Loop& loop) const;
  void lower_loop(const tree::Stmt& stmt, const tree::Loop& loop);
  void lower_trips(const tree::Stmt& stmt, const tree::Loop& loop, const Expr& range);
  void exit_unless(Expr condition, Label label);
  void scope(Label label, const std::function<void()>& build);
  /// Gives main this body, and completes all procedures.
  void finish(Block body);

  // short_loops.cpp
  std::optional<kernel::Range> known_trips(const tree::Loop& loop);
  /// How many statements that would make, if the loop is one to write out.
  std::optional<std::int64_t> count_written_out(const tree::Loop& loop);
  void write_out(const tree::Loop& loop);

  // scalar_loops.cpp
  Effects effects_of_scalar_code(tree::Stmt code);
  /// One that calls an extern function, or whose trips are not evidently few.
  bool holds_long_loop(const tree::Stmt& scalar_code);
  void lower_scalar_loop(const tree::Stmt& stmt, const tree::Loop& source);
  void lower_strips(const tree::Stmt& stmt, const tree::Loop& source, const Expr& range);

  // scopes.cpp
  void note_variable(VariableId source, VariableId variable);
  void note_array(tree::ArrayId source);
  /// What `build` declares is out of scope afterwards.
  void in_own_scope(const std::function<void()>& build);
  ScopeId current_scope();
  Iteration offer_of_a_save();
  void end_last_trip(const LoopLabels& left);
  void emit_iteration(Iteration::Marks marks, std::optional<VariableId> is_last = {});

  // tunables.cpp
  bool is_tuned(VariableId variable) const;
  bool reads_tunables(const Expr& formula) const;
  /// A read of a new follower, if the formula reads tunables and can be computed again.
  std::optional<Expr> follow(Expr formula);
  /// A read of the loop's range. That of a rising loop follows tunables with its upper end.
  Expr range_of(const tree::Stmt& stmt, const tree::Loop& loop);
  void refresh_followers();

  // each.cpp
  void lower_each(const tree::Loop& loop);
  Program lower_body(const tree::Loop& loop);
  Boundary boundary_of(const tree::Members& members);

  // private_loops.cpp
  /// Lowers as many statements from `first` on as make one PrivateLoop, and says how many.
  std::size_t lower_private_loops(std::span<const tree::Stmt> block, std::size_t first);
  std::set<ArrayId> arrays_cleared_by(std::span<const tree::Stmt> statements);
  bool may_be_private(const tree::Stmt& stmt) const;
  tree::Block with_names_of_ir(tree::Block loops);
  struct Version {
    Block before;
    PrivateLoop loop;
  };
  using Attempt = std::vector<Version>;  // Each runs if those before it have declined.
  Attempt try_private_loop(std::span<const tree::Stmt> statements,
                           const std::set<ArrayId>& cleared);

  // calls.cpp
  void lower(const tree::Call& call);
  void lower(const tree::Return& result);
  void inline_call(const tree::Call& call, Activation& callee);
  void call_procedure(const tree::Call& call, Activation& callee);
  const Linkage& linkage_for(tree::FunctionId function);
  ArrayId array_of_unknown_shape(tree::ArrayId source);
  std::vector<Expr> description_of(ArrayId array);
  std::vector<VariableId> description_variables(ArrayId array) const;

  const tree::Program& source_;
  const SizeChoices& sizes_;
  SplitArrays split_;
  std::vector<Named> in_scope_;
  std::vector<Follower> followers_;  // Those in scope.
  ProgramFacts facts_;
  StorageChoices storage_;
  ZeroSigns zero_signs_;
  Builder builder_;
  Renumber renumbering_;  // The latest step that began or ended one.
  Activation main_, *current_ = &main_;
  std::map<std::pair<tree::FunctionId, CountedLoop>, Linkage> linkages_;
  std::map<ArrayId, tree::ArrayId> sources_;
  std::set<tree::ArrayId> changing_;
  std::set<Label> exited_;
  std::set<VariableId>
      outer_variables_;             // In the body of an `each`: those of the frames around it.
  bool is_second_version_ = false;  // Of a private loop whose indices make their own trips.
  CountedLoop counted_loop_ = CountedLoop::none;
};

}  // namespace tessel::lower
