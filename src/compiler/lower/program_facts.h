#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "front/tree/program.h"

namespace tessel::lower {

/// Facts about a whole checked program, which lowering needs before it has reached their cause.
class ProgramFacts {
 public:
  explicit ProgramFacts(const tree::Program& program);

  bool is_assigned(tree::VariableId variable) const { return assigned_.contains(variable); }
  /// Whether calls of it stay calls: it recurses, or would be vast with all its own written out.
  bool is_procedure(tree::FunctionId function) const { return procedures_.contains(function); }
  bool recurses(tree::FunctionId function) const {
    return reached_from(program_.functions[function].body).contains(function);
  }
  bool changes_in_loop(tree::ArrayId array) const { return changed_in_loop_.contains(array); }

  bool is_read_from_file(tree::ArrayId array) const { return read_.contains(array); }

  /// These look into the functions that the statement calls.
  std::set<tree::ArrayId> arrays_stored_by(const tree::Stmt& stmt) const;
  bool holds_iterate(const tree::Stmt& stmt) const;
  bool runs_users_code(const tree::Stmt& stmt) const;
  bool has_parallel_work(const tree::Stmt& stmt) const;

 private:
  std::size_t count_inlined(tree::FunctionId function,
                            std::map<tree::FunctionId, std::size_t>& known);
  std::set<tree::FunctionId> reached_from(const tree::Block& block) const;
  bool any_reached(const tree::Stmt& stmt,
                   const std::function<bool(const tree::Stmt&)>& wanted) const;

  const tree::Program& program_;
  std::set<tree::VariableId> assigned_;
  std::set<tree::FunctionId> procedures_;
  std::set<tree::ArrayId> changed_in_loop_;
  std::set<tree::ArrayId> read_;
};

/// Whether the statement can be scalar code: it names no array, has no effect but on variables,
/// and control leaves it only at its end.
bool is_scalar_code(const tree::Stmt& stmt);

}  // namespace tessel::lower
