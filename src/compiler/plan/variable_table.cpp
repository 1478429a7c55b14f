#include "compiler/plan/variable_table.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/hash.h"

// The names below are stored. A member that is renamed must keep its old name here.
namespace tessel {

template <class Tag>
void to_json(nlohmann::json& json, const Id<Tag>& id) {
  json = id.value;
}
template <class Tag>
void from_json(const nlohmann::json& json, Id<Tag>& id) {
  json.get_to(id.value);
}

NLOHMANN_JSON_SERIALIZE_ENUM(Type::Kind, {{Type::Kind::boolean, "bool"},
                                          {Type::Kind::i32, "i32"},
                                          {Type::Kind::i64, "int"},
                                          {Type::Kind::f32, "f32"},
                                          {Type::Kind::f64, "f64"},
                                          {Type::Kind::c64, "c64"},
                                          {Type::Kind::c128, "c128"},
                                          {Type::Kind::tuple, "tuple"},
                                          {Type::Kind::small, "small"},
                                          {Type::Kind::region, "region"},
                                          {Type::Kind::string, "string"},
                                          {Type::Kind::table, "table"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Storage, {{Storage::automatic, "automatic"},
                                       {Storage::dense, "dense"},
                                       {Storage::sparse, "sparse"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Type, kind, length, fields, name, field_names)

namespace plan {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Array, name, element, rank, factors, storage, is_operator,
                                   is_queried, keeps_zero_signs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Component::Place, dimension, position, extent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Component, array, places)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Call, slots_begin, own_arrays)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Renumber::Along, array, dimension, is_of_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Renumber, elements, nodes, in_new_order)

using nlohmann::json;

inline void to_json(json& entry, const Named& named) {
  entry = {{"name", named.name},
           {"type", named.type},
           {"components", named.components},
           {"is_changing", named.is_changing},
           {"lags", named.lags}};
  if (named.slot) entry["slot"] = *named.slot;
}
inline void from_json(const json& entry, Named& named) {
  named = {
      .name = entry.at("name"), .is_changing = entry.at("is_changing"), .lags = entry.at("lags")};
  entry.at("type").get_to(named.type);
  entry.at("components").get_to(named.components);
  if (entry.contains("slot")) named.slot = entry.at("slot").get<Slot>();
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Epilogue, variables, intact, shared, lagging)

namespace {

std::string checksum_of(const json& table) {
  return fmt::format("{:016x}", hash_text(table.dump()));
}

}  // namespace

std::string write_variable_table(const Plan& plan, const Epilogues& epilogues) {
  json pauses = json::array(), renumberings = json::array();
  for (const auto& [step, epilogue] : epilogues) {
    json& pause = pauses.emplace_back(epilogue);
    pause["step"] = step;
    if (const auto* call = std::get_if<Call>(&plan.steps[step].action)) pause["call"] = *call;
  }
  for (const Step& step : plan.steps) {
    const auto* renumber = std::get_if<Renumber>(&step.action);
    if (renumber && renumber->kind == Renumber::Kind::begin) renumberings.push_back(*renumber);
  }
  json table{{"frame_bytes", plan.frame_bytes},
             {"arrays", plan.arrays.items},
             {"pauses", pauses},
             {"renumberings", renumberings}};
  table = json::parse(table.dump(-1, ' ', false, json::error_handler_t::replace));  // To UTF-8.
  table["checksum"] = checksum_of(table);
  return table.dump() + "\n";
}

std::optional<Outline> read_variable_table(const std::string& text) try {
  json table = json::parse(text);
  const std::string checksum = table.at("checksum");
  table.erase("checksum");
  if (checksum != checksum_of(table)) return std::nullopt;

  Outline outline;
  Plan& plan = outline.plan;
  plan.sources.add({});  // For the spans of messages.
  table.at("frame_bytes").get_to(plan.frame_bytes);
  table.at("arrays").get_to(plan.arrays.items);
  for (Array& array : plan.arrays.items)
    array.below = array.above = std::vector<std::int64_t>(array.rank);
  for (const json& pause : table.at("pauses")) {
    const auto step = pause.at("step").get<StepId>();
    pause.get_to(outline.epilogues[step]);
    plan.steps.items.resize(step.value + 1);
    if (pause.contains("call")) plan.steps[step].action = pause.at("call").get<Call>();
  }
  for (const json& entry : table.at("renumberings")) {
    Renumber renumber{.kind = Renumber::Kind::begin};
    plan.steps.add({entry.get_to(renumber)});
  }
  return outline;
} catch (const json::exception&) {
  return std::nullopt;
}

}  // namespace plan
}  // namespace tessel
