#pragma once

#include <cstdint>
#include <vector>

#include "base/kernel/abi.h"
#include "base/types/type.h"
#include "data/sparse/updates.h"

namespace tessel::runtime {

/// The row of a sparse array that one index of a private loop is building, in a hash table. The
/// kernel reads and stores through `find`, which makes a zero if the element is new.
class SparseRow : public kernel::Fetcher {
 public:
  explicit SparseRow(std::size_t element_bytes);

  /// Appends its elements by rising positions, and becomes empty.
  void move_to(sparse::UpdateList& list);

 private:
  struct Entry {
    std::int64_t position = -1;
    std::byte* value = nullptr;
  };

  Entry& slot_for(std::int64_t position);
  std::byte* element(std::int64_t position);
  std::byte* add(std::int64_t position);

  std::size_t element_bytes_;
  int bits_ = 4;
  std::vector<Entry> table_, entries_;  // The table has 2^bits_ slots, and is probed linearly.
  std::vector<Bytes> pages_;            // The values, which never move.
};

}  // namespace tessel::runtime
