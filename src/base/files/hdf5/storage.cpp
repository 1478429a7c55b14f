#include "base/files/hdf5/storage.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

#include "base/files/elements.h"
#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/pieces.h"
#include "base/files/sandbox.h"

namespace tessel::files {
namespace {

constexpr int kDeepest = 32;
constexpr char kSelection[] = "a sound virtual dataset";
using Extents = std::array<hsize_t, H5S_MAX_RANK>;

/// A name that the library gives by filling a buffer.
template <class Getter, class... Arguments>
std::string name_from(Getter get, Arguments... arguments) {
  std::string name(hdf5_check(get(arguments..., nullptr, 0), "a name"), '\0');
  get(arguments..., name.data(), name.size() + 1);
  return name;
}

/// In the name of a source, %b stands for the number of a block, and %% for a %.
std::string expanded(std::string_view pattern, hsize_t block) {
  std::string name;
  for (std::size_t i = 0; i < pattern.size(); ++i) {
    const bool is_escape = pattern[i] == '%' && i + 1 < pattern.size();
    i += is_escape;
    name += is_escape && pattern[i] == 'b' ? std::to_string(block) : std::string(1, pattern[i]);
  }
  return name;
}

std::size_t count_mappings(hid_t creation) {
  std::size_t count = 0;
  if (hdf5().H5Pget_layout(creation) == H5D_VIRTUAL) hdf5().H5Pget_virtual_count(creation, &count);
  return count;
}

std::int64_t count_selected(hid_t selection) {
  return hdf5_check(hdf5().H5Sget_select_npoints(selection), kSelection);
}

/// A selection of equal blocks at equal distances.
struct Hyperslab {
  Extents start{}, stride{}, count{}, block{};

