// Where an HDF5 dataset's values lie, and whether they are all there. The library reads what is
// missing as zeros, the fill value or whatever its buffer held, without a word.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/files/hdf5/chunks.h"
#include "base/files/hdf5/library.h"

namespace tessel::files {

/// The names in a virtual dataset's mappings, as they are stored. None for any other dataset.
std::vector<std::string> source_files_of(hid_t creation);
std::set<std::string> source_datasets_of(hid_t creation);

/// An open dataset, and through it its sources at any depth. All of this throws Malformed.
class StoredDataset {
 public:
  explicit StoredDataset(Hdf5Id dataset, int depth = 0);

  std::string file_name() const;
  std::string name_in_file() const;
  hid_t id() const { return dataset_; }
  hid_t creation() const { return creation_; }
  const Shape& shape() const { return shape_; }

  /// Must come before each read, since it is also what admits the sources (hdf5/gate.h).
  void expect_whole(hid_t selection);

  /// Looks for every source that is there, for `hdf5_gate::places_searched`.
  void find_all_sources() const;

 private:
  struct Mapping {
    std::string file, dataset;
    Hdf5Id here, there;  // Selections of this dataset and of the source.
    bool is_tested = false;
    std::unique_ptr<StoredDataset> source;  // Kept if each read needs a test of its own.
  };

  void add_mappings(std::size_t index);
  std::unique_ptr<StoredDataset> open_source(const Mapping& mapping) const;
  void test(Mapping& mapping) const;
  void expect_plain_storage(H5D_layout_t layout) const;

  Hdf5Id dataset_, creation_;
  int depth_;
  Shape shape_;
  std::vector<Mapping> mappings_;
  std::optional<ChunkTest> chunks_;
};

}  // namespace tessel::files
