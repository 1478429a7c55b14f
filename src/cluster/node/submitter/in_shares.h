#pragma once

#include <future>
#include <vector>

#include "base/files/shapes.h"

namespace tessel::node {

/// Joins the results of `work` on each share of a file, each on a thread. They are few, since the
/// submitter's machine is often everybody's.
template <class Work, class Join>
std::uint64_t in_shares(std::int64_t file_bytes, const Work& work, const Join& join) {
  const std::int64_t count = file_bytes < (16 << 20) ? 1 : 4;
  std::vector<std::future<std::uint64_t>> others;
  for (std::int64_t i = 1; i < count; ++i)
    others.push_back(std::async(std::launch::async, [&, i]() -> std::uint64_t {
      return work(files::Share{i, count});
    }));
  std::uint64_t result = work(files::Share{0, count});
  for (auto& other : others) result = join(result, other.get());
  return result;
}

}  // namespace tessel::node
