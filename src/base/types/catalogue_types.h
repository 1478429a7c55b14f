// The two kinds of cell that a catalogue has besides numbers. Each is a record of integers under a
// name that no program can declare, so only the checker, `print` and the files know of them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types/type.h"

namespace tessel {

/// What a `string` is inside an array or a tuple: its bytes, padded with zeros, and then the line
/// of the table that it was read from, or 0. That line is only for messages.
Type short_string_type();
bool is_short_string(const Type& type);
constexpr std::size_t kShortStringBytes = 56;
constexpr std::string_view kLineField = "from line";

/// Nothing if the text is too long.
std::optional<Bytes> to_short_string(std::string_view text, std::int64_t line = 0);
std::string_view text_of_short_string(const std::byte* value);

/// `utc`: microseconds since 1970 without leap seconds, as NumPy's `datetime64[us]`.
Type utc_type();
bool is_utc(const Type& type);
constexpr std::int64_t kNoTime = INT64_MIN;

inline bool is_catalogue_type(const Type& type) { return is_short_string(type) || is_utc(type); }

/// Only a date that starts with its year has one meaning by itself.
enum class DateOrder { year_first, day_first, month_first };

/// Of `2026-03-14`, `2026/03/14 09:26`, `2026-03-14T09:26:53.589Z`, `...+01:00`, or `NaT`. A 60th
/// second is the first of the next minute, and a fraction is rounded to microseconds.
std::optional<std::int64_t> parse_utc(std::string_view text,
                                      DateOrder order = DateOrder::year_first);
/// As `2026-03-14T09:26:53.589000Z`, or `NaT`.
std::string format_utc(std::int64_t microseconds);

}  // namespace tessel
