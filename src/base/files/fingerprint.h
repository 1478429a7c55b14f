// A file is known by the hash of its contents. Its stamp can only hint at a change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/location.h"
#include "base/files/read_hash.h"
#include "base/files/shapes.h"
#include "base/job/inputs.h"
#include "base/job/outputs.h"

namespace tessel::files {

class InputFile;

/// Something that the job depends on has changed. That is no mistake in the program: the job is
/// refused until that is undone.
struct Changed : UserError {
  using UserError::UserError;
  explicit Changed(const job::Input& input, const std::string& where = "")
      : UserError(job::refusal_of(input, where)) {}
};

/// Whether its file system is of a kind that only this machine can have mounted.
bool is_on_own_disk(const FileDescriptor& file);

/// What can be told of a file without reading it. All is 0 if there is none that may be read.
struct Stamp {
  /// Machines that get the same see one file, and not copies. It changes with most changes to the
  /// file, but not with those made through a mapping or within one tick of the clock.
  std::uint64_t value = 0;
  std::int64_t bytes = 0;
  bool is_in_memory = false;       // Then no write through a mapping can be made to change it.
  std::uint64_t when_mounted = 0;  // The value on a machine that mounts this one's disk.
  TESSEL_FIELDS(value, bytes, is_in_memory, when_mounted)
};
/// How `stamp_of` looks.
struct Glance {
  /// It spares the server a request for each folder, and so may find a file that has been replaced.
  bool trusts_cached_names = false;
  /// For the file systems that date a write through a mapping only when it is written back.
  bool dates_mapped_writes = false;
};
Stamp stamp_of(const std::string& path, Glance how = {});
/// Whether two machines see one file, even if one of them is the other's file server.
inline bool is_one_file(const Stamp& a, const Stamp& b) {
  return a.value == b.value || a.when_mounted == b.value || a.value == b.when_mounted;
}
/// Makes the next write through a mapping on this machine change the stamp, unless the file system
/// is in memory: Linux dates only the first write to a page since that was written back.
void watch_mappings(const std::string& path);

/// One share of the hash of a file's bytes. The shares' sum, modulo 2^64, is the hash, whatever
/// their count.
std::uint64_t hash_share(const std::string& path, Share share = {});
/// That hash is a sum over chunks. The last is short, or empty.
inline constexpr std::int64_t kHashedChunkBytes = 256 << 10;
inline std::int64_t hashed_chunks_in(std::int64_t bytes) { return bytes / kHashedChunkBytes + 1; }
std::uint64_t hash_chunks(const InputFile& file, std::int64_t begin, std::int64_t end,
                          const ChunkHashes& known = {});
/// The whole of that hash, or 0 if there is no such file.
std::uint64_t hash_of(const std::string& path);

/// What is known of an input before it is looked at.
enum class Acquaintance {
  none,
  /// The job has read something else from its file. If that cannot be read while another program
  /// is writing to it, the call waits.
  its_file,
  /// The job has read it. The call waits likewise. Otherwise one that cannot be read has changed,
  /// and so gets another hash.
  itself,
};

/// The input that a location is, without its hash: the part of the file that is read, where the
/// format has parts. `path` is where the file lies on this machine.
job::Input input_at(const Location& location, const std::string& path, Acquaintance acquaintance);

/// A share of the hash of an input of any kind. `join_shares` makes the hash of those. The
/// `known` chunks of a dataset are not read.
std::uint64_t hash_share(const job::Input& input, const std::string& path,
                         Acquaintance acquaintance, Share share = {},
                         const ChunkHashes& known = {});
/// Whether the hash of this input can be had without reading it, if its checksums are right.
inline bool lists_checksums(const job::Input& input) {
  return input.kind == job::Input::Kind::members && input.chosen.empty();
}
/// For such an input: the whole hash, on that trust.
std::uint64_t hash_if_intact(const job::Input& input, const std::string& path,
                             Acquaintance acquaintance);
inline std::uint64_t join_shares(const job::Input& input, std::uint64_t a, std::uint64_t b) {
  return input.kind == job::Input::Kind::members ? a ^ b : a + b;
}

/// The other files in which an HDF5 dataset's values may lie: behind an external link, as the
/// sources of a virtual dataset, or as external storage. None if it cannot be opened.
std::vector<std::string> linked_files(const Location& location);

/// Throws `Changed` if the program's name for the input now leads to a file that is neither the one
/// that the job read nor one that it wrote. `outputs` are those of its runs that have finished.
void expect_same_file(const job::Input& input, const std::vector<std::string>& outputs);
/// For a worker, which knows neither those outputs nor which of its files the submitter has too. So
/// it leaves it to the submitter whether a table gives way to another file.
void expect_same_file(const job::Input& input);

/// The same, and also if its hash differs. A file that is gone, or was never here, has not changed.
void expect_unchanged(const job::Input& input, const std::vector<std::string>& outputs = {});

/// What `write.hash` would be of the file at `path`, whether or not its pieces are here. It is 0 if
/// there is no such file or dataset.
std::uint64_t hash_now(const job::Output& write, const std::string& path);
/// Those of a finished job's last writes that their files no longer hold, with all their pieces.
std::vector<job::Output> no_longer_held(const std::vector<job::Output>& writes);

}  // namespace tessel::files
