#include "tools/resident/interface.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "front/syntax/parse.h"

namespace tessel::resident {
namespace {

using TypeKind = syntax::TypeExpr::Kind;

/// The first place where `name` is a whole item in the brackets of an array parameter. A named
/// region may have any number of dimensions, so the place is counted from an end that has none in
/// between.
std::optional<GenericRegion> find_region(const syntax::Function& function,
                                         const std::string& name) {
  const auto is_one_dimension = [&](const syntax::Expr& item) {
    return item.op == syntax::Operator::range ||
           std::ranges::any_of(function.generics, [&](const syntax::Name& generic) {
             return item.is_name(generic.text);
           });
  };
  std::optional<GenericRegion> guess;
  for (const syntax::Parameter& parameter : function.parameters) {
    if (parameter.type.kind != TypeKind::array || parameter.default_value) continue;
    const auto& items = parameter.type.extent->operands;
    const auto item =
        std::ranges::find_if(items, [&](const auto& one) { return one.is_name(name); });
    if (item == items.end()) continue;
    const GenericRegion from_start{name, parameter.name.text, int(item - items.begin())};
    if (std::all_of(items.begin(), item, is_one_dimension)) return from_start;
    if (std::all_of(item, items.end(), is_one_dimension))
      return GenericRegion{name, parameter.name.text, int(item - items.end())};
    if (!guess) guess = from_start;
  }
  return guess;
}

/// A name that is called, as in `max(a, b)` or `max[R](a)`, cannot mean a value.
struct Use {
  std::string name;
  bool is_called = false;
  bool is_index = false;  // A bracket around it declares it, unless it is a direction.
};
using Names = std::map<Span, Use>;

bool is_pattern(const syntax::Expr& expr) {
  using Kind = syntax::Expr::Kind;
  return expr.kind == Kind::name ||
         (expr.kind == Kind::tuple && std::ranges::all_of(expr.operands, is_pattern));
}

void add_names(const syntax::Expr& expr, Names& names, bool is_called = false);

/// Marks the indices that `bracket` declares: there, in its clauses, and in what is reduced.
void mark_indices(const syntax::Expr& bracket, std::span<const syntax::Expr> inputs, Names& names) {
  Names declared, within;
  for (const syntax::Expr& item : bracket.operands) {
    if (item.op == syntax::Operator::in && is_pattern(item.operands[0]))
      add_names(item.operands[0], declared);
    if (item.is_clause()) add_names(item, within);
  }
  for (const syntax::Expr& input : inputs) add_names(input, within);
  within.insert(declared.begin(), declared.end());
  for (const auto& [span, use] : within)
    for (const auto& [place, index] : declared)
      names.at(span).is_index |= !use.is_called && use.name == index.name;
}

void add_names(const syntax::Expr& expr, Names& names, bool is_called) {
  using Kind = syntax::Expr::Kind;
  if (expr.kind == Kind::name) names[expr.span] = {expr.text, is_called};
  bool calls_first = expr.kind == Kind::call || (expr.kind == Kind::subscript && is_called);
  for (const syntax::Expr& operand : expr.operands)
    add_names(operand, names, std::exchange(calls_first, false));
  if (expr.kind == Kind::bracket) mark_indices(expr, {}, names);
  if (expr.kind == Kind::call && expr.operands[0].kind == Kind::subscript)
    mark_indices(expr.operands[0].operands[1], std::span(expr.operands).subspan(1), names);
}

void add_names(const syntax::TypeExpr& type, Names& names) {
  if (type.extent) add_names(*type.extent, names);
  if (type.border) add_names(*type.border, names);
  for (const syntax::TypeExpr& part : type.parts) add_names(part, names);
}

/// The array that a parameter's default gives. A call is made once, and its result is named.
std::string default_array(const syntax::Parameter& parameter, const std::string& spelt) {
  const bool is_name = parameter.default_value->kind == syntax::Expr::Kind::name;
  return is_name ? spelt : "caller_default_" + parameter.name.text;
}

/// Spells a function's types and defaults for the driver, where all its parameters share a scope.
class Speller {
 public:
  Speller(const syntax::Function& function, const std::string& source,
          const std::set<std::string>& are_their_defaults)
      : source_(source) {
    std::set<std::string> in_defaults;
    for (const syntax::Parameter& parameter : function.parameters) {
      Names names;
      if (parameter.default_value) add_names(*parameter.default_value, names);
      for (const auto& [span, use] : names) in_defaults.insert(use.name);
      const std::string& name = parameter.name.text;
      Local local{name, in_defaults.contains(name) ? "caller_names_" + name : name,
                  parameter.type.kind == TypeKind::function};
      // A function or an array cannot be given a second name, so its default stands in its place.
      if (std::set<std::string> uses;
          parameter.default_value && (local.is_function || are_their_defaults.contains(name)))
        local.spelling = spell(*parameter.default_value, Part::default_value, locals_.size(), uses);
      local.is_its_default = are_their_defaults.contains(name);
      if (local.is_its_default) local.spelling = default_array(parameter, local.spelling);
      locals_.push_back(std::move(local));
    }
  }

