#pragma once

#include <optional>
#include <string>

#include "base/files/elements.h"
#include "base/files/hdf5_library.h"
#include "base/files/location.h"
#include "base/files/netcdf.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// A dataset that is open for reading. It calls the library, so it belongs in a Sandbox.
class Hdf5Dataset {
 public:
  /// With `unpack`, numbers are read as a NetCDF variable's attributes say.
  Hdf5Dataset(const Location& location, bool unpack);

  const Shape& shape() const { return shape_; }
  const Element& element() const { return element_; }
  const std::vector<std::string>& linked_files() const { return linked_files_; }

  /// The elements of a box, packed in row-major order.
  std::string read(const Box& box);

 private:
  void note_other_files();
  void expect_sources(const Box& box);

  std::vector<std::string> linked_files_;  // Begun while `dataset_` is opened.
  Hdf5Id file_, dataset_, creation_, space_, type_;
  std::vector<Piece> unseen_sources_;  // Of a virtual dataset. One that was seen loses its path.
  Shape shape_;
  Element element_;
  std::optional<NetcdfPacking> packing_;
};

}  // namespace tessel::files
