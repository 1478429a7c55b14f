#include "base/files/hdf5/chunks.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <libdeflate.h>
#include <link.h>

#include <cstring>
#include <map>
#include <optional>

#include "base/files/elements.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr H5Z_filter_t kLzf = 32000;
constexpr std::size_t kChecksumBytes = 4;

/// A control byte below 32 starts that many literal bytes and one more. Any other holds a length
/// and the high bits of a distance, from which earlier output is repeated. Nothing if it is
/// damaged.
std::optional<std::string> expand_lzf(std::string_view in) {
  std::string out;
  for (std::size_t at = 0; at < in.size();) {
    const auto next = [&] { return std::size_t{std::uint8_t(in[at++])}; };
    const std::size_t control = next();
    std::size_t length = control >> 5;
    const std::size_t following = length == 0 ? control + 1 : length == 7 ? 2 : 1;
    if (following > in.size() - at || out.size() > UINT32_MAX) return std::nullopt;
    if (length == 0) {
      out += in.substr(std::exchange(at, at + following), following);
      continue;
    }
    if (length == 7) length += next();
    const std::size_t distance = ((control & 31) << 8 | next()) + 1;
    if (distance > out.size()) return std::nullopt;
    for (length += 2; length > 0; --length) out += out[out.size() - distance];
  }
  return out;
}

std::size_t lzf_filter(unsigned flags, std::size_t, const unsigned*, std::size_t bytes,
                       std::size_t* room, void** buffer) noexcept {
  if (!(flags & H5Z_FLAG_REVERSE)) return 0;
  const auto expanded = expand_lzf({static_cast<const char*>(*buffer), bytes});
  void* copy = expanded ? hdf5().H5allocate_memory(expanded->size(), false) : nullptr;
  if (!copy) return 0;
  hdf5().H5free_memory(
      std::exchange(*buffer, std::memcpy(copy, expanded->data(), expanded->size())));
  return *room = expanded->size();
}

/// Nothing if it is damaged, which the library will say, or if it is longer than `most`.
std::optional<std::string> inflate(std::string_view in, std::size_t most) {
  static libdeflate_decompressor* const decompressor = libdeflate_alloc_decompressor();
  constexpr std::size_t kBestRatio = 1040;
  std::string out(std::min(most, in.size() * kBestRatio), '\0');
  std::size_t used = 0, bytes = 0;
  if (libdeflate_zlib_decompress_ex(decompressor, in.data(), in.size(), out.data(), out.size(),
                                    &used, &bytes) != LIBDEFLATE_SUCCESS)
    return std::nullopt;
  out.resize(bytes);
  return out;
}

/// The first bytes of all the items come first, then their second bytes. Any remainder stays.
std::string unshuffled(const std::string& in, std::size_t item_bytes) {
  std::string out = in;
  const std::size_t count = item_bytes ? in.size() / item_bytes : 0;
  for (std::size_t at = 0; at < count * item_bytes; ++at)
    out[at % count * item_bytes + at / count] = in[at];
  return out;
}

/// How many bits the n-bit filter keeps of the type that is described from `at`, which moves on.
std::size_t bits_kept(const FilterSettings& settings, std::size_t& at) {
  enum { kNumber = 1, kArray, kRecord };
  const std::size_t kind = settings[at], size = settings[at + 1];
  at += 2;
  if (kind == kNumber) return settings[(at += 3) - 2];
  if (kind == kArray) {
    const std::size_t items = size / std::max<std::size_t>(1, settings[at + 1]);
    return items * bits_kept(settings, at);
  }
  if (kind != kRecord) return 8 * size;
  std::size_t bits = 0;
  for (std::size_t fields = settings[at++]; fields > 0 && at < settings.values.size(); --fields)
    bits += bits_kept(settings, ++at);  // After the field's offset.
  return bits;
}

/// The length after the n-bit or the scale-offset filter is undone, or 0 if that would read beyond
/// the chunk. Both keep some bits of each element. The places of their settings are the library's.
std::size_t unpacked_length(H5Z_filter_t id, const FilterSettings& settings, std::string_view in) {
  const std::size_t count = settings[2], size = settings[4];
  std::size_t header = 0, bits = 0;
  if (id == H5Z_FILTER_NBIT) {
    if (settings[1]) return in.size();  // All bits count.
    std::size_t at = 3;
    bits = bits_kept(settings, at);
  } else {
    if (settings[0] != H5Z_SO_FLOAT_DSCALE && settings[1] == 8 * size) return in.size();
    header = 21;
    if (in.size() < header) return 0;
    bits = from_bytes<std::uint32_t>(std::as_bytes(std::span(in)).data());
  }
  return count * bits > 8 * (in.size() - header) ? 0 : count * size;
}

