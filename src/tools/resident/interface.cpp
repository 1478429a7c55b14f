#include "tools/resident/interface.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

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

Entry entry_of(const syntax::Function& function) {
  Entry entry{.name = function.name.text, .span = function.name.span};
  for (const syntax::Parameter& parameter : function.parameters) {
    if (can_be_given(parameter))
      entry.parameters.push_back({parameter.name.text, parameter.type.kind == TypeKind::array,
                                  parameter.inout, parameter.default_value.has_value()});
    else if (!parameter.default_value)
      entry.obstacle =
          fmt::format("its parameter `{}` is not a number or an array", parameter.name.text);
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
                            {"optional", each.has_default}});
    all["functions"][entry.name] = {{"parameters", parameters},
                                    {"result", kResults[int(entry.call.result)]}};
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
        interface.entries.push_back(entry_of(*function));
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
