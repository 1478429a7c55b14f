// What a name or an expression can stand for. Only values reach the tree as expressions.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <variant>

#include "front/check/build.h"
#include "front/syntax/ast.h"
#include "front/tree/program.h"

namespace tessel::check {

using Syntax = syntax::Expr;
using syntax::NameId;
using syntax::Operator;
using tree::ArrayId;
using tree::VariableId;

/// The declaration that a dimension comes from: `region Rows = [0..n]` makes one, and
/// `region Grid = [0..n, 0..m]` two. It is kept by products, parts and shifts of that region.
/// Counts from 1 in Context::dimensions; a range that is just written out has 0.
using DimensionName = int;

struct Region {
  /// Keeps the indices at which `array` is not zero. It spans the dimensions from `first` on.
  struct Mask {
    ArrayId array;
    int first = 0;
  };
  static Region whole(const Expr& box, std::vector<DimensionName> names = {}) {
    return {box, {box}, {}, std::move(names)};
  }
  int rank() const { return rank_of(box); }
  DimensionName name(int dimension) const { return names.empty() ? 0 : names[dimension]; }

  Expr box;
  std::vector<Expr> parts;  // The regions that `box` was written as a product of.
  std::vector<Mask> masks;
  std::vector<DimensionName> names;  // One for each dimension, or none.
};

/// A distributed array, perhaps seen in another `shape` of the same size.
struct ArrayView {
  ArrayId id;
  std::optional<Expr> shape;
  /// Of its dimensions, if it is reshaped or is the parameter of a function that is inlined.
  std::optional<std::vector<DimensionName>> names;
};

struct Module;

/// A declaration, which is checked for each way in which it is used.
template <class Declaration>
struct DeclarationName {
  const Declaration* syntax;
  Module* module;
};
using ReductionName = DeclarationName<syntax::Reduction>;
using RecordName = DeclarationName<syntax::Record>;

struct Capture;
using Captures = std::shared_ptr<const std::vector<Capture>>;

struct Tie;
using TiePointer = std::shared_ptr<const Tie>;

struct FunctionName {
  const syntax::Function* syntax;
  Module* module;
  Captures captures;                           // Null if it is declared at the top level.
  const syntax::Function* declared = nullptr;  // If `specialise` has made `syntax` from it.
  TiePointer tie;                              // Of one call.
};

struct BuiltinName {
  std::string name;
};

/// How the fields of a group are nested and named. One field is a shape without parts.
struct Shape {
  std::string record;              // Its name, if it has one.
  std::vector<std::string> names;  // One for each part, or none.
  std::vector<Shape> parts;
  bool may_be_one_array = false;  // See ambiguous_tuples.h.
  bool is_generic = false;  // It is over a generic region, in code that may be meant for one array.
  bool was_generic = false;           // A parameter without a type was given such a group.
  bool is_for_users_generic = false;  // A generic function outside the library has passed it on.
  bool has_made_tuples = false;       // A call for each element made them, as in `rotate(u, v)`.
};

struct ArrayExpr;

/// A tuple or a record with arrays in it, or the regions of one. See groups.h.
struct Group {
  Shape shape;
  std::shared_ptr<const std::vector<ArrayExpr>> fields;
  const Syntax* source = nullptr;    // The expression that has just given it.
  std::optional<std::size_t> field;  // That which an expansion has made `source` stand for.
};

/// The names of each field's dimensions. A field that is a number has none.
using FieldNames = std::vector<std::set<DimensionName>>;

/// What a part of a formula takes of one field.
enum class Takes {
  nothing,
  shared_dimension,
  region,
  elements,
};

/// One field of a formula.
struct Field {
  Shape shape;
  std::size_t number = 0;
  std::optional<int> low_rank;           // Its rank, if another field has a higher one.
  bool is_for_one_array = false;         // As in FormulaType,
  FieldNames names;                      // and so are
  std::set<DimensionName> shared_names;  // these.
};

/// Says that an index or a call is at one field. See field_indices.h.
struct Tie {
  Shape shape;
  bool is_own = false;  // The index runs along a dimension that the fields do not share.
};

/// A name whose declaration had a mistake. Statements that use it are dropped in silence.
struct Broken {};

using Entity = std::variant<Broken, Expr, ArrayView, Region, Type, FunctionName, ReductionName,
                            RecordName, BuiltinName, Group>;

struct Symbol {
  enum class Role {
    plain,
    direction,    // `name in R` is an edge of R, and does not declare an index.
    per_element,  // Declared in a parallel block, with a value for each index.
    hides_index,  // In `accumulate`: a field or a parameter that is called `index`.

  };
  Entity entity;
  Span span;
  Role role = Role::plain;
  std::vector<Expr> mask;  // Of a `per_element` name: that under which it was declared.
};
/// What some declarations stand for at present.
using Scope = std::map<NameId, Symbol>;
using Spellings = std::map<std::string, NameId, std::less<>>;

/// What the text alone says of a declaration.
struct NameFacts {
  enum class Sort {
    value,  // Or an array or a region.
    direction,
    edge,      // The `d` of `[d in R]`, if that also names a direction. Then it declares nothing.
    function,  // Or anything else that is surely called.
    generic,
    untyped,  // A parameter that each call decides.
  };
  std::string text;
  Span span;
  Sort sort = Sort::value;
  const Module* module = nullptr;              // If it is at the top level.
  const syntax::Function* function = nullptr;  // If it names one that is written there.
  std::optional<NameId> whole;                 // If the checker has derived it: `m` for `m.vp`.
};

/// A name that a function takes from the braces around it.
struct Capture {
  std::string name;
  Symbol symbol;
  bool is_stored = false;
  NameId id;
};

struct Module {
  syntax::Block syntax;
  Spellings spellings;  // Of its top level.
  /// Direct or not. Earlier ones hide later ones: the user's files come before the library, and
  /// each before those that it imports.
  std::vector<Module*> imports;
  std::set<const Module*> direct_imports;
  std::map<std::string, Module*, std::less<>> aliases;  // From `import ... as`.

  bool is_library = false;
};

}  // namespace tessel::check
