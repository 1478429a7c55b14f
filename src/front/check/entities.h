// What a name or an expression can stand for. Only values reach the tree as expressions.
#pragma once

#include <map>
#include <set>
#include <string>
#include <variant>

#include "front/check/build.h"
#include "front/syntax/ast.h"
#include "front/tree/program.h"

namespace tessel::check {

using Syntax = syntax::Expr;
using syntax::Operator;
using tree::ArrayId;
using tree::VariableId;

struct Region {
  /// Keeps the indices at which `array` is not zero. It spans the dimensions from `first` on.
  struct Mask {
    ArrayId array;
    int first = 0;
  };
  static Region whole(const Expr& box) { return {box, {box}}; }
  int rank() const { return rank_of(box); }

  Expr box;
  /// The regions that `box` was written as a product of. An array without subscripts is matched to
  /// the surrounding indices by the names of these.
  std::vector<Expr> parts;
  std::vector<Mask> masks;
};

/// A distributed array, perhaps seen in another `shape` of the same size.
struct ArrayView {
  ArrayId id;
  std::optional<Expr> shape;
};

struct Module;

/// A declaration, which is checked for each way in which it is used.
template <class Declaration>
struct DeclarationName {
  const Declaration* syntax;
  Module* module;
};
using FunctionName = DeclarationName<syntax::Function>;
using ReductionName = DeclarationName<syntax::Reduction>;
using RecordName = DeclarationName<syntax::Record>;

struct BuiltinName {
  std::string name;
};

/// A name whose declaration had a mistake. Statements that use it are dropped in silence.
struct Broken {};

using Entity = std::variant<Broken, Expr, ArrayView, Region, Type, FunctionName, ReductionName,
                            RecordName, BuiltinName>;

struct Symbol {
  enum class Role {
    plain,
    direction,    // `name in R` is an edge of R, and does not declare an index.
    per_element,  // Declared in a parallel block, with a value for each index.
  };
  Entity entity;
  Span span;
  Role role = Role::plain;
};
using Scope = std::map<std::string, Symbol, std::less<>>;

struct Module {
  syntax::Block syntax;
  Scope scope;
  /// Direct or not. Earlier ones hide later ones: the user's files come before the library, and
  /// each before those that it imports.
  std::vector<Module*> imports;
  std::set<const Module*> direct_imports;
  bool is_library = false;
};

}  // namespace tessel::check
