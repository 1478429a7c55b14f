#include "base/files/zip_source.h"

#include <zip.h>

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>

#include "base/files/elements.h"

namespace tessel::files {
namespace {

/// Answers libzip's commands: see its manual on zip_source_function.
struct Source {
  zip_int64_t read(std::byte* into, zip_uint64_t most) try {
    const zip_int64_t bytes = std::min(zip_int64_t(most), file->size() - position);
    file->read_at(position, {into, std::size_t(bytes)});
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
            source->position, source->file->size(), data, bytes, &source->error);
        if (position < 0) return -1;
        source->position = position;
        return 0;
      }
      case ZIP_SOURCE_STAT:
        *static_cast<zip_stat_t*>(data) = {.valid = ZIP_STAT_SIZE,
                                           .size = zip_uint64_t(source->file->size())};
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

  std::shared_ptr<InputFile> file;
  zip_int64_t position = 0;
  zip_error_t error{};
};

zip* open_directory(const std::shared_ptr<InputFile>& file, int& code) {
  if (!file->loan()) {
    FileDescriptor own = file->descriptor(file->size());
    zip* opened = zip_fdopen(own.get(), 0, &code);
    if (opened) own.release();  // libzip has closed it.
    return opened;
  }
  zip_error_t error{};
  zip_source_t* source = zip_source_function_create(Source::answer, new Source{file}, &error);
  zip* opened = zip_open_from_source(source, ZIP_RDONLY, &error);
  if (!opened) zip_source_free(source);
  code = zip_error_code_zip(&error);
  return opened;
}

std::string_view name_at(zip* archive, zip_int64_t index) {
  const char* name = zip_get_name(archive, index, ZIP_FL_ENC_RAW);
  return name ? name : "";
}

/// No checksum covers a name, so two alike may be a member that was appended again, or damage.
/// Then each member's own header must agree. Python puts the members end to end.
void expect_no_damaged_twin(zip* archive, const InputFile& file) {
  const zip_int64_t count = zip_get_num_entries(archive, 0);
  std::set<std::string_view> names;
  for (zip_int64_t i = 0; i < count; ++i) names.insert(name_at(archive, i));
  for (zip_int64_t i = 0, offset = 0; std::ssize(names) < count && i < count; ++i) {
    std::array<std::uint16_t, 15> header{};  // It ends in the lengths of the name and what follows.
    std::string name(name_at(archive, i).size(), '\0');
    const auto name_offset = zip_int64_t(offset + sizeof header);
    if (name_offset + std::ssize(name) <= file.size()) {
      file.read_at(offset, std::as_writable_bytes(std::span(header)));
      file.read_at(name_offset, std::as_writable_bytes(std::span(name)));
    }
    zip_stat_t status;
    if (name != name_at(archive, i) || zip_stat_index(archive, i, 0, &status) != 0 ||
        status.comp_size > zip_uint64_t(file.size()))
      throw Malformed(
          "it is damaged: its directory gives two members one name, but their own headers do not");
    offset = name_offset + header[13] + header[14] + zip_int64_t(status.comp_size);
  }
}

}  // namespace

zip* open_zip(InputFile file, int& code) {
  const auto shared = std::make_shared<InputFile>(std::move(file));
  std::unique_ptr<zip, decltype(&zip_discard)> opened(open_directory(shared, code), zip_discard);
  if (opened) expect_no_damaged_twin(opened.get(), *shared);
  return opened.release();
}

}  // namespace tessel::files
