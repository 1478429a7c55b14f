#include "front/check/names.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

#include "base/overloaded.h"
#include "front/check/builtins.h"
#include "front/check/catalogues.h"

namespace tessel::check {
namespace {

const Symbol* find_in(const Scope& scope, NameId id) {
  const auto found = scope.find(id);
  return found == scope.end() ? nullptr : &found->second;
}

/// Whether a declaration that has no value yet could turn out to be of the wanted kind.
bool may_suit(NameFacts::Sort sort, NameKind wanted) {
  using enum NameFacts::Sort;
  return sort != edge && (wanted == NameKind::anything || sort == generic ||
                          (sort == function && wanted == NameKind::callable));
}

/// Throws if `found` comes from an imported file of the user's, and might as well from another.
/// A file hides the names of those that are imported only through it.
void require_one_import(const Context& context, const syntax::Name& name, NameKind wanted,
                        NameId found) {
  const Module& importer = *context.modules_by_file.at(name.span.file);
  const NameFacts& facts = context.name_facts[found];
  const bool is_qualified = facts.text != name.text;
  if (facts.module == &importer || facts.module->is_library || is_qualified) return;
  for (const NameId other : name.meanings) {
    const Module* module = context.name_facts[other].module;
    const Symbol* symbol = find_in(context.top_level, other);
    if (other == found || !symbol || module == &importer || module->is_library ||
        !suits(symbol->entity, wanted))
      continue;
    if (std::ranges::count(facts.module->imports, module) &&
        !importer.direct_imports.contains(module))
      continue;
    throw Mistake("ambiguous-name", name.span, "two imported files declare `{}`", name.text)
        .see(facts.span, "one declaration")
        .see(symbol->span, "the other")
        .help("rename one of them, or write `import \"file.tsl\" as other` and `other." +
              name.text + "`");
  }
}

/// The spellings of all that could stand in the place of an unknown name.
std::vector<std::string> known_names(const Context& context, const Names& names, NameKind wanted) {
  std::vector<std::string> all;
  const auto add = [&](NameId id, const Symbol* symbol) {
    if (symbol && suits(symbol->entity, wanted)) all.push_back(context.name_facts[id].text);
  };
  for (const Scope& scope : std::views::reverse(names.scopes))
    for (const auto& [id, symbol] : scope) add(id, &symbol);
  std::vector<const Module*> modules{names.module};
  modules.insert(modules.end(), names.module->imports.begin(), names.module->imports.end());
  modules.push_back(&context.builtins);
  for (const Module* module : modules)
    for (const auto& [text, id] : module->spellings) add(id, find_in(context.top_level, id));
  return all;
}

std::string cure_for_unknown(const Context& context, const std::string& name, NameKind wanted) {
  static const std::map<std::string_view, std::string_view> kHabits = {
      {"float", "f64"},
      {"double", "f64"},
      {"real", "f64"},
      {"float64", "f64"},
      {"float32", "f32"},
      {"i64", "int"},
      {"len", "size"},
      {"argmin", "min_at"},
      {"argmax", "max_at"},
      {"pow", "x^y"},
      {"cumsum", "scan sum"},
      {"mod", "x % y"},
      {"True", "true"},
      {"False", "false"},
      {"prod", "product"},
      {"fabs", "abs"},
      {"clip", "clamp"},
      {"maximum", "max"},
      {"minimum", "min"},
      {"range", "0..n"},
      {"percentile", "quantile(x, p / 100.0)"},
      {"diff", "x@1 - x"},
      {"std", "sqrt(variance(x))"},
      {"rms", "sqrt(mean(x^2))"},
      {"nanargmin", "nanmin_at"},
      {"nanargmax", "nanmax_at"},
      {"nanprod", "nanproduct"},
      {"nanvar", "nanvariance"},
      {"nanstd", "sqrt(nanvariance(x))"},
      {"nanpercentile", "nanquantile(x, p / 100)"},
      {"convolve", "sum[k in Taps](w[k] * x[i - k])"},
      {"bincount", "sum[R per key](x)"}};
  for (const auto& [alias, module] : context.names.module->aliases) {
    if (alias == name)
      return fmt::format("that is an import; write `{}.` before a name of it", name);
    if (std::ranges::count(known_names(context, {module}, wanted), name))
      return fmt::format("did you mean `{}.{}`?", alias, name);
  }
  if (name == "zeros" || name == "ones" || name == "full" || name == "empty" ||
      name.ends_with("_like"))
    return "declare an array, as in `var a: [0..n] f64` for zeros, and add `= 1` for ones";
  if (name == "arange" || name == "linspace" || name == "meshgrid")
    return "declare an array, and compute it from its index: `[i in 0..n] x = i * step`";
  if (name == "transpose") return kHowToTranspose;
  if (name.ends_with("fft2") || name.ends_with("fftn"))
    return "name the dimensions, as in `fft(x, (0, 1))`";
  if (kHabits.contains(name)) return fmt::format("did you mean `{}`?", kHabits.at(name));
  for (const char* solver : {"cg", "bicgstab", "gmres", "lsqr", "lsmr", "lbfgs", "cg_many",
                             "lsqr_many", "lsmr_many", "dot_product_test", "gradient_test"})
    if (name == solver) return "add `import solvers`";
  if (name == "solve" || name == "cholesky" || name == "symmetric_eigen")
    return "add `import matrices`";
  if (name == "index_in" || name == "pack") return "add `import catalogues`";
  if (name == "index")
    return "only `accumulate` sees `index`; elsewhere name one, as in `[i in Rays]`";
  if (wanted == NameKind::anything && !context.domains.empty() && (name == "i" || name == "j"))
    return "an index is named in brackets, as in `[i in Rows] y = sum[j in Columns](A[i, j])`";
  for (const auto& [alias, module] : context.names.module->aliases)
    if (name.starts_with(alias + "."))
      return suggest(name.substr(alias.size() + 1), known_names(context, {module}, wanted), "");
  return suggest(name, known_names(context, context.names, wanted),
                 wanted == NameKind::anything ? "declare it first, with `let` or `var`" : "");
}

}  // namespace

void declare_builtins(Context& context) {
  const auto add = [&](const std::string& text, Entity entity) {
    const NameId id = context.name_facts.add({.text = text, .module = &context.builtins});
    context.builtins.spellings[text] = id;
    context.top_level[id] = {std::move(entity)};
  };
  using enum Type::Kind;
  for (Type::Kind kind : {boolean, i32, i64, f32, f64, c64, c128, string})
    add(to_string(Type{kind}), Type{kind});
  add("strings", Type::strings());
  add(std::string(kShortString), short_string_type());
  add("utc", utc_type());
  add("inf", real(INFINITY));
  add("nan", real(NAN));
  add("pi", real(std::numbers::pi));
  for (const std::string& name : builtin_names()) add(name, BuiltinName{name});
}

void declare(Context& context, const syntax::Name& name, Entity entity, Symbol::Role role) {
  if (context.names.module->aliases.contains(name.text))
    throw Mistake("duplicate-name", name.span, "`{}` is the name of an import", name.text)
        .help("rename one of them");
  const auto [place, added] =
      innermost_scope(context).try_emplace(name.id(), Symbol{std::move(entity), name.span, role});
  if (!added)
    throw Mistake("duplicate-name", name.span, "`{}` is declared twice", name.text)
        .see(place->second.span, "the other declaration")
        .help("rename one of them; to change a `var`, just assign to it");
  if (role == Symbol::Role::per_element) place->second.mask = context.domains.back().mask;
}

void declare_broken(Context& context, const Syntax& pattern) {
  for (const Syntax& part : pattern.operands) declare_broken(context, part);
  if (!pattern.meanings.empty())
    innermost_scope(context).try_emplace(pattern.meanings.front(), Symbol{Broken{}, pattern.span});
}

syntax::Name derived_name(Context& context, const syntax::Name& whole, const std::string& text) {
  const auto [entry, is_new] = context.derived_names.try_emplace({whole.id(), text});
  if (is_new)
    entry->second = context.name_facts.add({.text = text, .span = whole.span, .whole = whole.id()});
  return {text, whole.span, {entry->second}};
}

Passed::Passed(Context& context, const Entity& entity, Span span, const std::string& text)
    : name(as_expression({text, span, {context.name_facts.add({text, span})}})),
      scope_(context.top_level) {
  scope_[name.meanings.front()] = {entity, span};
}

bool suits(const Entity& entity, NameKind wanted) {
  return match(
      entity, [&](const Broken&) { return true; }, [&](const Type&) { return true; },
      [&](const RecordName&) { return true; },
      [&](const Expr&) { return wanted == NameKind::anything; },
      [&](const ArrayView&) { return wanted == NameKind::anything; },
      [&](const Group&) { return wanted == NameKind::anything; },
      [&](const Region&) { return wanted == NameKind::anything; },
      [&](const auto&) { return wanted != NameKind::type; });
}

const Symbol* find_local(const Context& context, NameId id) {
  for (const Scope& scope : std::views::reverse(context.names.scopes))
    if (const Symbol* symbol = find_in(scope, id)) return symbol;
  return nullptr;
}

Meaning find_meaning(const Context& context, const syntax::Name& name, NameKind wanted) {
  for (const NameId id : name.meanings) {
    const NameFacts& facts = context.name_facts[id];
    // A function is checked again for each way of calling it. Its names keep their first meanings,
    // though its file may since have hidden an imported one.
    if (const auto first = context.first_meanings.find({name.span, name.id()});
        facts.module && first != context.first_meanings.end())
      if (const Symbol& symbol = context.top_level.at(first->second); suits(symbol.entity, wanted))
        return {first->second, &symbol};
    const Symbol* symbol = find_local(context, id);
    if (!symbol) symbol = find_in(context.top_level, id);
    if (symbol ? suits(symbol->entity, wanted) : !facts.module && may_suit(facts.sort, wanted))
      return {id, symbol};
  }
  return {};
}

bool is_builtin(const Context& context, const Syntax& name, NameKind wanted) {
  const std::optional<NameId> id = find_meaning(context, name_of(name), wanted).id;
  return id && context.name_facts[*id].module == &context.builtins;
}

const Symbol& look_up(const Context& context, const syntax::Name& name, NameKind wanted) {
  if (const auto [id, symbol] = find_meaning(context, name, wanted); id) {
    if (!symbol)
      throw Mistake("bad-signature", name.span, "`{}` is not yet known where this is needed",
                    name.text)
          .see(context.name_facts[*id].span, "it is declared here")
          .help("give the call whole arrays in place of numbers and defaults");
    if (std::holds_alternative<Broken>(symbol->entity)) throw Mistake();
    if (context.name_facts[*id].module && name.meanings.size() > 1) {
      require_one_import(context, name, wanted, *id);
      context.first_meanings.try_emplace({name.span, name.id()}, *id);
    }
    return *symbol;
  }
  const char* const noun = wanted == NameKind::type ? "type" : "function";
  const Symbol* other = find_symbol(context, name, NameKind::anything);
  if (other && !std::holds_alternative<BuiltinName>(other->entity))
    throw Mistake("wrong-kind", name.span, "`{}` is {}, not a {}", name.text,
                  describe(other->entity), noun)
        .help(wanted == NameKind::callable
                  ? "subscripts go in square brackets, and a product needs `*`"
                  : "");
  for (const NameId later : name.meanings)
    if (context.name_facts[later].module && !context.top_level.contains(later))
      throw Mistake("used-too-early", name.span, "`{}` is used before it is declared", name.text)
          .see(context.name_facts[later].span, "it is declared here")
          .help(context.routine.kind == Routine::Kind::main
                    ? "move the declaration up"
                    : fmt::format("declare it before the first use of `{}`", context.routine.name));
  throw Mistake("unknown-name", name.span, "there is no {} called `{}`",
                wanted == NameKind::anything ? "value" : noun, name.text)
      .help(cure_for_unknown(context, name.text, wanted));
}

std::string describe(const Entity& entity) {
  using Text = std::string;
  return match(
      entity, [](const Expr& value) { return a_value_of(value.type); },
      [](const ArrayView&) { return Text("an array"); },
      [](const Region&) { return Text("a region"); }, [](const Type&) { return Text("a type"); },
      [](const RecordName&) { return Text("a type"); },
      [](const Group&) { return Text("a tuple with arrays"); },
      [](const ReductionName&) { return Text("a reduction"); },
      [](const auto&) { return Text("a function"); });
}

}  // namespace tessel::check