/// The filter of a plugin that the library has loaded. Null if there is none.
H5Z_func_t plugin_for(H5Z_filter_t id) {
  static std::map<H5Z_filter_t, H5Z_func_t> known;
  link_map* object = nullptr;
  dlinfo(dlopen(nullptr, RTLD_LAZY), RTLD_DI_LINKMAP, &object);
  for (; object && !known[id]; object = object->l_next) {
    void* const handle = dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD);
    const auto describe = reinterpret_cast<const H5Z_class2_t* (*)()>(
        handle ? dlsym(handle, "H5PLget_plugin_info") : nullptr);
    const H5Z_class2_t* filter = describe ? describe() : nullptr;
    if (filter && filter->version == H5Z_CLASS_T_VERS && filter->id == id)
      known[id] = filter->filter;
  }
  return known[id];
}

/// Nothing if it is damaged, which the library will say.
std::optional<std::string> undo_plugin(H5Z_filter_t id, const FilterSettings& settings,
                                       std::string_view in) {
  const H5Z_func_t filter = plugin_for(id);
  std::size_t room = in.size();
  void* buffer = filter ? hdf5().H5allocate_memory(room, false) : nullptr;
  if (!buffer) return std::nullopt;
  std::memcpy(buffer, in.data(), in.size());
  const std::size_t bytes = filter(H5Z_FLAG_REVERSE, settings.values.size(), settings.values.data(),
                                   in.size(), &room, &buffer);
  std::optional<std::string> out;
  if (bytes > 0) out.emplace(static_cast<const char*>(buffer), bytes);
  hdf5().H5free_memory(buffer);
  return out;
}

}  // namespace

void register_lzf(const Hdf5Library& library) {
  const H5Z_class2_t filter{H5Z_CLASS_T_VERS, kLzf, 0, 1, "lzf", nullptr, nullptr, lzf_filter};
  library.H5Zregister(&filter);
}

ChunkTest::ChunkTest(hid_t dataset, hid_t creation, const Shape& shape)
    : dataset_(dataset), shape_(shape), extents_(H5S_MAX_RANK) {
  const auto& h5 = hdf5();
  extents_.resize(hdf5_check(h5.H5Pget_chunk(creation, H5S_MAX_RANK, extents_.data()), "chunks"));
  Shape factors(extents_.begin(), extents_.end());
  factors.push_back(h5.H5Tget_size(Hdf5Id(h5.H5Dget_type(dataset))));
  bytes_ = volume(factors);
  if (extents_.size() != shape.size() || bytes_ == 0 || bytes_ > UINT32_MAX)
    throw Malformed("expected chunks that suit the dataset, but found damage");
  for (int i = 0; i < h5.H5Pget_nfilters(creation); ++i) {
    char name[64] = {};
    std::size_t count = 256;  // The library gives no more.
    std::vector<unsigned> settings(count);
    const H5Z_filter_t id = h5.H5Pget_filter2(creation, i, nullptr, &count, settings.data(),
                                              sizeof name - 1, name, nullptr);
    settings.resize(std::min(count, settings.size()));
    filters_.push_back({id, name, {settings}});
  }
  unsigned options = 0;
  h5.H5Pget_chunk_opts(creation, &options);
  filters_edges_ = !(options & H5D_CHUNK_DONT_FILTER_PARTIAL_CHUNKS);
  if (!filters_.empty()) return;
  // Of plain chunks, the library tells only the total.
  hsize_t count = 0;
  hdf5_check(h5.H5Dget_num_chunks(dataset, Hdf5Id(h5.H5Dget_space(dataset)), &count), "chunks");
  if (h5.H5Dget_storage_size(dataset) / bytes_ < count)
    throw Malformed(fmt::format("expected chunks of {} bytes, but found a shorter one", bytes_));
}

