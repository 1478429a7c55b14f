#pragma once

#include <string>

#include "base/file.h"

namespace tessel::files {

/// A file that will become `target`, or else vanish.
class Temporary {
 public:
  /// An anonymous one has no name in its directory, where the file system allows that.
  Temporary(std::string target, bool anonymous);
  Temporary(const Temporary&) = delete;
  ~Temporary();

  /// Removes those that were left by a crash, or belong to a worker that has been replaced.
  static void remove_earlier(const std::string& target);

  /// Puts `mark` in the names of all that this process makes from now on, so that whoever outlives
  /// it can remove them.
  static void mark_all(std::string mark);
  static void remove_marked(const std::string& directory, const std::string& mark);

  /// By which other processes can open it: if it is anonymous, only those on this machine.
  const std::string& path() const { return path_; }
  const FileDescriptor& file() const { return file_; }

  void publish(Durability durability, const std::string& second_name);

 private:
  std::string target_, hidden_, path_;
  FileDescriptor file_;
};

}  // namespace tessel::files
