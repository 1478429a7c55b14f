// Files and descriptors. Whatever fails throws a WorldError that names the file.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tessel {

/// Owns an open file, pipe or socket. Reads and writes carry on after signals and short counts.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// Takes over `number`, which may be negative for none. `name` is for messages.
  explicit FileDescriptor(int number, std::string name = "a descriptor")
      : number_(number), name_(std::move(name)) {}
  FileDescriptor(FileDescriptor&& other) noexcept { *this = std::move(other); }
  FileDescriptor& operator=(FileDescriptor&& other) noexcept;
  ~FileDescriptor() { close(); }

  /// As open(2), but always with O_CLOEXEC.
  static FileDescriptor open(const std::string& path, int flags, unsigned mode = 0666);

  int get() const { return number_; }
  const std::string& name() const { return name_; }
  explicit operator bool() const { return number_ >= 0; }
  int release() { return std::exchange(number_, -1); }
  void close();

  std::int64_t size() const;
  void resize(std::int64_t bytes) const;

  /// Fills all of `into`. A file that ends first is an error.
  void read_at(std::int64_t offset, std::span<std::byte> into) const;
  void write_at(std::int64_t offset, std::span<const std::byte> bytes) const;

  /// From the current position, so these suit pipes too.
  std::string read_to_end() const;
  void write(std::span<const std::byte> bytes) const;
  void write(std::string_view text) const { write(std::as_bytes(std::span(text))); }

  /// Returns once the contents would survive a power cut. The name needs `sync_directory`.
  void sync() const;

 private:
  int number_ = -1;
  std::string name_;
};

/// A path to what is open, which nobody can make lead elsewhere. Only this process can use it.
std::string path_to(const FileDescriptor& file);

/// A file that ends first is an error.
void copy_range(const FileDescriptor& from, std::int64_t from_offset, const FileDescriptor& to,
                std::int64_t to_offset, std::int64_t bytes);

std::string read_file(const std::string& path);
/// Nothing only if there is no such file. Any other failure is an error, not an absence.
std::optional<std::string> read_if_present(const std::string& path);
/// Empty if it cannot be read. Only for hints, such as those in /proc, on which no data rests.
std::string read_or_nothing(const std::string& path);

/// Makes the creations, renames and removals in a directory survive a power cut.
void sync_directory(const std::string& path);
/// Makes a directory's own name survive one, and the names above it, whoever has just made them.
void sync_ancestors(const std::string& directory);

/// The directory that holds `path`: "." for a bare name.
std::string directory_of(const std::string& path);

/// Whether an errno says that a path leads to nothing that this user can reach. Any other, such as
/// a file server's, says nothing of what is there.
bool is_absence(int error);
/// Whether an errno is the disk's or the system's, and no fault of what a file holds.
bool is_trouble(int error);

enum class LastLink { followed, kept };
/// As stat(2) or lstat(2). Nothing only for an absence.
std::optional<struct stat> status_if_present(const std::string& path,
                                             LastLink link = LastLink::followed);
/// Likewise. Nothing also if `path` is no symbolic link.
std::optional<std::string> link_if_present(const std::string& path);

/// As openat(2), and then fstat(2). Empty, with errno set, if the first fails. On NFS a file that
/// another machine replaces between the two is stale, so the new one is opened.
FileDescriptor open_and_examine(int folder, const std::string& name, int flags, struct stat& status,
                                const std::string& shown);

/// All that a directory holds, in no order. Nothing for an absence.
std::vector<std::filesystem::path> all_paths_in(const std::filesystem::path& directory);
/// Nothing if that fails. Only for tidying up, and for hints.
std::vector<std::filesystem::path> paths_in(const std::filesystem::path& directory);

enum class Durability {
  cached,  // Survives the death of the process.
  synced,  // Survives a power cut.
};

/// Replaces the file in one step: a reader finds the old contents or the new, never a part.
void write_file_atomically(const std::string& path, std::string_view contents,
                           Durability durability = Durability::synced, unsigned mode = 0666);

/// Sixteen random hexadecimal digits, for a name that no other process on any machine will pick.
std::string unique_suffix();

}  // namespace tessel
