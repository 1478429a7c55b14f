#include "cluster/protocol/failure_domains.h"

#include <string.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

namespace tessel::protocol {
namespace {

bool comes_before(const NodeProfile* one, const NodeProfile* other) {
  if (one->domain != other->domain) return natural_less(one->domain, other->domain);
  if (one->name != other->name) return natural_less(one->name, other->name);
  return one->peer < other->peer;
}

std::map<std::string, int> count_by_domain(const Machines& machines) {
  std::map<std::string, int> counts;
  for (const NodeProfile* machine : machines) {
    if (!machine->domain.empty()) ++counts[machine->domain];
  }
  return counts;
}

/// `count` machines at even steps from one end of the line to the other.
Machines spread_over(const Machines& line, int count) {
  Machines chosen;
  for (std::int64_t i = 0; i < count; ++i)
    chosen.push_back(line[i * (std::ssize(line) - 1) / std::max(count - 1, 1)]);
  return chosen;
}

/// Replaces the last holders of a domain that has more than half by machines of other domains.
Machines balanced(Machines holders, const Machines& line) {
  const std::string crowded = crowded_domain(holders);
  const int half = std::ssize(holders) / 2;
  const std::set<const NodeProfile*> chosen(holders.begin(), holders.end());
  std::map<std::string, int> counts = count_by_domain(holders);
  auto leaver = holders.rbegin();
  for (const NodeProfile* other : line) {
    if (crowded.empty() || counts[crowded] <= half) break;
    if (chosen.contains(other) || (!other->domain.empty() && counts[other->domain] >= half))
      continue;
    while ((*leaver)->domain != crowded) ++leaver;
    *leaver = other;
    --counts[crowded];
    ++counts[other->domain];
  }
  return holders;
}

/// Judges pairs of holders, by their indices.
class Pairs {
 public:
  /// How many share a domain, and how many are less than a third of the line apart. One pair that
  /// whole machines of a third can cover outweighs all that fall short only by a fraction.
  using Exposure = std::pair<int, int>;

  Pairs(const Machines& holders, const Machines& line) : holders_(holders), length_(line.size()) {
    for (const NodeProfile* holder : holders)
      places_.push_back(std::ranges::lower_bound(line, holder, comes_before) - line.begin());
  }

  int distance(int one, int other) const { return std::abs(places_[one] - places_[other]); }
  Exposure exposure(int one, int other) const {
    if (one == other) return {length_ + 1, 0};  // Worse than all true pairs together.
    const std::string& domain = holders_[one]->domain;
    const int apart = distance(one, other);
    return {!domain.empty() && domain == holders_[other]->domain,
            apart < length_ / 3 ? length_ + 1 : int(3 * apart < length_)};
  }
  Exposure exposure(const std::vector<int>& partners) const {
    Exposure all;
    for (int i = 0; i < std::ssize(partners); ++i) all = sum(all, exposure(i, partners[i]));
    return all;
  }
  static Exposure sum(Exposure a, Exposure b) { return {a.first + b.first, a.second + b.second}; }

