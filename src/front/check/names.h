// What the names that resolve.h has tied to declarations stand for, where checking has got to.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

constexpr char kHowToTranspose[] = "exchange the subscripts: `[(i, j) in Grid] b = a[j, i]`";

/// A variable called `min` does not hide the function `min`, nor one called `f64` the type.
enum class NameKind { anything, callable, type };

void declare_builtins(Context& context);

void declare(Context& context, const syntax::Name& name, Entity entity,
             Symbol::Role role = Symbol::Role::plain);

/// Keeps later statements quiet about the names in a declaration that failed.
void declare_broken(Context& context, const Syntax& pattern);

/// A name for something that the checker makes of `whole`, such as the field `m.vp` of `m`. Asked
/// again, it gives the same one.
syntax::Name derived_name(Context& context, const syntax::Name& whole, const std::string& text);

/// Lets ordinary code take `entity`, by a name that no program has.
class Passed {
 public:
  Passed(Context& context, const Entity& entity, Span span, const std::string& text);
  ~Passed() { scope_.erase(name.meanings.front()); }
  Passed(const Passed&) = delete;

  const Syntax name;

 private:
  Scope& scope_;
};

struct Meaning {
  std::optional<NameId> id;
  const Symbol* symbol = nullptr;  // Null if that declaration has no value here.
};
/// The first of the name's meanings that is of the wanted kind.
Meaning find_meaning(const Context& context, const syntax::Name& name, NameKind wanted);
inline const Symbol* find_symbol(const Context& context, const syntax::Name& name,
                                 NameKind wanted) {
  return find_meaning(context, name, wanted).symbol;
}
/// Null unless it is declared inside the braces that are open.
const Symbol* find_local(const Context& context, NameId id);
bool suits(const Entity& entity, NameKind wanted);

/// Whether it is a name that stands for what is built in, as `pi` and `reshape` do unless hidden.
bool is_builtin(const Context& context, const Syntax& name, NameKind wanted = NameKind::anything);

/// Throws if there is no such name, or if two imports have it.
const Symbol& look_up(const Context& context, const syntax::Name& name, NameKind wanted);

inline syntax::Name name_of(const Syntax& name) { return {name.text, name.span, name.meanings}; }
inline syntax::Name name_of(const syntax::TypeExpr& type) {
  return {type.name, type.span, type.meanings};
}
inline Syntax as_expression(const syntax::Name& name) {
  return {.span = name.span, .text = name.text, .meanings = name.meanings};
}
inline syntax::TypeExpr as_type(const syntax::Name& name) {
  return {.span = name.span, .name = name.text, .meanings = name.meanings};
}

/// "an array", "a function", "an `f64`", ...
std::string describe(const Entity& entity);

}  // namespace tessel::check
