#include "front/check/names.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/overloaded.h"
#include "front/check/builtins.h"

namespace tessel::check {
namespace {

const Scope& builtin_scope() {
  static const Scope scope = [] {
    Scope all;
    using enum Type::Kind;
    for (Type::Kind kind : {boolean, i32, i64, f32, f64, c64, c128, string})
      all[to_string(Type{kind})] = {Type{kind}};
    all["strings"] = {Type::strings()};
    all["inf"] = {real(INFINITY)};
    all["nan"] = {real(NAN)};
    all["pi"] = {real(std::numbers::pi)};
    for (const std::string& name : builtin_names()) all[name] = {BuiltinName{name}};
    return all;
  }();
  return scope;
}

std::vector<const Scope*> visible_scopes(const Names& names) {
  std::vector<const Scope*> scopes;
  for (auto scope = names.scopes.rbegin(); scope != names.scopes.rend(); ++scope)
    scopes.push_back(&*scope);
  scopes.push_back(&names.module->scope);
  for (const Module* module : names.module->imports) scopes.push_back(&module->scope);
  scopes.push_back(&builtin_scope());
  return scopes;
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

const Symbol* find_in(const Scope& scope, std::string_view name, NameKind wanted) {
  const auto found = scope.find(name);
  return found != scope.end() && suits(found->second.entity, wanted) ? &found->second : nullptr;
}

/// For `alias.name`: the file that is imported under that alias, and the name.
std::pair<Module*, std::string_view> split_qualified(const Context& context, const Names& names,
                                                     std::string_view name) {
  const std::size_t dot = name.find('.');
  for (const auto* aliases : {&std::as_const(names.module->aliases), &context.file_aliases})
    if (const auto alias = aliases->find(name.substr(0, dot));
        dot != name.npos && alias != aliases->end())
      return {alias->second, name.substr(dot + 1)};
  return {nullptr, name};
}

const Symbol* find_among(const Context& context, const Names& names, std::string_view name,
                         NameKind wanted) {
  for (const Scope* scope : visible_scopes(names)) {
    if (scope == &names.module->scope && names.outer)
      for (auto [meaning, end] = names.outer->equal_range(name); meaning != end; ++meaning)
        if (suits(meaning->second->entity, wanted)) return meaning->second;
    if (const Symbol* found = find_in(*scope, name, wanted)) return found;
  }
  const auto [module, rest] = split_qualified(context, names, name);
  return module ? find_among(context, {module}, rest, wanted) : nullptr;
}

/// Throws if `found` comes from an imported file of the user's, and might as well from another.
/// A file hides the names of those that are imported only through it.
void require_one_import(const Context& context, const syntax::Name& name, NameKind wanted,
                        const Symbol& found) {
  const Module& importer = *context.names.module;
  const Module* source = nullptr;
  for (const Module* module : importer.imports) {
    const Symbol* symbol = module->is_library ? nullptr : find_in(module->scope, name.text, wanted);
    if (symbol == &found) source = module;
    if (!source || !symbol || symbol == &found) continue;
    if (std::ranges::count(source->imports, module) && !importer.direct_imports.contains(module))
      continue;
    throw Mistake("ambiguous-name", name.span, "two imported files declare `{}`", name.text)
        .see(found.span, "one declaration")
        .see(symbol->span, "the other")
        .help("rename one of them, or write `import \"file.tsl\" as other` and `other." +
              name.text + "`");
  }
}

/// A function is checked again for each way of calling it. Its names keep their first meanings,
/// though its file may since have hidden an imported one.
const Symbol* first_meaning(const Names& names, const syntax::Name& name, NameKind wanted,
                            const Symbol* found) {
  for (const Scope& scope : names.scopes)
    if (find_in(scope, name.text, wanted)) return found;
  const Symbol* first =
      names.module->first_meanings.try_emplace({name.text, name.span.begin}, found).first->second;
  return suits(first->entity, wanted) ? first : found;
}

const Syntax* declaration_at_top(const Module& module, std::string_view name) {
  for (const syntax::Stmt& statement : module.syntax)
    if (const auto* declare = std::get_if<syntax::Declare>(&statement.node))
      for (const Syntax* pattern : declare->patterns())
        if (pattern->text == name) return pattern;
  return nullptr;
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
    if (find_among(context, {module}, name, wanted))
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
                             "lsqr_many", "lsmr_many", "dot_product_test"})
    if (name == solver) return "add `import solvers`";
  if (name == "solve" || name == "cholesky" || name == "symmetric_eigen")
    return "add `import matrices`";
  if (name == "index")
    return "only `accumulate` sees `index`; elsewhere name one, as in `[i in Rays]`";
  if (wanted == NameKind::anything && !context.domains.empty() && (name == "i" || name == "j"))
    return "an index is named in brackets, as in `[i in Rows] y = sum[j in Columns](A[i, j])`";
  std::vector<std::string> candidates;
  const auto [module, rest] = split_qualified(context, context.names, name);
  const Names names = module ? Names{module} : context.names;
  for (const Scope* scope : visible_scopes(names))
    for (const auto& [candidate, symbol] : *scope)
      if (suits(symbol.entity, wanted)) candidates.push_back(candidate);
  return suggest(
      rest, candidates,
      wanted == NameKind::anything && !module ? "declare it first, with `let` or `var`" : "");
}

}  // namespace

