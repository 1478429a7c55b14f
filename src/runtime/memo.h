#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.h"
#include "base/kernel/memo.h"
#include "base/thresholds.h"

namespace tessel::runtime {

/// A kernel::Memo and its memory, which is taken only once a kernel asks for it.
class Memo : public kernel::Memo {
 public:
  Memo()
      : kernel::Memo{[](kernel::Memo* memo, std::int64_t bytes) {
          static_cast<Memo*>(memo)->start_generation(bytes);
        }} {}
  Memo(const Memo&) = delete;

 private:
  void start_generation(std::size_t bytes) {
    const std::size_t size = std::max(bytes + 1, threshold<std::size_t>(1 << 20, 2048));
    if (memory_.size() < size) memory_ = Buffer(size, Contents::anything);
    entries_.resize(1 << kEntryBits);
    entries = entries_.data();
    free = memory_.data();
    end = free + memory_.size();
    ++generation;
  }

  Buffer memory_;
  std::vector<Entry> entries_;
};

}  // namespace tessel::runtime
