#include "base/files/zip_source.h"

#include <zip.h>

#include <algorithm>
#include <stdexcept>

namespace tessel::files {
namespace {

/// Answers libzip's commands: see its manual on zip_source_function.
struct Source {
  zip_int64_t read(std::byte* into, zip_uint64_t most) try {
    const zip_int64_t bytes = std::min(zip_int64_t(most), file.size() - position);
    file.read_at(position, {into, std::size_t(bytes)});
    position += bytes;
    errno = 0;  // The network's passing errors would be taken for a failure.
    return bytes;
  } catch (const std::runtime_error&) {
    errno = EIO;
    zip_error_set(&error, ZIP_ER_READ, EIO);
    return -1;
  }

  static zip_int64_t answer(void* state, void* data, zip_uint64_t bytes, zip_source_cmd_t command) {
    auto* source = static_cast<Source*>(state);
    switch (command) {
      case ZIP_SOURCE_SUPPORTS:
        return ZIP_SOURCE_SUPPORTS_SEEKABLE;
      case ZIP_SOURCE_OPEN:
        return source->position = 0;
      case ZIP_SOURCE_READ:
        return source->read(static_cast<std::byte*>(data), bytes);
      case ZIP_SOURCE_TELL:
        return source->position;
      case ZIP_SOURCE_SEEK: {
        const zip_int64_t position = zip_source_seek_compute_offset(
            source->position, source->file.size(), data, bytes, &source->error);
        if (position < 0) return -1;
        source->position = position;
        return 0;
      }
      case ZIP_SOURCE_STAT:
        *static_cast<zip_stat_t*>(data) = {.valid = ZIP_STAT_SIZE,
                                           .size = zip_uint64_t(source->file.size())};
        return sizeof(zip_stat_t);
      case ZIP_SOURCE_ERROR:
        return zip_error_to_data(&source->error, data, bytes);
      case ZIP_SOURCE_FREE:
        delete source;
        return 0;
      default:
        return 0;
    }
  }

  InputFile file;
  zip_int64_t position = 0;
  zip_error_t error{};
};

}  // namespace

zip* open_zip(InputFile file, int& code) {
  if (!file.loan()) {
    FileDescriptor own = file.descriptor(file.size());
    zip* opened = zip_fdopen(own.get(), 0, &code);
    if (opened) own.release();  // libzip has closed it.
    return opened;
  }
  zip_error_t error{};
  zip_source_t* source =
      zip_source_function_create(Source::answer, new Source{std::move(file)}, &error);
  zip* opened = zip_open_from_source(source, ZIP_RDONLY, &error);
  if (!opened) zip_source_free(source);
  code = zip_error_code_zip(&error);
  return opened;
}

}  // namespace tessel::files
