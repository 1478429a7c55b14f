// Reading a dataset. All of this calls the library, so it belongs in a Sandbox.
#pragma once

#include <optional>
#include <string>

#include "base/files/elements.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/storage.h"
#include "base/files/location.h"

namespace tessel::files {

class Hdf5Dataset {
 public:
  /// With `unpack`, numbers are read as a NetCDF variable's attributes say.
  Hdf5Dataset(const Location& location, bool unpack, bool as_written);

  const std::string& name() const { return name_; }
  const std::string& linked_file() const { return linked_file_; }
  /// If its type is an array, that array's dimensions come last.
  const Shape& shape() const { return shape_; }
  const Element& element() const { return element_; }
  std::string describe_packing() const { return packing_ ? packing_->describe() : ""; }

  /// The elements of a box, packed in row-major order.
  std::string read(const Box& box);

 private:
  std::string read_items(const Box& box, hid_t type);

  std::string name_, linked_file_;
  StoredDataset stored_;
  Hdf5Id type_;
  std::optional<Hdf5Id> staged_fill_;  // In place of its own creation properties.
  Shape shape_;
  Element element_;
  std::optional<NetcdfPacking> packing_;
  bool unpacks_ = false;
};

/// As `place_of_dataset`, `pieces_named_in`, `hash_of_sources` and `grown_shape` in hdf5.h.
DatasetPlace list_links(const Location& location);
std::vector<std::string> list_sources(const std::vector<std::string>& files);
std::uint64_t hash_sources(const Location& location);
Shape shape_after(const Location& location, const std::map<std::string, Shape>& writes,
                  const std::optional<PendingVariable>& pending);
/// Whether any variable of the file would get such a shape.
bool has_longer_write(const std::string& path, const std::map<std::string, Shape>& writes);

}  // namespace tessel::files
