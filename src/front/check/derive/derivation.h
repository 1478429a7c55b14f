// The state of one derivation, and the questions that all its parts ask of checked code.
#pragma once

#include <span>

#include "front/check/facts.h"

namespace tessel::check::derive {

using tree::Block;
using tree::Stmt;

/// A variable or an array.
struct Name {
  Name(VariableId variable) : is_array(false), id(variable.value) {}
  Name(ArrayId array) : is_array(true), id(array.value) {}
  /// Of a variable or an element, under any number of fields and subscripts.
  static Name of(const Expr& place);

  VariableId variable() const { return VariableId(id); }
  ArrayId array() const { return ArrayId(id); }
  auto operator<=>(const Name&) const = default;

  bool is_array;
  std::uint32_t id;
};
using NameSet = std::set<Name>;

NameSet in_both(const NameSet& one, const NameSet& other);

/// A pure function that takes some of another's arguments and the adjoint of its result, and gives
/// the adjoints of the active arguments.
struct Pullback {
  tree::FunctionId function;
  std::vector<std::size_t> values, tables;  // The places of those operands in the other's call.
};

struct Derivation {
  Context& context;
  std::string subject;  // The function, as messages name it.
  std::int64_t snapshots;
  ArrayId first_array;  // Earlier arrays are from outside, and so can always be named.
  Span place;           // The user's statement that is being worked on.

  NameSet varied, useful;  // See activity.h.
  /// Arrays without a border that no forward run has read, so the backward run must check.
  NameSet unchecked;
  std::map<Name, Name> adjoints;
  NameSet zeros;  // Those whose adjoints are surely zero where the backward code has got to.
  /// Null while one is being made.
  std::map<std::pair<tree::FunctionId, std::vector<bool>>, std::optional<Pullback>> pullbacks;
};

/// `span` if it is in the user's own text, and otherwise the place of the present statement.
Span users_span(const Derivation& derivation, Span span);

[[noreturn]] void refuse(const Derivation& derivation, Span span, const std::string& why,
                         std::string cure);

/// What some code does with names. Indices are not names, and asking for a region is no read.
struct Uses {
  explicit Uses(const Context& context, std::span<const Stmt> code);
  NameSet read, written;  // Of those that it does not declare.
  NameSet declared;       // Outside any branch or loop.
};

void add_reads(const Context& context, const Expr& expr, NameSet& names);
/// These three leave out the statements inside a branch or a loop.
void add_reads(const Context& context, const Stmt& statement, NameSet& names);
std::optional<Name> declared_by(const Stmt& statement);
/// The name that it declares or stores to.
std::optional<Name> target_of(const Stmt& statement);

/// Whether nothing of the target's earlier value is left.
bool overwrites(Context& context, const Stmt& statement);

bool is_constant(const Context& context, VariableId variable);
bool is_evidently_equal(Context& context, const Expr& region, const Expr& other);
/// Whether it is made only of operations that cannot fail and read no array.
bool is_harmless(const Expr& expr);
bool names(const Expr& expr, VariableId variable);
/// The number of indices of a range, if the text fixes it.
std::optional<std::int64_t> written_count(const Context& context, const Expr& range);

}  // namespace tessel::check::derive
