// Whether a group lies over the regions that an index of one field runs over. Only then does the
// index pick a field of that group too.
//
// This goes by the names of dimensions, field by field, and never by sizes. A generic region stands
// for whatever was passed for it, so a formula means the same in a generic function as written out.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

enum class Relation {
  unrelated,
  unclear,  // As for two generic regions that were passed the same one.
  same,
};

/// Of a group with this shape and these dimensions to the regions that `field` is one of.
Relation relation_to(const Context& context, const Shape& shape, const FieldNames& names,
                     const Field& field);
inline bool are_related(const Context& context, const Field& one, const Field& other) {
  return relation_to(context, one.shape, one.names, other) != Relation::unrelated;
}
bool has_field(const Context& context, const Group& group, const Field& field);
/// Whether the dimension is one of those regions', and not one that all the fields share.
bool is_field_dimension(const Context& context, DimensionName name, const Field& field);

/// Notes what was `passed` for the names that the present function has made its `own`.
void note_passed_names(Context& context, std::span<const DimensionName> own,
                       std::span<const DimensionName> passed);
/// Whether the instance means the same if it is `passed` these names.
bool suits_names(const Context& context, const Instantiation& instance,
                 std::span<const DimensionName> passed);

}  // namespace tessel::check