 private:
  const Machines& holders_;
  int length_;
  std::vector<int> places_;
};

Pairs::Exposure exposure(const Machines& holders, const Machines& line) {
  return Pairs(holders, line).exposure(choose_partners(holders));
}

/// Trades one newcomer after another for a machine that is left out, until the holders are exposed
/// no more than `allowed`.
std::optional<Machines> with_other_spares(Machines holders, const Machines& machines,
                                          const std::set<Peer>& staying, const Machines& line,
                                          Pairs::Exposure allowed) {
  constexpr int kMostTrials = 64;  // Each sorts all the holders.
  int trials = 0;
  Pairs::Exposure least = exposure(holders, line);
  for (const NodeProfile*& newcomer : holders) {
    if (staying.contains(newcomer->peer)) continue;
    for (const NodeProfile* spare : machines) {
      if (std::ranges::count(holders, spare) > 0) continue;
      if (++trials > kMostTrials) return std::nullopt;
      const NodeProfile* before = std::exchange(newcomer, spare);
      const Pairs::Exposure now = exposure(holders, line);
      if (now <= allowed) return holders;
      if (now >= least) newcomer = before;
      least = std::min(least, now);
    }
  }
  return std::nullopt;
}

/// Grants the wishes, and deals out the partners that are left, even one to itself.
std::vector<int> completed(std::vector<int> partners) {
  std::vector<bool> is_taken(partners.size());
  for (int& partner : partners) {
    if (partner >= 0 && is_taken[partner]) partner = -1;
    if (partner >= 0) is_taken[partner] = true;
  }
  for (int next = 0; int& partner : partners) {
    if (partner >= 0) continue;
    while (is_taken[next]) ++next;
    partner = next++;
  }
  return partners;
}

/// Whether some contiguous third of the line has half of the voters, or more.
bool one_third_can_outvote(const Machines& voters, const Machines& line) {
  const std::set<const NodeProfile*> votes(voters.begin(), voters.end());
  const std::size_t third = line.size() / 3;
  std::size_t inside = 0;
  for (std::size_t end = 0; end < line.size(); ++end) {
    inside += votes.contains(line[end]);
    if (end >= third) inside -= votes.contains(line[end - third]);
    if (2 * inside >= voters.size()) return true;
  }
  return false;
}

/// The number of domains that have half of the voters, or more.
int domains_that_can_outvote(const Machines& voters) {
  return std::ranges::count_if(count_by_domain(voters), [&](const auto& domain) {
    return 2 * domain.second >= std::ssize(voters);
  });
}

Machines joined(Machines first, const Machines& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace

bool natural_less(const std::string& one, const std::string& other) {
  return ::strverscmp(one.c_str(), other.c_str()) < 0;
}

void put_in_line(Machines& machines) { std::ranges::sort(machines, comes_before); }

Machines choose_holders(const Machines& machines, int count, const Peer& favourite,
                        const std::set<Peer>& survivors, const Machines& suspects) {
  Machines line = machines;
  put_in_line(line);
  std::vector<Machines> choices{{machines.begin(), machines.begin() + count}};  // The best first.
  const Machines spread = spread_over(line, count);
  if (const auto wanted = std::ranges::find(line, favourite, &NodeProfile::peer);
      wanted != line.end() && std::ranges::count(spread, *wanted) == 0) {
    const int next = std::ranges::lower_bound(spread, *wanted, comes_before) - spread.begin();
    for (int neighbour : {next - 1, next}) {
      if (neighbour >= 0 && neighbour < count) choices.emplace_back(spread)[neighbour] = *wanted;
    }
    Machines& from_favourite = choices.emplace_back();
    for (std::size_t i = 0; i < spread.size(); ++i)
      from_favourite.push_back(
          line[(wanted - line.begin() + i * line.size() / count) % line.size()]);
  }
  choices.push_back(spread);
  for (Machines& choice : choices) choice = balanced(std::move(choice), line);
  line = joined(std::move(line), suspects);
  put_in_line(line);
  const Machines& safest = *std::ranges::min_element(
      choices, {}, [&](const Machines& choice) { return exposure(choice, line); });
  if (survivors.empty() || &safest == &choices.front()) return safest;
  std::set<Peer> staying = survivors;
  if (std::ssize(survivors) >= count) staying.insert(favourite);  // No seat is vacant.
  return with_other_spares(choices.front(), machines, staying, line, exposure(safest, line))
      .value_or(safest);
}

std::vector<int> choose_partners(const Machines& holders) {
  const int count = std::ssize(holders);
  std::vector<int> line(count), partners(count);
  std::iota(line.begin(), line.end(), 0);
  std::ranges::sort(line, comes_before, [&](int index) { return holders[index]; });
  for (int i = 0; i < count; ++i) partners[line[i]] = line[(i + count / 2) % count];
  return partners;
}

std::vector<int> choose_partners(const Machines& holders, Machines all,
                                 const std::vector<int>& wished) {
  std::vector<int> safest = choose_partners(holders);
  if (std::ranges::max(wished) < 0) return safest;
  put_in_line(all);
  const Pairs pairs(holders, all);
  const int count = std::ssize(holders);
  std::vector<int> partners = completed(wished);
  // An exposed holder trades partners with whoever makes the two safest, at the cost of least
  // moves.
  for (int one = 0; one < count; ++one) {
    if (pairs.exposure(one, partners[one]) == Pairs::Exposure()) continue;
    const auto change_with = [&](int other) {
      const int mine = partners[one], theirs = partners[other];
      const auto before = Pairs::sum(pairs.exposure(one, mine), pairs.exposure(other, theirs));
      const auto after = Pairs::sum(pairs.exposure(one, theirs), pairs.exposure(other, mine));
      const int moves = (mine == wished[one]) + (theirs == wished[other]) -
                        (theirs == wished[one]) - (mine == wished[other]);
      // Each loss between two partners brings them nearer.
      const int slack = std::min(pairs.distance(one, theirs), pairs.distance(other, mine));
      return std::tuple(after.first - before.first, after.second - before.second, moves, -slack);
    };
    int best = one;
    for (int other = 0; other < count; ++other) {
      if (change_with(other) < change_with(best)) best = other;
    }
    std::swap(partners[one], partners[best]);
  }
  return pairs.exposure(partners) <= pairs.exposure(safest) ? partners : safest;
}

bool is_safer_with(const Machines& newcomers, const Machines& holders,
                   const std::vector<int>& partners, const Machines& spares, int most_holders) {
  const Machines voters = joined(holders, spares), all = joined(voters, newcomers);
  Machines line = all;
  put_in_line(line);
  const int count = std::min<int>(all.size(), most_holders);
  return exposure(choose_holders(all, count, {}), line) < Pairs(holders, line).exposure(partners) ||
         domains_that_can_outvote(all) < domains_that_can_outvote(voters) ||
         one_third_can_outvote(voters, line);
}

const NodeProfile* choose_stand_in(const NodeProfile& ward, const NodeProfile& partner,
                                   const Machines& spares, Machines all) {
  put_in_line(all);
  const Machines machines = joined({&ward, &partner}, spares);
  const Pairs pairs(machines, all);
  for (int spare = 2; spare < std::ssize(machines); ++spare) {
    const auto [domain, nearness] = pairs.exposure(0, spare);
    if (domain <= pairs.exposure(0, 1).first && nearness <= pairs.exposure(0, 1).second &&
        machines[spare]->kernel != ward.kernel)
      return machines[spare];
  }
  return nullptr;
}

std::string crowded_domain(const Machines& holders) {
  for (const auto& [domain, count] : count_by_domain(holders)) {
    if (2 * count > std::ssize(holders)) return domain;
  }
  return {};
}

}  // namespace tessel::protocol
