#include "data/sparse/assembly/strips.h"

#include <algorithm>

namespace tessel::sparse {

void cut_into_strips(PanelDraft& draft, const Nonzeros& nonzeros) {
  constexpr std::size_t kWidest = 65536;
  constexpr std::size_t kLeastMeanPiece = 48;
  const std::size_t count = nonzeros.minors.size();
  if (count < 2 * kLeastMeanPiece * draft.lines.size()) return;
  const auto minors_of = [&](const Line& line) {
    return std::span(&nonzeros.minors[line.begin], line.size);
  };
  std::size_t minors = 0, in_wide_panels = 0;
  for (std::size_t panel = 0; panel < draft.panels(); ++panel) {
    std::size_t low = SIZE_MAX, high = 0, size = 0;
    for (const Line& line : draft[panel]) {
      low = std::min<std::size_t>(low, minors_of(line).front());
      high = std::max<std::size_t>(high, minors_of(line).back());
      size += line.size;
    }
    minors = std::max(minors, high + 1);
    if (high >= low + kWidest) in_wide_panels += size;
  }
  const std::size_t strips = (minors + kWidest - 1) / kWidest;
  const auto rises = [&](const Line& line) { return std::ranges::is_sorted(minors_of(line)); };
  if (2 * in_wide_panels <= count || count < strips * kLeastMeanPiece * draft.lines.size() ||
      !std::ranges::all_of(draft.lines, rises))
    return;

  PanelDraft cut{.strips = strips};
  for (std::size_t panel = 0; panel < draft.panels(); ++panel)
    for (std::size_t strip = 0; strip < strips; ++strip, cut.end_panel())
      for (const Line& line : draft[panel]) {
        const auto in_line = minors_of(line);
        const auto start_of = [&](std::size_t which) -> std::uint32_t {
          return std::ranges::lower_bound(in_line, which * minors / strips) - in_line.begin();
        };
        if (const std::uint32_t begin = start_of(strip), end = start_of(strip + 1); begin < end)
          cut.lines.push_back({line.major, end - begin, line.begin + begin});
      }
  draft = std::move(cut);
}

}  // namespace tessel::sparse
