#include "base/files/table_writer.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>

#include "base/files/elements.h"
#include "base/files/table_cursor.h"
#include "base/files/table_lines.h"
#include "base/files/table_numbers.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

void append(fmt::memory_buffer& text, Number number, const std::byte* stored) {
  const auto as = [&]<class T>(T) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{}"), from_bytes<T>(stored));
  };
  if (number.kind == Kind::boolean) return as(std::uint8_t());
  // Zeros after its digits would claim an integer that it is not.
  if (number == Number{Kind::real, 4} && std::abs(from_bytes<float>(stored)) > 0x1p24F) {
    char digits[16];
    return text.append(digits, std::to_chars(digits, std::end(digits), from_bytes<float>(stored),
                                             std::chars_format::scientific)
                                   .ptr);
  }
  if (number.kind == Kind::real) return number.bytes == 4 ? as(float()) : as(double());
  return number.bytes == 4 ? as(std::int32_t()) : as(std::int64_t());
}

/// Nothing unless the line is all numbers and missing values.
std::optional<char> separator_of_row(std::string_view line) {
  Cells cells;
  if (is_blank(line) || is_comment(line)) return std::nullopt;
  for (const char separator : kSeparators)
    if (split_cells(line, separator, cells) && (cells.size() > 1 || separator == ' ') &&
        std::ranges::none_of(cells, is_text))
      return separator;
  return std::nullopt;
}

/// What a table holds beside its numbers.
struct Notes {
  void read(ByteSource& old, bool has_several_columns) {
    TableCursor cursor(old, {});
    for (std::int64_t rows = 0; const std::optional<std::string_view> line = cursor.next_line();) {
      const std::optional<char> found = separator_of_row(*line);
      if (!found && *line != kEmptyTable) lines.emplace(rows, *line);
      if (found && rows++ == 0 && has_several_columns) separator = *found;
    }
  }

  /// An old header stays if it has the fields in their order.
  void name_columns(const Element& element) {
    std::vector<std::string> names, wanted;
    for (const Element::Field& field : element.fields)
      wanted.push_back(plain_name(names.emplace_back(field.name)));
    const std::string header = fmt::format("{}", fmt::join(names, {&separator, 1}));
    bool has_header = false;
    for (auto& [row, line] : lines) {
      std::vector<std::string> found;
      for (const std::string_view name :
           names_in(is_comment(line) ? uncommented(line) : line, separator))
        if (!name.empty()) found.push_back(plain_name(name));
      if (!std::ranges::is_permutation(found, wanted)) continue;
      if (found != wanted) line = header;
      has_header = true;
    }
    if (!has_header) lines.emplace(0, header);
  }

  char separator;
  std::multimap<std::int64_t, std::string> lines;  // By the row that they come before.
};

/// Whether a reader could take the first of these rows for the columns' numbers.
bool would_be_doubted(std::string_view text, char separator) {
  std::vector<std::string_view> rows;
  while (!text.empty() && rows.size() < TopLines::kSampleRows) {
    rows.push_back(text.substr(0, std::min(text.find('\n'), text.size() - 1)));
    text.remove_prefix(rows.back().size() + 1);
  }
  return may_number_the_columns(rows, separator);
}

}  // namespace

void expect_fit_for_table(const Declared& array) {
  const Element element = element_of(array.element);
  if (array.shape.size() > (element.is_record() ? 1 : 2))
    throw Malformed(
        fmt::format("a table has rows and columns, but this array is {} in {} dimensions. Reshape "
                    "it, or write .npy",
                    to_string(array.element), array.shape.size()));
  for (const Element::Field& field : element.fields)
    if (field.number.kind == Kind::complex)
      throw Malformed("a table holds no complex numbers. Write `(re = real(z), im = imag(z))`");
}

std::int64_t rows_of_numbers_in(ByteSource& table) {
  TableCursor cursor(table, {});
  std::int64_t rows = 0;
  while (const auto line = cursor.next_line()) rows += separator_of_row(*line) ? 1 : 0;
  return rows;
}

void copy_to_table(const Declared& array, char separator, const FileDescriptor& draft,
                   const FileDescriptor& out, ByteSource* old) {
  const Element element = element_of(array.element);
  fmt::memory_buffer text;
  const auto end_line = [&] { text[text.size() - 1] = '\n'; };
  const auto flush = [&] {
    out.write(std::string_view(text.data(), text.size()));
    text.clear();
  };
  Notes notes{separator};
  if (old) notes.read(*old, element.fields.size() * array.columns() > 1);
  if (!array.element.field_names.empty()) notes.name_columns(element);
  const auto add_notes_before = [&](std::int64_t row) {
    while (!notes.lines.empty() && notes.lines.begin()->first <= row)
      text.append(notes.lines.extract(notes.lines.begin()).mapped() + '\n');
  };
  add_notes_before(0);
  flush();
  const auto bytes = std::int64_t(packed_bytes(element));
  const std::int64_t count = volume(array.shape), columns = array.columns();
  const std::int64_t step = std::max<std::int64_t>(1, (256 << 10) / bytes);
  if (count == 0 && array.element.field_names.empty()) out.write(std::string(kEmptyTable) + "\n");
  Bytes stored;
  for (std::int64_t done = 0; done < count; flush()) {
    stored.resize(std::min(step, count - done) * bytes);
    draft.read_at(done * bytes, stored);
    for (const std::byte* next = stored.data(); next != stored.data() + stored.size();) {
      for (const Element::Field& field : element.fields) {
        append(text, field.number, next);
        text.push_back(notes.separator);
        next += field.number.bytes;
      }
      if (++done % columns != 0) continue;
      end_line();
      add_notes_before(done / columns);
    }
    if (done <= step && count > columns && array.element.field_names.empty() &&
        would_be_doubted({text.data(), text.size()}, notes.separator))
      out.write(" ");
  }
  add_notes_before(INT64_MAX);
  flush();
}

}  // namespace tessel::files
