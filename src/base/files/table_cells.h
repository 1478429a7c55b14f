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

/// It has nothing but spaces and separators.
bool is_blank(std::string_view line);
/// It starts with # or %, and not with a spreadsheet's #N/A or the like.
bool is_comment(std::string_view line);

/// Makes `Travel time (s)` and `travel_time` alike.
std::string plain_name(std::string_view name);

/// An empty cell, NA and the like.
bool is_missing(std::string_view cell);

/// The cell as C writes a number, if it has a plus sign, a decimal comma or Fortran's D exponent.
/// The result may lie in `buffer`.
std::string_view respelled(std::string_view cell, std::string& buffer);
std::optional<double> real_in(std::string_view respelled);

/// Whether its point or comma could separate thousands, as in 12,500.
bool may_be_thousands(std::string_view cell);

}  // namespace tessel::files
