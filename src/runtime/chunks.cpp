#include "runtime/chunks.h"

#include <algorithm>

#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using Lookup = plan::Traversal::Lookup;

/// Some microseconds of work: enough to hide a call, and little enough to keep an aggregator
/// prompt.
const std::int64_t kChunkEntries = threshold<std::int64_t>(4096, 4);

}  // namespace

std::int64_t first_slot(const Chunk& chunk, Lookup lookup) {
  if (lookup == Lookup::by_entry) return chunk.begin;
  return lookup == Lookup::by_line ? chunk.first_line : 0;
}

std::vector<Chunk> cut_into_chunks(std::int64_t entries,
                                   const sparse::SparsityPattern::Slots* lines, bool reduces) {
  std::vector<Chunk> chunks;
  for (std::int64_t begin = 0; begin < entries; begin = chunks.back().end) {
    Chunk& chunk = chunks.emplace_back();
    chunk.begin = begin;
    chunk.end = std::min(entries, begin + kChunkEntries);
    chunk.follows = reduces;
    if (!lines) continue;
    const auto& ends = lines->numbers;
    const auto first = std::ranges::upper_bound(ends, begin);
    const auto last = std::ranges::lower_bound(ends, chunk.end);
    if (*last - chunk.end < kChunkEntries) chunk.end = *last;
    chunk.first_line = first - ends.begin();
    chunk.follows = first == ends.begin() || first[-1] != begin;
    for (auto line = first; line <= last; ++line)
      chunk.line_ends.push_back(std::min<std::int64_t>(*line, chunk.end) - begin);
  }
  return chunks;
}

std::vector<bool> chunks_that_read(const std::vector<Chunk>& chunks,
                                   const std::vector<bool>& marked, Lookup lookup,
                                   const sparse::SparsityPattern::Slots* slots) {
  if (marked.empty() || lookup == Lookup::only_slot)
    return std::vector<bool>(chunks.size(), !marked.empty());
  const std::int64_t width =
      std::ssize(marked) / (slots ? std::ssize(slots->positions) : chunks.back().end);
  const auto any_marked = [&](std::int64_t begin_slot, std::int64_t end_slot) {
    const auto end = marked.begin() + end_slot * width;
    return std::find(marked.begin() + begin_slot * width, end, true) != end;
  };
  const auto reads = [&](const Chunk& chunk) {
    if (lookup == Lookup::by_entry) return any_marked(chunk.begin, chunk.end);
    if (lookup == Lookup::by_line)
      return any_marked(chunk.first_line, chunk.first_line + std::ssize(chunk.line_ends));
    return std::any_of(slots->numbers.begin() + chunk.begin, slots->numbers.begin() + chunk.end,
                       [&](std::int64_t slot) { return any_marked(slot, slot + 1); });
  };
  std::vector<bool> found;
  for (const Chunk& chunk : chunks) found.push_back(reads(chunk));
  return found;
}

}  // namespace tessel::runtime
