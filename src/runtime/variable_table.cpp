#include "runtime/variable_table.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tessel::runtime {
namespace {

using nlohmann::json;

/// Adds each number of a value as [name, type, offset], so a reader need not know how types lie.
void add_fields(json& fields, const Type& type, const std::string& name, std::size_t offset) {
  if (type.kind == Type::Kind::tuple) {
    for (std::size_t i = 0; i < type.fields.size(); ++i)
      add_fields(fields, type.fields[i],
                 name + "." + (type.field_names.empty() ? std::to_string(i) : type.field_names[i]),
                 offset + offset_of(type, i));
  } else {
    fields.push_back({name, to_string(type), offset});
  }
}

json describe(const std::string& name, const Type& type) {
  json entry{{"name", name}, {"type", to_string(type)}, {"bytes", size_of(type)}};
  if (type.kind == Type::Kind::tuple) add_fields(entry["fields"], type, "", 0);
  return entry;
}

}  // namespace

std::string variable_table(Worker& worker, const plan::Iteration& iteration,
                           const std::function<std::uint64_t(const Instance&)>& first_key_of) {
  json scalars = json::array(), arrays = json::array();
  for (const plan::NamedScalar& scalar : iteration.scalars) {
    scalars.push_back(describe(scalar.name, scalar.type));
    scalars.back()["offset"] = scalar.slot.value;
  }
  for (const plan::ArrayId id : iteration.live) {
    const plan::Array& array = worker.plan.arrays[id];
    const Instance* instance = worker.instances.name(id).get();
    if (array.is_temporary || !instance) continue;
    json entry = describe(array.name, array.element);
    for (const kernel::Range& range : std::span(instance->region.ranges).first(array.rank))
      entry["region"].push_back({range.first, range.count, range.stride});
    entry["lags"] = std::ranges::count(iteration.lagging, id) > 0;
    if (instance->version() == 0) {
      entry["values"] = "zeros";
    } else if (instance->is_as_read()) {
      entry["values"] = "file";
      entry["file"] = to_string(instance->origin->location);
    } else {
      entry["values"] = instance->is_sparse() ? "entries" : "boxes";
      entry["key"] = first_key_of(*instance);
    }
    arrays.push_back(std::move(entry));
  }
  return json{{"scalars", scalars}, {"arrays", arrays}}.dump(-1, ' ', false,
                                                             json::error_handler_t::replace);
}

}  // namespace tessel::runtime
