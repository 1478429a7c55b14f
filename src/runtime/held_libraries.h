// The files of the libraries that a process has loaded. It keeps each mapped, and so can tell what
// its code is without asking a file server, which may hang: a mapping reads the cache as it is, and
// is blind to a new file at the same path, exactly as the code is.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

namespace tessel::runtime {

class HeldLibraries {
 public:
  HeldLibraries() = default;
  /// `paths` are by name. A large library is left out, since every machine would have to read all
  /// of it, where its code reads only what it runs.
  explicit HeldLibraries(const std::map<std::string, std::string>& paths);

  /// By name, as files::hash_of would give them. One that can no longer be read is left out.
  std::map<std::string, std::uint64_t> hashes() const;

 private:
  struct Mapping {
    std::shared_ptr<void> start;
    std::size_t bytes = 0;
  };
  std::map<std::string, Mapping> mappings_;
};

}  // namespace tessel::runtime
