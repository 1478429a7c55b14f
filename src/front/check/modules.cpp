#include "front/check/modules.h"

#include <algorithm>

#include "base/errors.h"
#include "base/file.h"
#include "base/overloaded.h"
#include "base/text.h"
#include "front/check/calls.h"
#include "front/check/group_types.h"
#include "front/check/names.h"
#include "front/check/reductions.h"
#include "front/check/resolve.h"
#include "front/check/statements.h"
#include "front/check/types.h"
#include "front/syntax/parse.h"

namespace tessel::check {
namespace {

namespace fs = std::filesystem;

/// Visible everywhere without an import.
constexpr std::string_view kPreludes[] = {"reductions", "math", "quantiles", "nan", "sorting"};

SourceFile library_source(const syntax::Name& name) {
  std::vector<std::string> names;
  for (const EmbeddedFile& file : library_files()) {
    names.push_back(fs::path(file.name).stem());
    if (names.back() == name.text)
      return {fmt::format("stdlib/{}", file.name), std::string(file.text), true};
  }
  throw Mistake("bad-import", name.span, "the library has no part called `{}`", name.text)
      .help(suggest(
          name.text, names,
          fmt::format("to import a file of your own, write `import \"{}.tsl\"`", name.text)));
}

const SourceFile* find_kept(std::span<const SourceFile> kept, const fs::path& path) {
  for (const std::string name : {path, path.lexically_normal()})
    if (const auto found = std::ranges::find(kept, name, &SourceFile::name); found != kept.end())
      return &*found;
  return nullptr;
}

SourceFile imported_source(const Context& context, const syntax::Name& name,
                           std::span<const SourceFile> kept) {
  const fs::path path =
      fs::path(context.program.sources[name.span.file].name).parent_path() / name.text;
  if (const SourceFile* copy = find_kept(kept, path)) return *copy;
  try {
    if (std::error_code error; fs::is_regular_file(path, error)) {
      // `link/..` is not the folder that holds the link, so a path cannot always be shortened.
      const fs::path shorter = path.lexically_normal();
      const bool is_same =
          fs::equivalent(path.parent_path() / ".", shorter.parent_path() / ".", error);
      return {is_same ? shorter : path, read_file(path)};
    }
  } catch (const WorldError&) {  // Reported below, with the place of the import.
  }
  throw Mistake("bad-import", name.span, "the file {} cannot be read", path.string())
      .note("a path starts from the folder of the file that imports it");
}

void add_fields(const syntax::TypeExpr& type, syntax::Words& names) {
  for (const syntax::Name& field : type.field_names) names.insert(field.text);
  for (const syntax::TypeExpr& part : type.parts) add_fields(part, names);
}

void add_names(const Syntax& written, Syntax::Kind kind, syntax::Words& names) {
  if (written.kind == kind) names.insert(written.text);
  for (const Syntax& part : written.operands) add_names(part, kind, names);
}

/// What the user's files among the module's imports declare at their top level, and its fields.
syntax::Words imported_values(const Module& module) {
  syntax::Words names;
  for (const Module* other : module.imports) {
    if (other->is_library) continue;
    for (const syntax::Stmt& statement : other->syntax) {
      if (const auto* record = std::get_if<syntax::Record>(&statement.node))
        add_fields(record->fields, names);
      const auto* declare = std::get_if<syntax::Declare>(&statement.node);
      if (!declare) continue;
      for (const Syntax* pattern : declare->patterns())
        add_names(*pattern, Syntax::Kind::name, names);
      if (declare->type) add_fields(*declare->type, names);
      if (declare->value) add_names(*declare->value, Syntax::Kind::named, names);
    }
  }
  return names;
}

class Loader {
 public:
  Loader(Context& context, std::span<const SourceFile> kept) : context_(context), kept_(kept) {}

  Module& load(SourceFile source, Span import) {
    std::error_code error;
    const fs::path canonical =
        source.library ? fs::path() : fs::weakly_canonical(source.name, error);
    const auto [entry, is_new] = context_.modules.try_emplace(
        canonical.empty() ? fmt::format("{}{}", source.library, source.name) : canonical.string());
    Module& module = entry->second;
    if (!is_new && !std::ranges::count(order, &module))
      throw Mistake("bad-import", import, "this file imports itself, directly or through others")
          .help("move what they share into a file of its own");
    if (!is_new) return module;
    module.is_library = source.library;
    const bool needs_preludes =
        !source.library || !std::ranges::count(kPreludes, fs::path(source.name).stem().string());
    source.text = with_line_feeds(std::move(source.text));
    const FileId file = context_.program.sources.add(std::move(source));
    context_.modules_by_file[file] = &module;
    module.syntax = syntax::parse(context_.program.sources, file, context_.diagnostics);
    for (const syntax::Stmt& statement : module.syntax) {
      if (const auto* node = std::get_if<syntax::Import>(&statement.node))
        add_import(module, *node);
      if (std::holds_alternative<syntax::FlushSubnormals>(statement.node))
        context_.program.subnormals = Subnormals::flushed;
    }
    // Only now can `n // k` be seen to look like a division by an imported `k`.
    if (const auto values = imported_values(module);
        !module.is_library && !values.empty() && context_.diagnostics.empty())
      module.syntax = syntax::parse(context_.program.sources, file, context_.diagnostics, values);
    if (needs_preludes) add_preludes(module);
    put_users_files_first(module.imports);
    order.push_back(&module);
    return module;
  }

