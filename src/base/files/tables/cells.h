// The cells of a table of text, and the numbers in them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tessel::files {

/// In the order in which they are tried. A space stands for any run of spaces and tabs.
inline constexpr std::string_view kSeparators = ";\t|, ";

using Cells = std::vector<std::string_view>;

/// Cuts a row into cells, without the spaces and quotes around them. Returns false if a quote is
/// still open at its end, so that the row goes on in the next line.
bool split_cells(std::string_view row, char separator, Cells& cells);
Cells cells_of(std::string_view row, char separator);

/// It has nothing but spaces and separators.
bool is_blank(std::string_view line);
/// It is not blank, but has only such signs as draw a rule.
bool is_all_signs(std::string_view line);
/// It starts with # or %, and not with a spreadsheet's #N/A or the like.
bool is_comment(std::string_view line);

/// An empty cell, NA and the like.
bool is_missing(std::string_view cell);

std::optional<double> real_in(std::string_view respelled);
std::optional<bool> truth_in(std::string_view cell);
bool is_number(std::string_view cell);
/// With a digit, a sign or a point. This is much quicker.
bool starts_as_number(std::string_view cell);
/// Neither a number, nor true or false, nor missing.
bool is_text(std::string_view cell);

/// Whether its point or comma could separate thousands, as in 12,500.
bool may_be_thousands(std::string_view cell);

}  // namespace tessel::files
