#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// The type of a value. Arrays, regions and functions are not values.
Type check_type(Context& context, const syntax::TypeExpr& type);
Type check_record(Context& context, RecordName record);

/// `wide T`: each number in it has 64 bits, and a complex one twice that.
Type widened(const Type& type);
Type with_wide_integers(const Type& type);

/// The length of a small array.
std::int64_t check_length(Context& context, const Syntax& length);

/// Throws unless a tuple or small array can be laid out and has a reasonable size.
void require_storable(Context& context, const Type& type, Span span);

/// Unlike `to_string`, this differs for any two types that differ.
std::string type_key(const Type& type);

}  // namespace tessel::check
