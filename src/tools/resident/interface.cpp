#include "tools/resident/interface.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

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

void add_names(const syntax::Expr& expr, std::set<std::string>& names) {
  if (expr.kind == syntax::Expr::Kind::name) names.insert(expr.text);
  for (const syntax::Expr& operand : expr.operands) add_names(operand, names);
}

void add_names(const syntax::TypeExpr& type, std::set<std::string>& names) {
  if (type.extent) add_names(*type.extent, names);
  if (type.border) add_names(*type.border, names);
  for (const syntax::TypeExpr& part : type.parts) add_names(part, names);
}

Entry entry_of(const syntax::Function& function, const std::string& source) {
  const auto text = [&](Span span) { return source.substr(span.begin, span.end - span.begin); };
  Entry entry{.name = function.name.text, .span = function.name.span};
  if (syntax::returns_value(function.body)) entry.result = Entry::Result::array;
  for (const syntax::Parameter& parameter : function.parameters) {
    const syntax::TypeExpr& type = parameter.type;
    if (type.kind == TypeKind::function || type.kind == TypeKind::region || type.is_string()) {
      if (!parameter.default_value) {
        entry.obstacle =
            fmt::format("its parameter `{}` is not a number or an array", parameter.name.text);
        continue;
      }
      entry.fixed.push_back(
          {parameter.name.text,
           fmt::format("{} {} = {}", type.kind == TypeKind::region ? "region" : "let",
                       parameter.name.text, text(parameter.default_value->span))});
      continue;
    }
    Parameter& added =
        entry.parameters.emplace_back(Parameter{.name = parameter.name.text,
                                                .type = text(type.span),
                                                .is_array = type.kind == TypeKind::array,
                                                .is_inout = parameter.inout});
    add_names(type, added.type_uses);
    if (added.is_array) added.region = text(type.extent->span);
    if (!parameter.default_value) continue;
    added.default_value = text(parameter.default_value->span);
    add_names(*parameter.default_value, added.default_uses);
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
  for (const FileId file : sources.ids()) {
    if (sources[file].library) continue;
    for (const syntax::Stmt& statement : syntax::parse(sources, file, none)) {
      if (const auto* function = std::get_if<syntax::Function>(&statement.node);
          function && !function->library && file == own)
        interface.entries.push_back(entry_of(*function, sources[file].text));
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
