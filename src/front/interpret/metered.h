// An interpreter for trying things before a job, which stops when it has done a given amount of
// work. Work is counted and not timed, so every machine comes to the same verdict.
#pragma once

#include <limits>

#include "front/interpret/interpreter.h"

namespace tessel::interpret {

/// Thrown for a value that cannot be had: it needs too much work, or something that is not at hand.
struct Unknown {};

class Metered : public Interpreter {
 public:
  /// A unit of work is one operation, and takes about 50 ns.
  static constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max();

  /// The result of an extern function is `Unknown` unless those are called.
  Metered(const tree::Program& program, const Settings& settings, Externs externs);

  void allow(std::int64_t work) { left_ = work; }
  std::int64_t left() const { return left_; }
  /// Throws `Unknown` if that is more than is left.
  void spend(std::int64_t work);
  void spend_on_bytes(std::size_t count) { spend(1 + std::int64_t(count / 256)); }

  using Interpreter::execute;
  Flow execute(const tree::Stmt& stmt) override;
  Bytes evaluate(const tree::Expr& expr) override;

  const tree::Program& program() const { return program_; }
  /// No bytes, unless it is one of main's and is known.
  Bytes mains_value(tree::VariableId id) const;

 private:
  /// A made-up value may be one that the checker had ruled out.
  void break_proof(Span span) override;

  std::int64_t left_ = 0;
};

/// What is left of `expr` without the fields and subscripts that pick a part of it.
const tree::Expr& whole_of(const tree::Expr& expr);

}  // namespace tessel::interpret
