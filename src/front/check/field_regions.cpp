#include "front/check/field_regions.h"

#include <algorithm>

#include "front/check/groups.h"

namespace tessel::check {
namespace {

/// The name, then the caller's for it, and so on. A tied function has no names of its own here,
/// since it is a part of the formula that calls it.
std::vector<DimensionName> lineage_of(const Context& context, DimensionName name) {
  std::vector<DimensionName> lineage;
  while (true) {
    const DimensionName origin = context.dimensions[name].origin;
    const DimensionFacts& facts = context.dimensions[origin];
    if (!facts.is_tied) lineage.push_back(origin);
    if (!facts.passed) return lineage;
    facts.is_seen_through = true;
    name = *facts.passed;
  }
}

/// Of two dimensions, from the least alike. Plain ranges have no names to go by.
enum class Likeness {
  different,
  one_plain_range,
  plain_ranges_of_two_generics,
  plain_ranges_of_one_generic,
  plain_ranges,
  two_generics,  // They were passed the same dimension.
  same,
};

Likeness likeness(const Context& context, DimensionName name, DimensionName own,
                  const Field& field) {
  if (field.shared_names.contains(own)) return Likeness::different;
  if (name != 0 && context.dimensions[name].origin == context.dimensions[own].origin)
    return Likeness::same;
  const auto one = lineage_of(context, name), other = lineage_of(context, own);
  const auto has = [](const auto& lineage, DimensionName wanted) {
    return wanted != 0 && std::ranges::count(lineage, wanted) > 0;
  };
  if (std::ranges::any_of(field.shared_names, [&](DimensionName n) { return has(one, n); }))
    return Likeness::different;
  if (has(one, other.front()) || has(other, one.front())) return Likeness::same;
  if (has(one, other.back())) return Likeness::two_generics;
  if (one.back() != 0 && other.back() != 0) return Likeness::different;
  if (one.back() != other.back()) return Likeness::one_plain_range;
  if (one.front() != 0 && other.front() != 0) return Likeness::plain_ranges_of_two_generics;
  return one.front() != other.front() ? Likeness::plain_ranges_of_one_generic
                                      : Likeness::plain_ranges;
}

Likeness best_likeness(const Context& context, const std::set<DimensionName>& names,
                       const std::set<DimensionName>& own_names, const Field& field) {
  Likeness best = Likeness::different;
  for (const DimensionName name : names)
    for (const DimensionName own : own_names)
      best = std::max(best, likeness(context, name, own, field));
  return best;
}

}  // namespace

Relation relation_to(const Context& context, const Shape& shape, const FieldNames& names,
                     const Field& field) {
  if (!agree(shape, field.shape)) return Relation::unrelated;
  Likeness best = Likeness::different;
  for (std::size_t i = 0; i < std::min(names.size(), field.names.size()); ++i) {
    if (names[i].empty() || field.names[i].empty()) continue;
    const Likeness found = best_likeness(context, names[i], field.names[i], field);
    if (found == Likeness::different) return Relation::unrelated;
    best = std::max(best, found);
  }
  // Plain ranges are told apart only by their records.
  const bool is_spelt_alike = spell(shape) == spell(field.shape);
  const bool is_one_record = is_spelt_alike && !shape.record.empty();
  switch (best) {
    case Likeness::same:
      return Relation::same;
    case Likeness::two_generics:
      return Relation::unclear;
    case Likeness::plain_ranges:
      return is_spelt_alike ? Relation::same : Relation::unrelated;
    case Likeness::plain_ranges_of_one_generic:
      if (is_one_record) return Relation::same;
      return is_spelt_alike ? Relation::unclear : Relation::unrelated;
    case Likeness::plain_ranges_of_two_generics:
      return is_one_record ? Relation::unclear : Relation::unrelated;
    default:
      return Relation::unrelated;
  }
}

bool has_field(const Context& context, const Group& group, const Field& field) {
  return relation_to(context, group.shape, names_in(context, group), field) == Relation::same;
}

bool is_field_dimension(const Context& context, DimensionName name, const Field& field) {
  return std::ranges::any_of(field.names, [&](const std::set<DimensionName>& own) {
    return best_likeness(context, {name}, own, field) >= Likeness::plain_ranges;
  });
}

void note_passed_names(Context& context, std::span<const DimensionName> own,
                       std::span<const DimensionName> passed) {
  for (std::size_t i = 0; i < own.size(); ++i) {
    context.dimensions[own[i]].passed = passed[i];
    context.dimensions[own[i]].is_tied = context.names.tie != nullptr;
  }
}

bool suits_names(const Context& context, const Instantiation& instance,
                 std::span<const DimensionName> passed) {
  // A recursive call passes names that the instance itself has made.
  return !instance.finished ||
         std::ranges::equal(instance.own_names, passed, [&](DimensionName own, DimensionName name) {
           const DimensionFacts& facts = context.dimensions[own];
           return !facts.is_seen_through || facts.passed == name;
         });
}

}  // namespace tessel::check