  std::vector<Module*> order;

 private:
  void add_import(Module& module, const syntax::Import& import) {
    attempt(context_, import.name.span, [&] {
      Module& other = load(import.is_path ? imported_source(context_, import.name, kept_)
                                          : library_source(import.name),
                           import.name.span);
      if (import.alias) {
        if (module.aliases.emplace(import.alias->text, &other).second) return;
        throw Mistake("duplicate-name", import.alias->span, "two imports are called `{}`",
                      import.alias->text);
      }
      module.direct_imports.insert(&other);
      if (!std::ranges::count(module.imports, &other)) module.imports.push_back(&other);
      for (Module* indirect : other.imports)
        if (!std::ranges::count(module.imports, indirect)) module.imports.push_back(indirect);
    });
  }

  void put_users_files_first(std::vector<Module*>& imports) const {
    const auto library = std::ranges::stable_partition(
        imports, [](const Module* module) { return !module->is_library; });
    std::ranges::sort(imports.begin(), library.begin(), std::greater(),
                      [&](Module* module) { return std::ranges::find(order, module); });
  }

  /// Imports the preludes last, so that anything else that is imported hides their names.
  void add_preludes(Module& module) {
    for (std::string_view name : kPreludes) {
      Module* prelude = &load(library_source({std::string(name)}), {});
      std::erase(module.imports, prelude);
      module.imports.push_back(prelude);
      if (name == kPreludes[0]) context_.prelude = prelude;
    }
  }

  Context& context_;
  std::span<const SourceFile> kept_;
};

/// Calls `visit` with the name and the entity of each function, reduction and record.
template <class Visit>
void for_each_definition(Context& context, Module& module, Visit visit) {
  context.names = {&module};
  for (const syntax::Stmt& statement : module.syntax) {
    attempt(context, statement.span, [&] {
      if (const auto* function = std::get_if<syntax::Function>(&statement.node))
        visit(function->name, FunctionName{function, &module});
      if (const auto* reduction = std::get_if<syntax::Reduction>(&statement.node))
        visit(reduction->name, ReductionName{reduction, &module});
      if (const auto* record = std::get_if<syntax::Record>(&statement.node))
        visit(record->name, RecordName{record, &module});
    });
  }
}

}  // namespace

std::vector<Module*> parse_modules(Context& context, SourceFile main,
                                   std::span<const SourceFile> kept) {
  declare_builtins(context);
  Loader loader(context, kept);
  loader.load(std::move(main), {});
  return loader.order;
}

void check_module(Context& context, Module& module) {
  if (!module.spellings.empty()) return;  // See `library_function`.
  resolve_names(context, module);
  for_each_definition(context, module, [&](const syntax::Name& name, Entity entity) {
    declare(context, name, std::move(entity));
  });
  for (const syntax::Stmt& statement : module.syntax) {
    const std::size_t before = context.program.main.size();
    check_statement(context, statement);
    for (const tree::Stmt& made : std::span(context.program.main).subspan(before))
      match(made.node, [&](const auto& node) {
        if constexpr (requires { node.variable; }) context.top_variables.insert(node.variable);
      });
  }
}

FunctionName library_function(Context& context, const std::string& part, std::string_view name) {
  Loader loader(context, {});
  for (auto& [path, known] : context.modules) loader.order.push_back(&known);
  Module& module = loader.load(library_source({part}), {});
  const Temporarily names(context.names, {});
  check_module(context, module);
  return std::get<FunctionName>(context.top_level.at(module.spellings.find(name)->second).entity);
}

void check_unused(Context& context, Module& module) {
  if (module.syntax.empty() || context.program.sources[module.syntax[0].span.file].library) return;
  auto check = Overloaded{
      [&](const syntax::Name& name, RecordName record) {
        if (!check_group_type(context, as_type(name))) check_record(context, record);
      },
      [&](const syntax::Name&, ReductionName reduction) {
        if (!is_used(context.reductions, reduction.syntax)) check_unused(context, reduction);
      },
      [&](const syntax::Name&, const FunctionName& function) { check_unused(context, function); }};
  collect(context, [&] { for_each_definition(context, module, check); });
}

}  // namespace tessel::check
