// The writing half of hdf5.h: has the library make room, which workers then fill directly.
#include <fcntl.h>

#include <filesystem>

#include "base/files/hdf5.h"
#include "base/files/hdf5_requests.h"
#include "base/files/temporary.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

void fill_with_zeros(const FileDescriptor& file, std::int64_t offset, std::int64_t bytes) {
  if (fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes) == 0) return;
  const Bytes zeros(1 << 20);
  for (std::int64_t done = 0; done < bytes; done += zeros.size())
    file.write_at(offset + done, std::span(zeros).first(std::min(bytes - done, std::ssize(zeros))));
}

PlaceDataset request_for(const std::string& draft, const Location& output, const Declared& array) {
  PlaceDataset request{draft, dataset_to_write(output, array), is_netcdf(output), {}, array.shape};
  request.item = unfold(array.element, request.shape);
  return request;
}

}  // namespace

std::string dataset_to_write(const Location& output, const Declared& array) {
  for (const std::string* name : {&output.dataset, &output.name, &array.name})
    if (!name->empty()) return *name;
  return "data";
}

std::uint64_t outline_of(const std::string& dataset, const Shape& shape) {
  const std::string name = (std::filesystem::path("/") / dataset).lexically_normal();
  return hash_text(to_string(shape), hash_text(name));
}

std::uint64_t outline_of(const Location& output, const Declared& array) {
  const PlaceDataset request = request_for("", output, array);
  return outline_of(request.name, request.shape);
}

std::optional<std::int64_t> start_hdf5(const std::string& draft, const Location& output,
                                       const Declared& array, const std::vector<Piece>& pieces,
                                       const std::vector<std::uint64_t>& lost_outlines) {
  PlaceDataset request = request_for(draft, output, array);
  request.pieces = pieces;
  request.lost_outlines = lost_outlines;
  const auto offset = Hdf5Process().ask_for<std::optional<std::int64_t>>(request);
  const std::int64_t bytes = volume(array.shape) * packed_bytes(element_of(array.element));
  if (offset && bytes > 0 && pieces.empty())
    fill_with_zeros(open_draft(draft, O_WRONLY), *offset, bytes);
  return offset;
}

void finish_hdf5(const std::string& draft, const Location& output, const Declared& array,
                 const std::string& values, const std::vector<std::uint64_t>& lost_outlines) {
  PlaceDataset request = request_for(draft, output, array);
  request.values = values;
  request.lost_outlines = lost_outlines;
  Hdf5Process().ask(request);
}

}  // namespace tessel::files
