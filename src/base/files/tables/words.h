// All the words that the reader of tables knows. Everything else goes by the places and the kinds
// of cells. A word never chooses a column: it marks a line as no row or no header, or settles a
// doubt.
#pragma once

#include "base/files/tables/cells.h"

namespace tessel::files {

/// Of a word beside a name: one of the commonest units, such as `km/s`, or any word in brackets.
bool is_unit(std::string_view cell);

/// Of a cell by itself, which must be made of known units or be a format such as `hh:mm`. `K` and
/// `NM` are as often flags, `m` and `nm` sometimes are, and `km` never is. Brackets add one degree.
enum class Unit { none, or_flag, perhaps, surely };
Unit unit_in(std::string_view cell);
/// Such as `-` or `[-]`.
bool says_no_unit(std::string_view cell);
/// The label of a line of units.
bool says_units(std::string_view cell);

/// What people and spreadsheets put where a number is lacking, such as `n.a.` or `#REF!`.
bool stands_for_a_number(std::string_view cell);

/// It starts with a letter, and is neither a value nor in the place of one.
bool is_word(std::string_view cell);

/// Whether these are the words of a sentence, such as `Sorted by depth` or `depth dt=0.01`, rather
/// than names or a row. A comment is sooner taken for one.
bool is_sentence(const Cells& words, bool is_in_comment = false);

/// Words, of which one has a capital, and a year: `Survey 2020`.
bool is_dated_title(const Cells& words);

/// Like the `Columns` of `# Columns: x y`.
bool introduces_names(std::string_view plain_name);

bool names_a_time_of_day(std::string_view plain_name);

/// `Mean` and `Grand total` are surely labels of a summary. `MIN`, `Max` and `median` may be a
/// station, a person or a method.
enum class Summary { none, perhaps, surely };
Summary summary_in(std::string_view cell);
bool says_total(std::string_view cell);

}  // namespace tessel::files
