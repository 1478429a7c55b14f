#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::checkpoint {

/// A small value kept in two files, `STEM.0` and `STEM.1`, which are overwritten in turn:
///
///   checksum of the rest | serial number | length | format | value | zeros to the end of a page
///
/// A torn write leaves the value before. Unlike a rename, an overwrite takes one sync and works on
/// a full disk.
class SlotPair {
 public:
  /// Reads the files, if they are there. Throws a WorldError if one cannot be read, since it may
  /// hold the later value.
  explicit SlotPair(std::filesystem::path stem);

  const std::optional<std::string>& value() const { return value_; }
  /// Returns once it is synced. Throws a WorldError.
  void write(std::string value);
  /// The same, in a tenth of the system calls, if the next file is still the one that it last wrote
  /// under that name. Otherwise it does nothing, and returns false.
  bool overwrite(std::string value);
  /// Whether the file with its value is gone, and no other writer's has taken its place.
  bool is_removed() const;
  /// Whether the files now hold a value, no older than this one's, that it did not write.
  bool has_another_writer() const;

 private:
  std::string path(std::uint64_t serial) const;
  void put(const FileDescriptor& file, const std::string& value);

  std::filesystem::path stem_;
  std::uint64_t serial_ = 0;
  std::optional<std::string> value_;
  std::optional<std::string> attempted_;  // A write that failed may still be there.
  bool names_are_synced_ = false;
  FileDescriptor written_[2];
};

}  // namespace tessel::checkpoint