void ChunkTest::expect_whole(hid_t selection) {
  if (filters_.empty()) return;
  const std::size_t rank = extents_.size();
  std::vector<hsize_t> first(H5S_MAX_RANK), last(H5S_MAX_RANK), end(rank);
  hdf5_check(hdf5().H5Sget_select_bounds(selection, first.data(), last.data()), "a selection");
  first.resize(rank);
  for (std::size_t d = 0; d < rank; ++d) first[d] -= first[d] % extents_[d];
  for (std::vector<hsize_t> corner = first;;) {
    for (std::size_t d = 0; d < rank; ++d) end[d] = corner[d] + extents_[d] - 1;
    if (hdf5().H5Sselect_intersect_block(selection, corner.data(), end.data()) != 0 &&
        !tested_.contains(corner)) {
      test(corner);
      tested_.insert(corner);
    }
    int d = int(rank) - 1;
    for (; d >= 0 && (corner[d] += extents_[d]) > last[d]; --d) corner[d] = first[d];
    if (d < 0) return;
  }
}

void ChunkTest::test(const std::vector<hsize_t>& corner) const {
  const auto& h5 = hdf5();
  hsize_t bytes = 0, file_bytes = 0;
  // This fails for a chunk that was never written. Any other failure will recur when it is read.
  if (h5.H5Dget_chunk_storage_size(dataset_, corner.data(), &bytes) < 0 || bytes == 0) return;
  h5.H5Fget_filesize(Hdf5Id(h5.H5Iget_file_id(dataset_)), &file_bytes);
  if (bytes > file_bytes) throw Malformed("expected a chunk, but found one longer than its file");
  std::string stored(bytes, '\0');
  std::uint32_t skipped = 0;
  hdf5_check(h5.H5Dread_chunk(dataset_, H5P_DEFAULT, corner.data(), &skipped, stored.data()),
             "readable data");
  for (std::size_t d = 0; d < corner.size(); ++d)
    if (!filters_edges_ && corner[d] + extents_[d] > hsize_t(shape_[d])) skipped = UINT32_MAX;
  for (std::size_t i = 0; i < filters_.size(); ++i)
    if (!(skipped >> i & 1) && h5.H5Zfilter_avail(filters_[i].id) <= 0)
      throw Malformed(
          fmt::format("it is compressed with the filter {} (`{}`). Set HDF5_PLUGIN_PATH to the "
                      "directory of its "
                      "plugin, or store the dataset with gzip, LZF or szip",
                      filters_[i].id, filters_[i].name));
  if (is_short(std::move(stored), skipped))
    throw Malformed(fmt::format("expected a chunk of {} bytes at ({}), but found a shorter one",
                                bytes_, fmt::join(corner, ", ")));
}

/// Undoes the filters as far as that takes.
bool ChunkTest::is_short(std::string stored, std::uint32_t skipped) const {
  std::optional<std::string> chunk = std::move(stored);
  for (std::size_t i = filters_.size(); i-- > 0 && chunk;) {
    const H5Z_filter_t id = filters_[i].id;
    if (skipped >> i & 1) continue;
    if (id == H5Z_FILTER_SHUFFLE) {
      // That keeps the length, which is all that a checksum needs.
      if (i > 1 || (i == 1 && filters_[0].id != H5Z_FILTER_FLETCHER32))
        chunk = unshuffled(*chunk, filters_[i].settings[0]);
    } else if (id == H5Z_FILTER_DEFLATE) {
      chunk = inflate(*chunk, 2 * bytes_ + 1024);
    } else if (id == kLzf) {
      chunk = expand_lzf(*chunk);
    } else if (id == H5Z_FILTER_NBIT || id == H5Z_FILTER_SCALEOFFSET) {
      const std::size_t length = unpacked_length(id, filters_[i].settings, *chunk);
      if (length != chunk->size()) chunk->assign(std::min(length, 2 * bytes_ + 1024), '\0');
    } else if (id != H5Z_FILTER_FLETCHER32 && id != H5Z_FILTER_SZIP) {
      chunk = undo_plugin(id, filters_[i].settings, *chunk);
    } else if (chunk->size() < kChecksumBytes) {
      return true;
    } else if (id == H5Z_FILTER_FLETCHER32) {
      chunk->resize(chunk->size() - kChecksumBytes);
    } else {  // It starts with the length.
      const auto length = from_bytes<std::uint32_t>(std::as_bytes(std::span(*chunk)).data());
      chunk->assign(std::min<std::size_t>(length, 2 * bytes_ + 1024), '\0');
    }
  }
  return chunk && chunk->size() < bytes_;
}

}  // namespace tessel::files