void declare(Context& context, const syntax::Name& name, Entity entity, Symbol::Role role) {
  if (name.text == "_") return;
  if (context.names.module->aliases.contains(name.text))
    throw Mistake("duplicate-name", name.span, "`{}` is the name of an import", name.text)
        .help("rename one of them");
  const auto [place, added] =
      context.names.innermost().try_emplace(name.text, Symbol{std::move(entity), name.span, role});
  if (!added)
    throw Mistake("duplicate-name", name.span, "`{}` is declared twice", name.text)
        .see(place->second.span, "the other declaration")
        .help("rename one of them; to change a `var`, just assign to it");
  if (role == Symbol::Role::per_element) place->second.mask = context.domains.back().mask;
}

void declare_broken(Context& context, const Syntax& pattern) {
  for (const Syntax& part : pattern.operands) declare_broken(context, part);
  if (pattern.kind == Syntax::Kind::name)
    context.names.innermost().try_emplace(pattern.text, Symbol{Broken{}, pattern.span});
}

const Symbol* find_symbol(const Context& context, std::string_view name, NameKind wanted) {
  return find_among(context, context.names, name, wanted);
}

bool is_builtin(const Context& context, std::string_view name, NameKind wanted) {
  const Symbol* builtin = find_in(builtin_scope(), name, wanted);
  return builtin && builtin == find_symbol(context, name, wanted);
}

const Symbol& look_up(const Context& context, const syntax::Name& name, NameKind wanted) {
  if (const Symbol* symbol = find_symbol(context, name.text, wanted)) {
    symbol = first_meaning(context.names, name, wanted, symbol);
    if (symbol->role == Symbol::Role::unbound)
      throw Mistake("bad-signature", name.span, "`{}` is not yet known where this is needed",
                    name.text)
          .see(symbol->span, "it is declared here")
          .help("give the call whole arrays in place of numbers and defaults");
    if (std::holds_alternative<Broken>(symbol->entity)) throw Mistake();
    require_one_import(context, name, wanted, *symbol);
    return *symbol;
  }
  if (const std::size_t dot = name.text.find('.');
      context.file_aliases.contains(name.text.substr(0, dot)))
    throw Mistake("used-too-early", name.span,
                  "`{}` is not declared before the record is first used",
                  name.text.substr(name.text.rfind('.') + 1));
  const char* const noun = wanted == NameKind::type ? "type" : "function";
  const Symbol* other = find_symbol(context, name.text, NameKind::anything);
  if (other && !std::holds_alternative<BuiltinName>(other->entity))
    throw Mistake("wrong-kind", name.span, "`{}` is {}, not a {}", name.text,
                  describe(other->entity), noun)
        .help(wanted == NameKind::callable
                  ? "subscripts go in square brackets, and a product needs `*`"
                  : "");
  if (const Syntax* later = declaration_at_top(*context.names.module, name.text))
    throw Mistake("used-too-early", name.span, "`{}` is used before it is declared", name.text)
        .see(later->span, "it is declared here")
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
