#include "base/files/tables/update.h"

#include <algorithm>

#include "base/files/old_contents.h"
#include "base/files/tables/numbers.h"
#include "base/files/tables/table.h"
#include "base/types/catalogue_types.h"

namespace tessel::files {
namespace {

/// Returns the names of the fields that the table lacks, which go last. Nothing if a column has no
/// field.
std::optional<std::vector<std::string>> put_in_order(const TableLayout& layout,
                                                     const std::vector<TableField>& fields,
                                                     std::vector<std::size_t>& order) {
  const std::size_t none = fields.size();
  std::vector<std::string> added;
  order.assign(layout.width, none);
  for (std::size_t column = 0; column < std::min(layout.width, layout.names.size()); ++column)
    if (std::ranges::count(layout.names, layout.names[column]) == 1)  // Exact names come first.
      order[column] =
          std::ranges::find(fields, layout.names[column], &TableField::name) - fields.begin();
  for (std::size_t field = 0; field < none; ++field) {
    if (std::ranges::count(order, field) > 0) continue;
    const auto columns =
        columns_called(Cells(layout.names.begin(), layout.names.end()), fields[field].name);
    if (!columns.empty() && columns[0] < layout.width && order[columns[0]] == none) {
      order[columns[0]] = field;
    } else {
      order.push_back(field);
      added.push_back(fields[field].name);
    }
  }
  return std::ranges::count(order, none) == 0 ? std::optional(added) : std::nullopt;
}

/// False if a row has a cell beyond the columns, which would be lost. A remark can end a new row
/// only if those are as many, and between spaces. Otherwise it stays with its old row, as a
/// comment.
bool take_notes(ByteSource& contents, const TableLayout& layout, bool keeps_remarks,
                std::multimap<std::int64_t, std::string>& notes,
                std::map<std::int64_t, std::string>& remarks) {
  Cells cells;
  TableCursor cursor(contents, {});
  for (std::int64_t rows = 0; const std::optional<std::string_view> line = cursor.next_line();) {
    if (rows < layout.rows && cursor.place().lines > layout.places[0].lines &&
        layout.role_of(*line) == TableLayout::Role::row) {
      const std::string_view row = cursor.whole_row(*line, layout.separator);
      split_cells(row, layout.separator, cells);
      while (!cells.empty() && cells.back().empty()) cells.pop_back();
      if (cells.size() > layout.width) return false;
      const std::size_t end = cells.empty() ? 0 : cells.back().end() - row.begin();
      const std::size_t mark = row.find('#', end);
      if (mark != std::string_view::npos && keeps_remarks)
        remarks[rows] = row.substr(mark);
      else if (mark != std::string_view::npos)
        notes.emplace(INT64_MAX, "# was: " + std::string(row));
      ++rows;
    } else if (*line != kEmptyTable) {
      notes.emplace(rows < layout.rows || rows == 0 ? rows : INT64_MAX, *line);
    }
  }
  return true;
}

std::optional<TableLayout> layout_for(const Location& old, const Intake& intake) try {
  std::string options = intake.options;
  const auto survey = [&] {
    std::optional<InputFile> file = open_old(old);
    if (!file) throw Malformed("it has gone");
    return layout_of_table(contents_of(std::move(*file)), options, intake.element);
  };
  TableLayout layout = survey();
  for (const TableLayout::Column& column : layout.columns)
    if (!column.patterns.empty()) options += "," + column.name + "=*";
  if (layout.chooses_rows()) layout = survey();
  layout.has_commas |= layout.stated.decimal_mark == ',';
  return layout;
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace

TableForm::TableForm(const Declared& array, char separator) : separator(separator) {
  std::string header;
  for (const TableField& field : table_fields(array.element)) {
    header += order.empty() ? field.name : separator + field.name;
    order.push_back(order.size());
  }
  if (is_catalogue_type(array.element)) header = array.name.empty() ? "value" : array.name;
  if (!array.element.field_names.empty()) notes.emplace(0, header);
}

std::optional<TableLayout> layout_of_old(const Location& old, const Intakes& intakes) {
  std::optional<TableLayout> found;
  for (const Intake& intake : intakes) {
    if (std::optional<TableLayout> layout = layout_for(old, intake)) found = std::move(layout);
    if (found && !found->header.empty()) break;
  }
  return found;
}

bool was_read_in_order(const Location& old, const Intakes& intakes) {
  return std::ranges::any_of(intakes, [&](const Intake& intake) {
    const std::optional<TableLayout> layout = layout_for(old, intake);
    if (!layout) return false;
    std::size_t next = 0;
    for (const TableLayout::Column& column : layout->columns)
      if (column.patterns.empty() && column.index == next) ++next;
    return layout->header.empty() || next == layout->width;
  });
}

std::optional<TableForm> form_of_update(const Location& old, const TableLayout& layout,
                                        const Declared& array) {
  TableForm form(array, layout.width > 1 ? layout.separator : separator_for(old));
  std::optional<InputFile> file = open_old(old);
  if (!file) return form;
  // One column shows no separator. A new one must be neither its decimal mark nor in its header.
  if (layout.width == 1 &&
      (layout.has_commas || layout.header.find(form.separator) != std::string::npos))
    form.separator = ';';
  form.has_decimal_commas = layout.has_commas;
  // In a single column of plain numbers, nothing else would show that a comma separates nothing.
  const bool is_plain_column = layout.header.empty() && array.element.field_names.empty() &&
                               form.order.size() * array.columns() == 1;
  form.quotes_cells = form.has_decimal_commas && (form.separator == ',' || is_plain_column);
  std::multimap<std::int64_t, std::string> notes;
  const bool is_vector = layout.rows == 1 && array.shape == Shape{std::int64_t(layout.width)};
  const bool keeps_remarks = array.shape.at(0) == layout.rows &&
                             (form.separator == ' ' || form.order.size() * array.columns() == 1);
  if (!take_notes(*contents_of(std::move(*file)), layout, keeps_remarks, notes, form.remarks))
    return std::nullopt;
  if (!array.element.field_names.empty() && !layout.header.empty()) {
    const auto added = put_in_order(layout, table_fields(array.element), form.order);
    if (!added) return std::nullopt;
    for (auto& [row, line] : notes) {
      const bool is_header = line == layout.header;
      if (added->empty() || line.empty() || (!is_header && !layout.units.contains(line))) continue;
      const std::size_t mark = layout.separator == ' '
                                   ? line.find(" # ", line.find_first_not_of(' '))
                                   : std::string::npos;
      const std::string remark = line.substr(std::min(mark, line.size()));
      line.resize(line.size() - remark.size());
      const std::size_t cells = std::min(names_in(line, form.separator).size(), layout.width);
      while (line.ends_with(form.separator) &&
             (form.separator == ' ' || names_in(line, form.separator).size() > cells))
        line.pop_back();
      for (const std::string& name : *added) line += form.separator + (is_header ? name : "(-)");
      // Only between spaces can a remark end a line.
      if (!remark.empty()) line += form.separator == ' ' ? remark : "\n" + remark.substr(1);
    }
  } else {
    const std::size_t width = form.order.size() * array.columns();
    if (layout.rows > 0 &&
        ((width < layout.width && !is_vector) || layout.stated.has_row_names == true))
      return std::nullopt;
    // A line above the rows may be a header, which would no longer fit.
    const bool has_other_columns = width != layout.width || !form.notes.empty();
    if (has_other_columns && layout.stated.has_column_numbers == true)
      throw Malformed(
          "its header would no longer fit, so :header=numbers would skip a row. Write to another "
          "file");
    for (auto& [row, line] : notes)
      if (has_other_columns && !is_blank(line) && !is_comment(line)) line.insert(0, "# ");
    notes.merge(form.notes);
  }
  form.notes = std::move(notes);
  return form;
}

}  // namespace tessel::files