  const std::string& local(std::size_t parameter) const { return locals_[parameter].spelling; }

  /// A parameter's type sees all the others, and its default those before it. Adds the ones that it
  /// names to `uses`.
  enum class Part { type, default_value };
  std::string spell(const auto& written, Part part, std::size_t parameter,
                    std::set<std::string>& uses) const {
    Names names;
    add_names(written, names);
    std::string text;
    std::size_t done = written.span.begin;
    for (const auto& [span, use] : names) {
      std::string spelt = use.name;
      for (std::size_t i = 0; i < (part == Part::type ? locals_.size() : parameter); ++i) {
        const auto& [name, local, is_function, is_its_default] = locals_[i];
        if (i == parameter) continue;
        // An index must not hide the program's array that stands in a parameter's place.
        if (use.is_index && is_its_default &&
            (use.name == name || use.name == local || "caller_names_" + use.name == local)) {
          spelt = "caller_index_" + use.name;
          break;
        }
        if (name != use.name || (use.is_called && !is_function)) continue;
        if (!is_function) uses.insert(name);
        spelt = local;
      }
      if (spelt == use.name) continue;
      const std::size_t at = source_.find(use.name, span.begin);  // The span may have brackets.
      text += source_.substr(done, at - done) + spelt;
      done = at + use.name.size();
    }
    return text + source_.substr(done, written.span.end - done);
  }

 private:
  struct Local {
    std::string name, spelling;
    bool is_function, is_its_default = false;
  };

