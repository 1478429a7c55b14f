// All the elements of an array, held by one worker, on their way into a member or out of it.
#pragma once

#include <string>

#include "base/fields.h"
#include "runtime/instances.h"

namespace tessel::runtime {
struct Worker;
}

namespace tessel::runtime::members {

struct Values {
  bool is_sparse = false;
  int row_rank = 1;
  std::string bytes;  // In row-major order, or the images of some EntryLists.
  TESSEL_FIELDS(is_sparse, row_rank, bytes)
};

inline std::span<const std::byte> bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}
inline std::string text_of(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Gives every worker all of them. Collective.
Values values_of(Worker& worker, Instance& instance);

/// Collective. Each entry must be in the `values` of just one worker.
sparse::Sorted entries_in(collectives::Team& team, const Values& values,
                          const dense::Region& region, const Type& element);

/// An array that belongs to no name, and serves only to be written to a file. Collective, but only
/// rank 0 has the bytes.
Instance instance_to_write(collectives::Team& team, const Values& values,
                           const dense::Region& region, const Type& element);

}  // namespace tessel::runtime::members
