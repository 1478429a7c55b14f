#include "runtime/pieces.h"

#include <algorithm>

namespace tessel::runtime {
namespace {

using Lookup = plan::Traversal::Lookup;

/// Some microseconds of work: enough to hide a call, and little enough to keep an aggregator
/// prompt.
constexpr std::int64_t kPieceEntries = 4096;

}  // namespace

std::int64_t first_slot(const Piece& piece, Lookup lookup) {
  if (lookup == Lookup::by_entry) return piece.begin;
  return lookup == Lookup::by_line ? piece.first_line : 0;
}

std::vector<Piece> cut_into_pieces(std::int64_t entries, const sparse::Skeleton::Slots* lines,
                                   bool reduces) {
  std::vector<Piece> pieces;
  for (std::int64_t begin = 0; begin < entries; begin = pieces.back().end) {
    Piece& piece = pieces.emplace_back();
    piece.begin = begin;
    piece.end = std::min(entries, begin + kPieceEntries);
    piece.follows = reduces;
    if (!lines) continue;
    const auto& ends = lines->numbers;
    const auto first = std::ranges::upper_bound(ends, begin);
    const auto last = std::ranges::lower_bound(ends, piece.end);
    if (*last - piece.end < kPieceEntries) piece.end = *last;
    piece.first_line = first - ends.begin();
    piece.follows = first == ends.begin() || first[-1] != begin;
    for (auto line = first; line <= last; ++line)
      piece.line_ends.push_back(std::min<std::int64_t>(*line, piece.end) - begin);
  }
  return pieces;
}

std::vector<bool> pieces_that_read(const std::vector<Piece>& pieces,
                                   const std::vector<bool>& marked, Lookup lookup,
                                   const sparse::Skeleton::Slots* slots) {
  if (marked.empty() || lookup == Lookup::only_slot)
    return std::vector<bool>(pieces.size(), !marked.empty());
  const std::int64_t width =
      std::ssize(marked) / (slots ? std::ssize(slots->positions) : pieces.back().end);
  const auto any_marked = [&](std::int64_t begin_slot, std::int64_t end_slot) {
    const auto end = marked.begin() + end_slot * width;
    return std::find(marked.begin() + begin_slot * width, end, true) != end;
  };
  const auto reads = [&](const Piece& piece) {
    if (lookup == Lookup::by_entry) return any_marked(piece.begin, piece.end);
    if (lookup == Lookup::by_line)
      return any_marked(piece.first_line, piece.first_line + std::ssize(piece.line_ends));
    return std::any_of(slots->numbers.begin() + piece.begin, slots->numbers.begin() + piece.end,
                       [&](std::int64_t slot) { return any_marked(slot, slot + 1); });
  };
  std::vector<bool> found;
  for (const Piece& piece : pieces) found.push_back(reads(piece));
  return found;
}

}  // namespace tessel::runtime