  const std::string& source_;
  std::vector<Local> locals_;
};

bool is_marked(const syntax::TypeExpr& type) {
  return type.border || type.storage == Storage::sparse;
}

std::string element_in(const syntax::TypeExpr& type, const std::string& source) {
  if (type.kind != TypeKind::array) return "";
  const Span span = type.parts[0].span;
  return source.substr(span.begin, span.end - span.begin);
}

struct Mark {
  std::string element;  // As it is written.
  bool is_sparse;
};

Mark mark_in(const syntax::TypeExpr& type, const std::string& source) {
  return {element_in(type, source), type.storage == Storage::sparse};
}

/// The arrays and the functions that may give a border or the word `sparse` to a parameter.
using Marked = std::map<std::string, Mark>;

/// Only a name or a call hands on a border or the word `sparse`.
std::optional<Mark> mark_of(const syntax::Expr& value, const Marked& marked) {
  const syntax::Expr& head = value.kind == syntax::Expr::Kind::call ? value.operands[0] : value;
  if (head.kind != syntax::Expr::Kind::name || !marked.contains(head.text)) return std::nullopt;
  return marked.at(head.text);
}

Marked marked_names(const Sources& sources, const std::map<FileId, syntax::Block>& files) {
  Marked marked;
  for (const auto& [file, statements] : files)
    for (const syntax::Stmt& statement : statements)
      if (const auto* function = std::get_if<syntax::Function>(&statement.node);
          function && function->result && is_marked(*function->result))
        marked[function->name.text] = mark_in(*function->result, sources[file].text);
  const Marked functions = marked;
  for (const auto& [file, statements] : files)
    for (const syntax::Stmt& statement : statements) {
      const auto* declare = std::get_if<syntax::Declare>(&statement.node);
      if (!declare) continue;
      const auto given = declare->value ? mark_of(*declare->value, functions) : std::nullopt;
      if (!given && !(declare->type && is_marked(*declare->type))) continue;
      for (const syntax::Expr* pattern : declare->patterns())
        marked[pattern->text] =
            declare->type ? mark_in(*declare->type, sources[file].text) : *given;
    }
  return marked;
}

/// What a call makes of a parameter's default.
struct OwnDefault {
  bool is_taken_as_it_is;  // Without giving it another element or border.
  bool is_sparse;
};

/// Of the parameters that need theirs.
std::map<std::string, OwnDefault> own_defaults(const syntax::Function& function,
                                               const std::string& source, Marked marked,
                                               const std::set<std::string>& left_out) {
  std::map<std::string, OwnDefault> found;
  for (const syntax::Parameter& parameter : function.parameters) {
    const std::string& name = parameter.name.text;
    Mark mark = mark_in(parameter.type, source);
    if (parameter.type.kind == TypeKind::array && parameter.default_value)
      if (const auto given = mark_of(*parameter.default_value, marked); given || parameter.inout) {
        const bool fits =
            parameter.inout || (given->element == mark.element && !parameter.type.border);
        if (given && left_out.contains(name))
          mark.is_sparse = given->is_sparse || (mark.is_sparse && !fits);
        found[name] = {fits, mark.is_sparse};
      }
    marked.erase(name);
    if (found.contains(name) || is_marked(parameter.type)) marked[name] = mark;
  }
  return found;
}

Entry entry_of(const syntax::Function& function, const std::string& source, const Marked& marked,
               const std::set<std::string>& left_out = {}) {
  const std::map<std::string, OwnDefault> own = own_defaults(function, source, marked, left_out);
  std::set<std::string> are_their_defaults = left_out;
  std::erase_if(are_their_defaults,
                [&](const std::string& name) { return !own.at(name).is_taken_as_it_is; });
  const Speller speller(function, source, are_their_defaults);
  Entry entry{.kind = left_out.empty() ? Entry::Kind::function : Entry::Kind::variant,
              .name = function.name.text,
              .span = function.name.span};
  if (syntax::returns_value(function.body)) entry.result = Entry::Result::array;
  for (std::size_t i = 0; i < function.parameters.size(); ++i) {
    const syntax::Parameter& parameter = function.parameters[i];
    const syntax::TypeExpr& type = parameter.type;
    Parameter added{.name = parameter.name.text,
                    .local = speller.local(i),
                    .is_array = type.kind == TypeKind::array,
                    .is_inout = parameter.inout,
                    .needs_own_default = own.contains(parameter.name.text),
                    .is_left_out = left_out.contains(parameter.name.text)};
    if (parameter.default_value)
      added.default_value =
          speller.spell(*parameter.default_value, Speller::Part::default_value, i, added.uses);
    added.argument =
        added.is_left_out ? default_array(parameter, *added.default_value) : added.local;
    if (type.kind != TypeKind::function && type.kind != TypeKind::region && !type.is_string()) {
      added.type = speller.spell(type, Speller::Part::type, i, added.uses);
      if (added.is_array)
        added.region = speller.spell(*type.extent, Speller::Part::type, i, added.uses);
      if (added.is_left_out) {  // An array that is converted keeps its marks, as in any call.
        const auto spell = [&](const auto& part) {
          return speller.spell(part, Speller::Part::type, i, added.uses);
        };
        added.type =
            fmt::format("{}{} {} border {}", own.at(added.name).is_sparse ? "sparse " : "",
                        added.region, spell(type.parts[0]),
                        type.border ? spell(*type.border) : "like(" + added.argument + ")");
      }
      entry.parameters.push_back(std::move(added));
    } else if (!added.default_value) {
      entry.obstacle = fmt::format("its parameter `{}` is not a number or an array", added.name);
    } else if (type.kind != TypeKind::function) {
      entry.fixed.push_back(
          {added.name,
           fmt::format("{} {} = {}", type.kind == TypeKind::region ? "region" : "let", added.local,
                       *added.default_value),
           added.uses});
    }
  }
  for (const syntax::Name& generic : function.generics) {
    if (const auto region = find_region(function, generic.text))
      entry.regions.push_back(*region);
    else
      entry.obstacle =
          fmt::format("its generic `{}` is not the region of an array parameter", generic.text);
  }
  return entry;
}

/// What each of a function's variants leaves out. Each is compiled, so of many parameters it is
/// all.
std::vector<std::set<std::string>> choices_to_leave_out(const Entry& function) {
  constexpr int kMostToCombine = 3;
  std::set<std::string> all;
  for (const Parameter& parameter : function.parameters)
    if (parameter.needs_own_default) all.insert(parameter.name);
  if (all.size() > kMostToCombine) return {all};
  std::vector<std::set<std::string>> choices;
  for (const std::string& name : all) {
    for (std::set<std::string> choice : std::vector(choices)) {
      choice.insert(name);
      choices.push_back(std::move(choice));
    }
    choices.push_back({name});
  }
  return choices;
}

}  // namespace

int Interface::request_length() const {
  std::size_t most = 0;
  for (const Entry& entry : entries)
    most = std::max(most, entry.parameters.size() + entry.regions.size());
  return 1 + most;
}

std::string Interface::to_json() const {
  constexpr const char* kResults[] = {"none", "value", "array"};
  nlohmann::json all{{"functions", nlohmann::json::object()}, {"inputs", nlohmann::json::array()}};
  for (const Entry& entry : entries) {
    if (entry.kind == Entry::Kind::variant) continue;
    if (entry.kind == Entry::Kind::input) {
      all["inputs"].push_back(entry.name);
      if (!entry.parameters[0].has_fields) all["plain_inputs"].push_back(entry.name);
      continue;
    }
    nlohmann::json parameters = nlohmann::json::array();
    for (const Parameter& each : entry.parameters)
      parameters.push_back({{"name", each.name},
                            {"array", each.is_array},
                            {"inout", each.is_inout},
                            {"element", each.element},
                            {"fields", each.has_fields},
                            {"optional", each.default_value.has_value()}});
    all["functions"][entry.name] = {{"parameters", parameters},
                                    {"result", kResults[int(entry.result)]}};
  }
  return all.dump();
}

const Entry* Interface::find_input(const std::string& name) const {
  const auto found = std::ranges::find_if(entries, [&](const Entry& entry) {
    return entry.kind == Entry::Kind::input && entry.name == name;
  });
  return found == entries.end() ? nullptr : &*found;
}

Interface interface_of(const Sources& sources) {
  const FileId own{0};
  std::vector<Diagnostic> none;
  std::multiset<std::string> declared;
  Interface interface;
  std::map<FileId, syntax::Block> files;
  for (const FileId file : sources.ids())
    if (!sources[file].library) files[file] = syntax::parse(sources, file, none);
  const Marked marked = marked_names(sources, files);
  for (const auto& [file, statements] : files) {
    for (const syntax::Stmt& statement : statements) {
      if (const auto* function = std::get_if<syntax::Function>(&statement.node);
          function && !function->library && file == own) {
        interface.entries.push_back(entry_of(*function, sources[file].text, marked));
        for (const auto& left_out : choices_to_leave_out(interface.entries.back()))
          interface.entries.push_back(entry_of(*function, sources[file].text, marked, left_out));
      }
      const auto* declare = std::get_if<syntax::Declare>(&statement.node);
      if (!declare) continue;
      for (const syntax::Expr* pattern : declare->patterns()) declared.insert(pattern->text);
      const std::string& name = declare->pattern.text;
      if (declare->kind == syntax::Declare::Kind::input && !interface.find_input(name))
        interface.entries.push_back({.kind = Entry::Kind::input,
                                     .name = name,
                                     .span = statement.span,
                                     .parameters = {{name}}});
    }
  }
  // The driver replaces an input by its name.
  for (Entry& entry : interface.entries)
    if (entry.span.file != own && declared.count(entry.name) > 1)
      entry.obstacle = "it is imported, and another file declares that name too";
  return interface;
}

}  // namespace tessel::resident
