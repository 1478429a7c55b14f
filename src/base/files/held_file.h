// One reading of an input by one worker. To tell its format, hash it, parse it and test its
// checksums, the worker opens it once, and reads each byte once if the format allows.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/files/input_file.h"
#include "base/files/read_hash.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// For one thread.
class HeldFile : public std::enable_shared_from_this<HeldFile> {
 public:
  /// How far the checksum of this worker's share of an archive's member has come.
  struct Checksum {
    std::int64_t bytes = 0;
    std::uint32_t value = 0;
  };

  HeldFile(std::string path, Share share) : path_(std::move(path)), share_(share) {}

  /// Nothing unless it is a regular file that may be read. Whoever opens it by name can say why.
  std::optional<InputFile> open();

  /// Empty until it has been opened.
  [[nodiscard]] const FileDescriptor& descriptor() const { return file_; }
  /// In place of opening it: another worker of this machine has done that.
  void adopt(FileDescriptor file) { file_ = FileDescriptor(file.release(), path_); }
  void close() { file_.close(); }

  /// Says that a worker of this machine has just taken the file's stamp, and so has looked at its
  /// path afresh. Only that worker knows the stamp, and the others give 0.
  void note_stamp(std::uint64_t stamp) { stamp_ = stamp; }
  [[nodiscard]] std::optional<std::uint64_t> stamp() const { return stamp_; }

  /// Whether several machines read this one file, and so not a disk or a copy of their own.
  [[nodiscard]] bool is_served() const { return is_served_; }
  void note_served() { is_served_ = true; }

  /// What an input's hash is of: the file's bytes, or a dataset's values.
  enum class Hashed : std::uint8_t { nothing, bytes, values };
  void hash_in_passing(Hashed what) { hashed_ = what; }
  /// Null unless that is being hashed.
  ReadHash* hash_of(Hashed what) { return what == hashed_ ? &hash_ : nullptr; }
  [[nodiscard]] const ReadHash& hash() const { return hash_; }
  void note_read(std::int64_t offset, std::span<const std::byte> bytes);

  [[nodiscard]] Share share() const { return share_; }
  Checksum& checksum_of(const std::string& member) { return checksums_[member]; }

  /// Whether the file's hash has been taken from its checksums, and these are yet to be tested.
  [[nodiscard]] bool is_on_trust() const { return is_on_trust_; }
  void set_on_trust(bool is_on_trust) { is_on_trust_ = is_on_trust; }

 private:
  std::string path_;
  Share share_;
  FileDescriptor file_;
  std::optional<std::uint64_t> stamp_;
  std::map<std::string, Checksum> checksums_;
  bool is_on_trust_ = false, is_served_ = false;
  Hashed hashed_ = Hashed::nothing;
  ReadHash hash_;
  std::optional<std::int64_t> bytes_;
};

}  // namespace tessel::files
