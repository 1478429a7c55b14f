#include "base/files/formats/zip_source.h"

#include <sys/stat.h>
#include <zip.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <mutex>
#include <stdexcept>

#include "base/errors.h"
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
      default:
        return 0;
    }
  }

  std::optional<InputFile> file;
  zip_int64_t position = 0;
  zip_error_t error{};
};

std::string_view name_at(zip* archive, zip_int64_t index) {
  const char* name = zip_get_name(archive, index, ZIP_FL_ENC_RAW);
  return name ? name : "";
}

/// No checksum covers a name, so two alike may be a member that was appended again, or damage.
/// Then each member's own header must agree. Python puts the members end to end.
void expect_no_damaged_twin(zip* archive, const InputFile& file) {
  const zip_int64_t count = zip_get_num_entries(archive, 0);
  for (zip_int64_t i = 0, offset = 0; i < count; ++i) {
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

std::string bytes_at(const InputFile& file, std::int64_t offset, std::int64_t count) {
  std::string bytes(count, '\0');
  file.read_at(offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

template <class Integer>
Integer number_at(std::string_view bytes, std::size_t offset) {
  Integer number = 0;
  std::memcpy(&number, &bytes[offset], sizeof number);
  return number;
}

using Version = std::array<std::int64_t, 4>;

Version version_of(const InputFile& file) {
  struct stat status {};
  if (file.loan() == nullptr && fstat(file.own().get(), &status) < 0)
    throw_errno("cannot read " + file.name());
  return {file.size(), std::int64_t(status.st_ino), status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

/// The bytes of a large directory's entries. The layout is that of PKWARE's APPNOTE, section 4.3.
class Entries {
 public:
  /// It has none if they are few, or if the archive ends in a comment.
  explicit Entries(const InputFile& file) {
    constexpr std::int64_t kEnd = 22, kLocator64 = 20, kEnd64 = 56, kFixedPart = 46, kMany = 64;
    const std::int64_t size = file.size();
    if (size < kMany * kFixedPart) return;
    const std::string tail = bytes_at(file, size - kLocator64 - kEnd, kLocator64 + kEnd);
    const std::string_view end = std::string_view(tail).substr(kLocator64);
    const std::int64_t length = number_at<std::uint32_t>(end, 12);
    offset_ = size - kEnd - (tail.starts_with("PK\6\7") ? kLocator64 + kEnd64 : 0) - length;
    if (!end.starts_with("PK\5\6") || number_at<std::uint16_t>(end, 10) < kMany || offset_ < 0)
      return;
    bytes_ = bytes_at(file, offset_, length);
    for (std::int64_t at = 0; at + kFixedPart <= length;) {
      starts_.push_back(at);
      at += kFixedPart + number_at<std::uint16_t>(bytes_, at + 28) +
            number_at<std::uint16_t>(bytes_, at + 30) + number_at<std::uint16_t>(bytes_, at + 32);
    }
  }

  [[nodiscard]] std::int64_t count() const { return std::ssize(starts_); }

  [[nodiscard]] bool is_still_in(const InputFile& file, std::int64_t index) const {
    const std::int64_t start = starts_[index];
    const std::int64_t length =
        (index + 1 < count() ? starts_[index + 1] : std::ssize(bytes_)) - start;
    return bytes_at(file, offset_ + start, length) == bytes_.substr(start, length);
  }

 private:
  std::int64_t offset_ = 0;
  std::string bytes_;
  std::vector<std::int64_t> starts_;
};

struct Directory : OpenZip {
  Directory(InputFile file, const Version& version)
      : version(version), entries(file), source{std::move(file)} {}
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;
  ~Directory() { zip_discard(archive); }

  bool parse(int& code) {
    errno = 0;
    if (source.file->loan() == nullptr && source.file->held() == nullptr && entries.count() == 0) {
      FileDescriptor own = source.file->descriptor(0);
      archive = zip_fdopen(own.get(), 0, &code);
      if (archive != nullptr) own.release();  // libzip has closed it.
    } else {
      zip_error_t error{};
      zip_source_t* made = zip_source_function_create(Source::answer, &source, &error);
      archive = zip_open_from_source(made, ZIP_RDONLY, &error);
      if (archive == nullptr) zip_source_free(made);
      code = zip_error_code_zip(&error);
    }
    if (archive == nullptr) return false;
    const zip_int64_t count = zip_get_num_entries(archive, 0);
    for (zip_int64_t i = 0; i < count; ++i)
      if (const char* name = zip_get_name(archive, i, 0)) indices[name] = i;
    if (std::ssize(indices) < count) expect_no_damaged_twin(archive, *source.file);
    return true;
  }

  Version version;
  Entries entries;
  Source source;
};

/// The directories that nobody is using. Each has one user at a time, as libzip needs.
class Shelf {
 public:
  std::unique_ptr<Directory> take(const Version& version) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(kept_, version, &Directory::version);
    if (found == kept_.end()) return nullptr;
    std::unique_ptr<Directory> taken = std::move(*found);
    kept_.erase(found);
    return taken;
  }

  void put(std::unique_ptr<Directory> directory) {
    constexpr std::size_t kMost = 8;
    directory->source.file.reset();
    const std::int64_t count = directory->entries.count();
    if (count == 0 || count != zip_get_num_entries(directory->archive, 0)) return;
    const std::lock_guard lock(mutex_);
    kept_.push_front(std::move(directory));
    if (kept_.size() > kMost) kept_.pop_back();
  }

 private:
  std::mutex mutex_;
  std::deque<std::unique_ptr<Directory>> kept_;
};

}  // namespace

std::shared_ptr<const OpenZip> open_zip(InputFile file, const std::string& wanted, int& code) {
  static const auto shelf = std::make_shared<Shelf>();
  const Version version = version_of(file);
  std::unique_ptr<Directory> directory = shelf->take(version);
  if (directory && directory->indices.contains(wanted) &&
      directory->entries.is_still_in(file, directory->indices[wanted])) {
    directory->source.file = std::move(file);
  } else {
    directory = std::make_unique<Directory>(std::move(file), version);
    if (!directory->parse(code)) return nullptr;
  }
  return std::shared_ptr<Directory>(directory.release(), [kept = shelf](Directory* used) {
    kept->put(std::unique_ptr<Directory>(used));
  });
}

}  // namespace tessel::files
