// What one reading took from a file, and what it left there. The Reader reports it, the WriteTable
// keeps it, and old_contents.h judges a later write by it.
#pragma once

#include <string>
#include <vector>

#include "base/files/source.h"

namespace tessel {

void serialize(auto& archive, Type& type) {
  archive(type.kind, type.length, type.fields, type.name, type.field_names);
}

/// Whether it is being read, and has no more bytes.
bool has_ended(const auto& archive) {
  if constexpr (requires { archive.rest; }) return archive.rest.empty();
  return false;
}

namespace files {

struct Intake {
  enum class Part {
    all,
    window,  // As `at` cuts it.
    chosen,  // The rows that the path's options choose.
  };

  Format format = Format::memory;
  std::string dataset;      // In an HDF5 file, the full name of the one that was found.
  std::string linked_file;  // If an external link led there. It may start from this file's folder.
  std::string options;      // In any other format, what followed the path's colon.
  bool is_own = false;      // The program had written what it read.
  Part part = Part::all;
  Shape whole;  // The shape that the array would have had with all of the file.
  /// As declared, except that a tuple which was filled from records has their names.
  Type element;
  bool is_by_place = false;  // It was such a tuple.
  /// The `names_of` the records of .npy or HDF5, read or not. A table's are left to
  /// tables/update.h.
  std::vector<std::string> fields;

  bool operator==(const Intake&) const = default;
  TESSEL_FIELDS(format, dataset, linked_file, options, is_own, part, whole, element, is_by_place,
                fields)
};
using Intakes = std::vector<Intake>;

/// `whole` is the shape of the array from which `at` cuts this one.
Intake intake_of(const Source& source, const Location& location, const Declared& array,
                 const Shape& whole);

/// Of all the fields of a record, or none. A small array counts by its last item.
std::vector<std::string> names_of(const Element& element);

/// Gives a tuple, and those inside it, the names that `model` has in the same places.
Type named_like(Type tuple, const Type& model);

}  // namespace files
}  // namespace tessel
