// The chunks of an HDF5 dataset, and the filters that compress them.
#pragma once

#include <set>
#include <vector>

#include "base/files/hdf5/library.h"

namespace tessel::files {

/// Lets the library read what h5py has compressed with its own filter, LZF.
void register_lzf(const Hdf5Library& library);

struct FilterSettings {
  std::vector<unsigned> values;
  /// The file says how many there are, so there may be too few.
  std::size_t operator[](std::size_t i) const { return i < values.size() ? values[i] : 0; }
};

/// The library copies a whole chunk out of a buffer that may hold less, so each is measured first.
/// That decompresses it a second time.
class ChunkTest {
 public:
  /// `dataset` is chunked, and outlives this.
  ChunkTest(hid_t dataset, hid_t creation, const Shape& shape);

  /// Throws Malformed if a chunk that the selection touches is short, or needs a missing filter.
  void expect_whole(hid_t selection);

 private:
  struct Filter {
    H5Z_filter_t id;
    std::string name;
    FilterSettings settings;
  };

  void test(const std::vector<hsize_t>& corner) const;
  bool is_short(std::string stored, std::uint32_t skipped) const;

  hid_t dataset_;
  Shape shape_;
  std::vector<hsize_t> extents_;
  std::size_t bytes_ = 0;
  std::vector<Filter> filters_;  // In the order in which they were applied.
  bool filters_edges_ = true;
  std::set<std::vector<hsize_t>> tested_;
};

}  // namespace tessel::files