  /// All zeros for any other kind.
  explicit Hyperslab(hid_t selection) {
    if (hdf5().H5Sis_regular_hyperslab(selection) > 0)
      hdf5().H5Sget_regular_hyperslab(selection, start.data(), stride.data(), count.data(),
                                      block.data());
  }
  bool is_unlimited() const {
    return std::ranges::count(count, H5S_UNLIMITED) || std::ranges::count(block, H5S_UNLIMITED);
  }
  void select_block(hid_t space, hsize_t number) const {
    Hyperslab one = *this;
    for (std::size_t d = 0; d < count.size(); ++d)
      if (count[d] == H5S_UNLIMITED) one.start[d] += number * stride[d], one.count[d] = 1;
    hdf5_check(hdf5().H5Sselect_hyperslab(space, H5S_SELECT_SET, one.start.data(), stride.data(),
                                          one.count.data(), block.data()),
               kSelection);
  }
};

/// Makes `selection` one of `dataset`'s present extent, and cuts an unlimited one off there.
void fit(hid_t selection, const StoredDataset& dataset) {
  const auto& h5 = hdf5();
  const bool is_all = h5.H5Sget_select_type(selection) == H5S_SEL_ALL;
  if (!is_all && h5.H5Sget_simple_extent_ndims(selection) != std::ssize(dataset.shape()))
    throw Malformed("expected a part of a virtual dataset, but found one of another rank");
  hdf5_check(h5.H5Sextent_copy(selection, Hdf5Id(h5.H5Dget_space(dataset.id()))), kSelection);
  if (Hyperslab(selection).is_unlimited())
    select(selection, {Shape(dataset.shape().size()), dataset.shape()}, H5S_SELECT_AND);
}

/// If rows were appended to a source that is taken whole, the library takes those that it had.
void keep_first_rows(hid_t there, Shape shape, hid_t here) {
  const auto& h5 = hdf5();
  const std::int64_t wanted = count_selected(here), rank = h5.H5Sget_simple_extent_ndims(here);
  if (h5.H5Sget_select_type(there) != H5S_SEL_ALL || wanted == 0 || volume(shape) <= wanted ||
      rank < std::ssize(shape))
    return;
  Extents first, last;
  hdf5_check(h5.H5Sget_select_bounds(here, first.data(), last.data()), kSelection);
  for (std::size_t back = 1; back < shape.size(); ++back)
    if (last[rank - back] - first[rank - back] + 1 != hsize_t(shape[shape.size() - back])) return;
  shape[0] = wanted / (volume(shape) / shape[0]);
  select(there, {Shape(shape.size()), shape});
}

}  // namespace

std::vector<std::string> source_files_of(hid_t creation) {
  std::vector<std::string> files;
  for (std::size_t i = 0, count = count_mappings(creation); i < count; ++i)
    files.push_back(expanded(name_from(hdf5().H5Pget_virtual_filename, creation, i), 0));
  return files;
}

std::set<std::string> source_datasets_of(hid_t creation) {
  std::set<std::string> datasets;
  for (std::size_t i = 0, count = count_mappings(creation); i < count; ++i)
    datasets.insert(name_from(hdf5().H5Pget_virtual_dsetname, creation, i));
  return datasets;
}

StoredDataset::StoredDataset(Hdf5Id dataset, int depth)
    : dataset_(std::move(dataset)), creation_(hdf5().H5Dget_create_plist(dataset_)), depth_(depth) {
  if (depth > kDeepest)
    throw Malformed("expected values, but found virtual datasets that lead round in a circle");
  for (std::size_t i = 0, count = count_mappings(creation_); i < count; ++i) add_mappings(i);
  // A copy of a dataset in pieces has lost the first of its two ways to them (hdf5/pieces.h).
  if (mappings_.size() == 2 && mappings_[0].file == "." && names_pieces(mappings_[0].dataset) &&
      std::filesystem::path(mappings_[1].file).filename().string().starts_with(kIndexPrefix))
    mappings_[0].is_tested = !open_source(mappings_[0]);
  const Hdf5Id space(hdf5().H5Dget_space(dataset_));
  if (hdf5().H5Sget_simple_extent_type(space) == H5S_NULL)
    throw Malformed("expected an array, but found a dataset with no shape");
  shape_ = extents_of(space);
  for (const Mapping& mapping : mappings_) fit(mapping.here, *this);
  const H5D_layout_t layout = hdf5().H5Pget_layout(creation_);
  if (layout == H5D_CHUNKED)
    chunks_.emplace(dataset_, creation_, shape_);
  else if (layout != H5D_VIRTUAL)
    expect_plain_storage(layout);
}

std::string StoredDataset::file_name() const { return name_from(hdf5().H5Fget_name, id()); }
std::string StoredDataset::name_in_file() const { return name_from(hdf5().H5Iget_name, id()); }

void StoredDataset::expect_plain_storage(H5D_layout_t layout) const {
  const auto& h5 = hdf5();
  hsize_t needed =
      volume(Shape{volume(shape_), std::int64_t(h5.H5Tget_size(Hdf5Id(h5.H5Dget_type(id()))))});
  const int files = h5.H5Pget_external_count(creation_);
  if (const hsize_t stored = h5.H5Dget_storage_size(id());
      files <= 0 && stored < needed && (stored > 0 || layout == H5D_COMPACT))
    throw Malformed(fmt::format("expected {} bytes of values, but found {}", needed, stored));
  for (int i = 0; i < files && needed > 0; ++i) {
    char name[PATH_MAX] = {};
    off_t offset = 0;
    hsize_t bytes = 0;
    hdf5_check(h5.H5Pget_external(creation_, i, sizeof name - 1, name, &offset, &bytes), "a name");
    bytes = std::min(bytes, needed);
    needed -= bytes;
    const auto found = hdf5_gate::follow(hdf5_gate::Naming::storage, name, file_name());
    if (!found || offset < 0 || found->bytes - offset < std::int64_t(bytes))
      throw Malformed(
          fmt::format("expected {} bytes of its values in {} from byte {}, but found {}", bytes,
                      name, offset, found ? "fewer" : "no such file"));
  }
}

/// The sources of an unlimited mapping decide the dataset's shape, so they are admitted at once.
void StoredDataset::add_mappings(std::size_t index) {
  const auto& h5 = hdf5();
  const std::string file = name_from(h5.H5Pget_virtual_filename, creation(), index),
                    dataset = name_from(h5.H5Pget_virtual_dsetname, creation(), index);
  const bool is_numbered = expanded(file + dataset, 0) != expanded(file + dataset, 1);
  for (hsize_t block = 0;; ++block) {
    Mapping& mapping =
        mappings_.emplace_back(Mapping{expanded(file, block), expanded(dataset, block),
                                       Hdf5Id(h5.H5Pget_virtual_vspace(creation_, index)),
                                       Hdf5Id(h5.H5Pget_virtual_srcspace(creation_, index))});
    const Hyperslab all(mapping.here);
    if (!all.is_unlimited()) return;
    if (is_numbered) all.select_block(mapping.here, block);
    if (!open_source(mapping) || !is_numbered) return;
    Sandbox::note_progress();
  }
}

/// Null if there is none.
std::unique_ptr<StoredDataset> StoredDataset::open_source(const Mapping& mapping) const {
  const auto& h5 = hdf5();
  std::optional<Hdf5Id> file;
  if (mapping.file == ".") {
    file.emplace(h5.H5Iget_file_id(id()));
  } else if (const auto found =
                 hdf5_gate::follow(hdf5_gate::Naming::source, mapping.file, file_name())) {
    file.emplace(h5.H5Fopen(found->path.c_str(), kHdf5ReadOnly, hdf5_file_access()),
                 found->path + ", a part of this virtual dataset, to be a whole HDF5 file");
  }
  std::optional<Hdf5Id> dataset = file ? find_dataset(*file, mapping.dataset) : std::nullopt;
  return dataset ? std::make_unique<StoredDataset>(std::move(*dataset), depth_ + 1) : nullptr;
}

void StoredDataset::test(Mapping& mapping) const {
  const std::string expected =
      fmt::format("expected {}:{}, a part of this virtual dataset", mapping.file, mapping.dataset);
  std::unique_ptr<StoredDataset> source = open_source(mapping);
  if (!source) throw Malformed(expected + ", but found none");
  fit(mapping.there, *source);
  keep_first_rows(mapping.there, source->shape(), mapping.here);
  if (hdf5().H5Sselect_valid(mapping.there) <= 0 ||
      count_selected(mapping.there) != count_selected(mapping.here))
    throw Malformed(fmt::format("{}, to fill its place, but found the shape {}", expected,
                                to_string(source->shape())));
  if (source->chunks_ || !source->mappings_.empty()) mapping.source = std::move(source);
  mapping.is_tested = true;
  Sandbox::note_progress();
}

void StoredDataset::expect_whole(hid_t selection) {
  const auto& h5 = hdf5();
  if (count_selected(selection) == 0) return;
  if (chunks_) chunks_->expect_whole(selection);
  if (mappings_.empty()) return;
  Extents first, last;
  hdf5_check(h5.H5Sget_select_bounds(selection, first.data(), last.data()), kSelection);
  for (Mapping& mapping : mappings_) {
    if ((mapping.is_tested && !mapping.source) ||
        h5.H5Sselect_intersect_block(mapping.here, first.data(), last.data()) == 0)
      continue;
    if (!mapping.is_tested) test(mapping);
    if (!mapping.source) continue;
    mapping.source->expect_whole(Hdf5Id(
        h5.H5Sselect_project_intersection(mapping.here, mapping.there, selection), kSelection));
  }
}

void StoredDataset::find_all_sources() const {
  for (const Mapping& mapping : mappings_)
    if (const auto source = open_source(mapping)) source->find_all_sources();
}

}  // namespace tessel::files
