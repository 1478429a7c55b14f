// Adding to an HDF5 file means copying it and renaming the copy, so whatever another program adds
// to the old file meanwhile would be lost. Three things prevent that:
//
// - Publishers take turns, by a lock on the hidden file `.NAME.turn`.
// - The HDF5 library's writers are kept out by its own kind of lock, and one that can be seen is
//   waited for. If the file changes all the same, it is left alone.
// - The old file gets a second name before the rename: it is **set aside**. It loses that name
//   again only if nobody can be writing to it. The name is in the stage until there is a reason to
//   keep it.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// Stays the same when a file is renamed or linked, and changes when it is written or replaced.
std::uint64_t lasting_stamp(const struct stat& status);

/// A publisher's turn at one file. It ends with the object, or with its process.
class Turn {
 public:
  /// Throws a WorldError if another has kept its turn for longer than copying the file could take.
  /// Somebody who could not replace the file is not waited for. Where locks do not reach
  /// other machines, a turn is taken to be abandoned only after that time.
  explicit Turn(const std::string& target);
  Turn(const Turn&) = delete;
  ~Turn();

  /// Removes the hidden file, if a publisher that was killed has left it.
  static void remove_abandoned(const std::string& target);

 private:
  std::string path_;
  FileDescriptor lock_;
};

/// The HDF5 file that is about to be replaced. The library's writers cannot lock it meanwhile.
class OldHdf5File {
 public:
  /// Nothing if there is none. Throws a WorldError if another program keeps it open for writing.
  static std::optional<OldHdf5File> lock(const std::string& path);
  /// The same for one that was set aside, whoever has it open.
  static std::optional<OldHdf5File> find(const std::string& path);

  const FileDescriptor& file() const { return file_; }
  struct stat status() const;
  /// Whether a program that has it open for writing would show, even with its locking off.
  bool shows_writers() const;
  /// Whether it has the mark that the library sets while it has a file open for writing, even with
  /// its locking off. Another machine's may show half a minute late, and a crash leaves it there.
  bool is_marked_as_open() const;
  /// Throws a WorldError unless it is still at its path, with that stamp, and has no writer.
  void expect_untouched(std::uint64_t stamp) const;
  /// Once it has been replaced: whether a program has written to it, or is seen to be able to.
  bool has_late_writer(std::uint64_t stamp, const std::function<void()>& before_waiting) const;

 private:
  explicit OldHdf5File(FileDescriptor file) : file_(std::move(file)) {}
  void keep_library_out() const;

  FileDescriptor file_;
};

/// `survey.replaced-1a2b3c4d.h5`, so that it opens as `survey.h5` did. With the stamp that it has
/// now, it is kept only **on suspicion** of a writer that nothing shows.
std::string aside_name(const std::filesystem::path& target, std::optional<std::uint64_t> stamp);

/// Removes the files that are kept there on suspicion, if a writer would have shown by now. It
/// tells the time by the directory's last change, and reports nothing.
void remove_cleared_asides(const std::string& directory);

}  // namespace tessel::files
