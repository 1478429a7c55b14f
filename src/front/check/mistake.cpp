#include "front/check/mistake.h"

#include <algorithm>
#include <cctype>

namespace tessel::check {
namespace {

/// Counts insertions, deletions, replacements and swaps of neighbours. Case is free.
std::size_t edit_distance(std::string_view a, std::string_view b) {
  auto same = [&](std::size_t i, std::size_t j) {
    return std::tolower(a[i - 1]) == std::tolower(b[j - 1]);
  };
  std::vector cost(a.size() + 1, std::vector<std::size_t>(b.size() + 1));
  for (std::size_t i = 0; i <= a.size(); ++i) {
    for (std::size_t j = 0; j <= b.size(); ++j) {
      std::size_t& best = cost[i][j] = i + j;
      if (i > 0 && j > 0)
        best = std::min({cost[i - 1][j] + 1, cost[i][j - 1] + 1, cost[i - 1][j - 1] + !same(i, j)});
      if (i > 1 && j > 1 && same(i, j - 1) && same(i - 1, j))
        best = std::min(best, cost[i - 2][j - 2] + 1);
    }
  }
  return cost.back().back();
}

}  // namespace

std::string a_value_of(const Type& type) {
  if (type.kind == Type::Kind::region) return "a region";
  const std::string name = to_string(type);
  const bool vowel = std::string_view("fiAEIO").find(name[0]) != std::string_view::npos;
  return fmt::format("{} `{}`", vowel ? "an" : "a", name);
}

std::string suggest(std::string_view name, const std::vector<std::string>& names,
                    std::string otherwise) {
  constexpr std::size_t kLongestName = 64;
  std::size_t limit = name.size() / 3 + 1;
  for (const std::string& candidate : names) {
    if (std::max(name.size(), candidate.size()) > kLongestName || candidate == name) continue;
    const std::size_t distance = edit_distance(name, candidate);
    if (distance >= limit) continue;
    limit = distance;
    otherwise = fmt::format("did you mean `{}`?", candidate);
  }
  return otherwise;
}

}  // namespace tessel::check
