// The types of groups: tuples and records with arrays in them, and arrays over several regions.
#pragma once

#include "front/check/groups.h"

namespace tessel::check {

struct WrittenFields {
  Shape shape;
  std::vector<syntax::TypeExpr> types;
};
/// Nothing, unless `type` is a tuple or a record with an array in it.
std::optional<WrittenFields> written_fields(Context& context, const syntax::TypeExpr& type);

struct FieldType {
  Type type;                     // Of the value or the elements.
  std::optional<Region> region;  // Of an array.
  BorderRule border;
  Storage storage = Storage::automatic;
};
struct GroupType {
  Shape shape;
  std::vector<FieldType> fields;
};
/// Nothing if it is the type of a value or of one array.
std::optional<GroupType> check_group_type(Context& context, const syntax::TypeExpr& type);
/// That of a copy. A record's arrays keep their borders and storage.
GroupType type_of(const Context& context, const Group& group);

}  // namespace tessel::check
