// If-conversion: code with calls, branches and short loops becomes a straight line of definitions,
// which the C++ compiler is sure to vectorise.
//
//   fn taper(x) {                      t0 = x > 1
//     if x > 1 { return 0 }            t1 = if_wanted(not t0, cos(x))
//     return cos(x)                    t2 = choose(t0, 0, t1)
//   }
//
// `choose` evaluates all its operands. What is harmless runs whichever way the branches go, and a
// check keeps its condition. Tuples and small arrays are taken apart into their numbers.
#pragma once

#include <map>
#include <optional>

#include "compiler/ir/effects.h"

namespace tessel::loops {

using ir::Expr;

/// Finds the code that GCC would not vectorise as it is: a loop, a branch with many ways, and
/// under a condition a look-up, a long call, a bool or a tuple.
class Knots {
 public:
  explicit Knots(const ir::Program& program) : program_(program) {}

  /// `depth` counts the conditions around it.
  bool are_in(const Expr& expr, int depth);
  bool are_in(const tree::Block& code, int depth);

 private:
  const ir::Program& program_;
  std::map<std::pair<std::uint32_t, int>, bool> functions_;  // By depth too.
};

class StraightCode {
 public:
  struct Definition {
    Expr local, value;
  };

  /// It numbers its locals from `next_local` on.
  StraightCode(const ir::Program& program, std::uint32_t& next_local)
      : program_(program), effects_(program), knots_(program), next_local_(next_local) {}

  /// The value where `guard` holds. Elsewhere it may be anything, but nothing fails. Gives nothing
  /// if a call under a condition cannot be written out.
  std::optional<Expr> add(const Expr& expr, const Expr& guard);
  /// The values that these variables have after the code, unless it cannot be written out.
  std::optional<std::vector<Definition>> add(const tree::Block& code,
                                             const std::set<ir::VariableId>& changed);

  /// Those that the values since the last call need, in order.
  std::vector<Definition> take_definitions() { return std::exchange(definitions_, {}); }

 private:
  /// One way through some statements: where it is taken, and the variables' values there.
  struct Path {
    Expr guard;
    std::map<std::uint32_t, Expr> values;
  };
  /// The paths that have left early, to join the others at the end of a function, loop or trip.
  struct Exits {
    std::vector<Path> returns, breaks, continues;
  };

  void spend();
  Expr name(Expr value);
  Expr choose(const Expr& condition, const Expr& one, const Expr& other);
  Expr value(const Expr& expr, const Path& path, const Expr& guard);
  Expr lazy(const Expr& expr, const Path& path, const Expr& guard);
  Expr operation(Expr expr, const Expr& guard);
  Expr element(Expr expr, const Expr& guard);
  Expr call(const Expr& expr, const Expr& guard);
  Path routine(const tree::Block& body, Path path);
  void run(const tree::Block& block, Path& path, Exits& exits);
  void run(const tree::If& branch, Path& path, Exits& exits);
  void run(const tree::Loop& loop, Path& path, Exits& exits);
  void assign(const Expr& target, const Expr& assigned, Path& path);
  void join(Path& path, const Path& other, const Expr& is_other);

  const ir::Program& program_;
  ir::EffectAnalysis effects_;
  Knots knots_;
  std::uint32_t& next_local_;
  std::vector<Definition> definitions_;
  int nodes_ = 0, depth_of_calls_ = 0;
};

}  // namespace tessel::loops
