#include "base/files/tables/writer.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/files/elements.h"
#include "base/files/tables/numbers.h"
#include "base/types/catalogue_types.h"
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

void append_cell(fmt::memory_buffer& text, Number number, const std::byte* stored,
                 const TableForm& form) {
  const std::size_t start = text.size();
  append(text, number, stored);
  const std::span cell(text.data() + start, text.size() - start);
  if (form.has_decimal_commas) std::ranges::replace(cell, '.', ',');
  if ((form.has_decimal_commas || form.separator == ';') &&
      may_be_thousands({cell.data(), cell.size()}))
    text.push_back('0');
  if (form.quotes_cells) {
    text.append(std::string_view(R"("")"));
    std::rotate(text.begin() + start, text.end() - 1, text.end());
  }
  text.push_back(form.separator);
}

/// A name is put in quotes unless it is plain.
void append_text(fmt::memory_buffer& text, CellKind kind, const std::byte* stored, char separator) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter >= 0x80 || letter == '.' || letter == '_' ||
           letter == '-' || letter == ':';
  };
  if (kind == CellKind::time) {
    text.append(format_utc(from_bytes<std::int64_t>(stored)));
  } else if (const std::string_view name = text_of_short_string(stored);
             !name.empty() && std::ranges::all_of(name, is_plain)) {
    text.append(name);
  } else {
    text.push_back('"');
    for (const char letter : name) text.append(std::string(letter == '"' ? 2 : 1, letter));
    text.push_back('"');
  }
  text.push_back(separator);
}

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

void copy_to_table(const Declared& array, TableForm form, const FileDescriptor& draft,
                   const FileDescriptor& out) {
  const Element element = element_of(array.element);
  fmt::memory_buffer text;
  const auto end_line = [&] { text[text.size() - 1] = '\n'; };
  const auto flush = [&] {
    out.write(std::string_view(text.data(), text.size()));
    text.clear();
  };
  const std::vector<TableField> fields = table_fields(array.element);
  const auto add_notes_before = [&](std::int64_t row) {
    while (!form.notes.empty() && form.notes.begin()->first <= row)
      text.append(form.notes.extract(form.notes.begin()).mapped() + '\n');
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
      for (const std::size_t place : form.order) {
        const TableField& field = fields[place];
        if (field.kind == CellKind::number)
          append_cell(text, field.number, next + field.offset, form);
        else
          append_text(text, field.kind, next + field.offset, form.separator);
      }
      next += bytes;
      if (++done % columns != 0) continue;
      if (const auto remark = form.remarks.extract(done / columns - 1)) {
        if (columns * std::ssize(form.order) == 1) text[text.size() - 1] = ' ';
        text.append(remark.mapped() + ' ');
      }
      end_line();
      add_notes_before(done / columns);
    }
    if (done <= step && count > columns && array.element.field_names.empty() &&
        would_be_doubted({text.data(), text.size()}, form.separator))
      out.write(" ");
  }
  add_notes_before(INT64_MAX);
  flush();
}

}  // namespace tessel::files
