#include "data/sparse/links/bracket.h"

#include <algorithm>

namespace tessel::sparse {

/// Numbers all the branches' states, one branch after another, and finds each a place in the row.
/// A state that is appended to another gets a spare place, and the one that is left gets its
/// element's.
class Bracket::Planner {
 public:
  Planner(std::span<const Junction::Branch> branches, Bracket& bracket) : bracket_(bracket) {
    const std::vector<State> winners = play(branches);
    bracket.reached_ = std::ssize(winners);
    for (const State& state : winners) places_[state.number] = bracket.spare_ + state.address;

    auto next = places_.begin();
    for (const Junction::Branch& branch : branches) {
      const auto end = next + std::ssize(branch.addresses);
      bracket.entries_.push_back({branch.place, Places(std::vector(next, end))});
      next = end;
    }
    for (std::int64_t first_right = 0; std::vector<std::int64_t> & lefts : lefts_) {
      for (std::int64_t& left : lefts) left = places_[left];
      bracket.matches_.push_back({Places(std::move(lefts)), first_right});
      first_right += bracket.matches_.back().lefts.count();
    }
  }

 private:
  struct State {
    Address address;
    std::int64_t number;
  };

  /// The states that are left of these branches, by address.
  std::vector<State> play(std::span<const Junction::Branch> branches) {
    if (branches.size() == 1) return enter(branches[0]);
    const std::size_t middle = size_of_first_half(branches);
    const std::vector<State> first = play(branches.first(middle));
    return match(first, play(branches.subspan(middle)));
  }

  std::vector<State> enter(const Junction::Branch& branch) {
    std::vector<State> states;
    states.reserve(branch.addresses.size());
    for (const Address address : branch.addresses)
      states.push_back({address, std::ssize(places_) + std::ssize(states)});
    places_.resize(places_.size() + states.size());
    return states;
  }

  std::vector<State> match(const std::vector<State>& first, const std::vector<State>& second) {
    std::vector<State> winners;
    winners.reserve(first.size() + second.size());
    std::vector<std::int64_t> lefts;
    auto right = second.begin();
    for (const State& left : first) {
      while (right != second.end() && right->address < left.address) winners.push_back(*right++);
      winners.push_back(left);
      if (right == second.end() || right->address != left.address) continue;
      lefts.push_back(left.number);
      places_[right++->number] = bracket_.spare_++;
    }
    winners.insert(winners.end(), right, second.end());
    if (!lefts.empty()) lefts_.push_back(std::move(lefts));
    return winners;
  }

  Bracket& bracket_;
  std::vector<std::int64_t> places_;              // By number.
  std::vector<std::vector<std::int64_t>> lefts_;  // Numbers, by match.
};

Bracket::Bracket(std::vector<Junction::Branch> branches) {
  std::ranges::sort(branches, {}, &Junction::Branch::tile);
  if (!branches.empty()) Planner(branches, *this);
}

void Bracket::run(const reductions::Operation& operation,
                  const std::function<const char*(const Place&)>& incoming, char* row,
                  dense::Buffer& scratch) const {
  const std::size_t bytes = operation.state_bytes();
  for (const Entry& entry : entries_) entry.in_row.unpack(incoming(entry.place), row, bytes);
  for (const auto& [lefts, first_right] : matches_) {
    const char* rights = row + first_right * bytes;
    if (lefts.stretches().empty()) {
      scratch.reserve(lefts.count() * bytes);
      lefts.pack(row, scratch.data(), bytes);
      operation.combine(scratch.data(), rights, lefts.count());
      lefts.unpack(scratch.data(), row, bytes);
    }
    for (const auto [first, count] : lefts.stretches()) {
      operation.combine(row + first * bytes, rights, count);
      rights += count * bytes;
    }
  }
}

}  // namespace tessel::sparse
