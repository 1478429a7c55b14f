// Arrays in the memory that a resident job shares with its caller; see job/caller_wire.h.
#pragma once

#include <optional>
#include <set>

#include "base/files/source.h"
#include "base/job/caller_wire.h"

namespace tessel::files {

std::set<std::string> argument_names(int memory);
std::unique_ptr<Source> open_argument(int memory, const std::string& name);

/// The list of results. Every worker has one and adds the same results to it, so all know where
/// each lies without a message, and each copies in its own part.
class Results {
 public:
  /// Only the one that `writes_headers` does.
  Results(const FileDescriptor& memory, bool writes_headers)
      : memory_(memory), writes_headers_(writes_headers) {}
  Results(const Results&) = delete;
  ~Results();

  /// Valid until the next call.
  struct Room {
    std::byte* values;             // Packed, as by `pack`.
    std::int64_t *rows, *columns;  // If it lists entries.
  };
  /// Without `entries`, there is room for every element.
  Room add(const std::string& name, const Declared& array, bool is_declared_sparse,
           std::optional<std::int64_t> entries = {});

  /// Ends the list, which the next `add` starts afresh.
  void finish();

 private:
  void reach(std::int64_t bytes);
  void put(std::int64_t offset, const std::string& name, WireResult header, std::int64_t next);

  const FileDescriptor& memory_;
  bool writes_headers_;
  std::span<std::byte> mapped_;  // It is kept, so a later call meets no page faults.
  std::int64_t end_ = 0;
};

}  // namespace tessel::files
