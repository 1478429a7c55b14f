#include "base/files/intake.h"

#include <set>

#include "base/files/write_table.h"

namespace tessel::files {
namespace {

bool are_distinct(const std::vector<std::string>& names) {
  return std::set(names.begin(), names.end()).size() == names.size();
}

/// `stored` fill the tuple's numbers in order, and their names agree in the first `common` letters.
Type named_after(Type tuple, std::span<const Element::Field> stored, std::size_t common) {
  if (tuple.kind != Type::Kind::tuple || !tuple.field_names.empty()) return tuple;
  std::vector<std::string> names;
  for (Type& field : tuple.fields) {
    const std::size_t count = element_of(field).fields.size();
    if (count == 0 || count > stored.size() || stored[0].name.size() <= common) return tuple;
    const std::string rest = stored[0].name.substr(common);
    names.push_back(field.is_scalar() ? rest : rest.substr(0, rest.find_first_of(".[")));
    field = named_after(field, stored.first(count), common + names.back().size() + 1);
    stored = stored.subspan(count);
  }
  if (stored.empty() && are_distinct(names)) tuple.field_names = names;
  return tuple;
}

}  // namespace

Intake intake_of(const Source& source, const Location& location, const Declared& array,
                 const Shape& whole) {
  const Format format = source.format;
  Intake intake{.format = format, .whole = whole, .element = array.element};
  if (format == Format::hdf5)
    intake.dataset = full_name(source.dataset);
  else
    intake.options = location.dataset;
  const std::string folder = directory_of(location.path) + "/";
  intake.linked_file =
      source.linked_file.substr(source.linked_file.starts_with(folder) ? folder.size() : 0);
  if (whole != array.shape) intake.part = Intake::Part::window;
  if (source.rows_left_out > 0 && !whole.empty()) {
    intake.part = Intake::Part::chosen;
    intake.whole[0] += source.rows_left_out;
  }
  if ((format == Format::npy || format == Format::hdf5) && source.element.is_record()) {
    intake.fields = names_of(source.element);
    Shape inner;
    const Type record = unfold(array.element, inner);
    intake.is_by_place = record.field_names.empty();
    intake.element = named_after(record, source.element.fields, 0);
  }
  return intake;
}

std::vector<std::string> names_of(const Element& element) {
  const auto stem = [](std::string_view name) { return name.substr(0, name.rfind('[')); };
  std::vector<std::string> names;
  for (const Element::Field& field : element.fields) {
    if (field.name.ends_with(']') && !names.empty() && stem(names.back()) == stem(field.name))
      names.pop_back();
    if (!field.name.empty()) names.push_back(field.name);
  }
  names.insert(names.end(), element.others.begin(), element.others.end());
  return names;
}

Type named_like(Type tuple, const Type& model) {
  if (tuple.kind == Type::Kind::small) tuple.fields[0] = named_like(tuple.fields[0], model);
  if (tuple.kind != Type::Kind::tuple || !tuple.field_names.empty() || model.field_names.empty())
    return tuple;
  std::vector<std::string> names;
  for (std::size_t i = 0; i < tuple.fields.size(); ++i) {
    names.push_back(field_name(i < model.fields.size() ? model : tuple, i));
    if (i < model.fields.size()) tuple.fields[i] = named_like(tuple.fields[i], model.fields[i]);
  }
  if (are_distinct(names)) tuple.field_names = names;
  return tuple;
}

}  // namespace tessel::files
