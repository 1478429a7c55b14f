#include "comm/scatter/combination.h"

#include <algorithm>
#include <bit>

#include "comm/collectives/tree.h"

namespace tessel::scatter {
namespace {

using Action = Moves::Action;

class IndexSet {
 public:
  void reset(Index size) { words_.assign(size / 64 + 1, 0); }
  bool contains(Index i) const { return words_[i / 64] >> i % 64 & 1; }
  void insert(Index i) { words_[i / 64] |= std::uint64_t{1} << i % 64; }
  void insert(const IndexSet& other) {
    std::ranges::transform(words_, other.words_, words_.begin(), std::bit_or());
  }
  bool meets(const IndexSet& other) const {
    return !std::ranges::equal(words_, other.words_, [](auto a, auto b) { return (a & b) == 0; });
  }
  std::size_t size() const {
    std::size_t size = 0;
    for (const std::uint64_t word : words_) size += std::popcount(word);
    return size;
  }
  std::vector<Index> members() const {
    std::vector<Index> members;
    for (std::size_t w = 0; w < words_.size(); ++w)
      for (std::uint64_t word = words_[w]; word != 0; word &= word - 1)
        members.push_back(64 * w + std::countr_zero(word));
    return members;
  }

 private:
  std::vector<std::uint64_t> words_;
};

/// Runs the fold on sets of roots in place of elements, and notes the moves.
class Planner {
 public:
  struct Register {
    RowId row;
    IndexSet roots;
    std::size_t first_move;  // That stored into it.
  };

  Planner(Index roots, Gaps gaps, Moves& moves) : roots_(roots), gaps_(gaps), moves_(moves) {}

  void load(Register& target, const Contribution& input) {
    target.roots.reset(roots_);
    target.first_move = moves_.size();
    append(target, input);
  }

  void append(Register& left, const Contribution& right) {
    if (gaps_ == Gaps::zeros) {
      moves_.add(Action::append, right.elements, {left.row, right.roots.first, right.roots.list},
                 right.count);
      for (std::size_t i = 0; i < right.count; ++i) left.roots.insert(right.roots[i]);
      return;
    }
    std::vector<Index> from[2], to[2];  // Of the roots that are new, and of the others.
    for (std::size_t i = 0; i < right.count; ++i) {
      const bool is_known = left.roots.contains(right.roots[i]);
      from[is_known].push_back(right.elements[i]);
      to[is_known].push_back(right.roots[i]);
      left.roots.insert(right.roots[i]);
    }
    for (const bool is_known : {false, true})
      moves_.add(is_known ? Action::append : Action::copy, {right.elements.row, 0, from[is_known]},
                 {left.row, 0, to[is_known]}, to[is_known].size());
  }

  void append(Register& left, const Register& right) {
    if (!left.roots.meets(right.roots)) {
      moves_.redirect(right.first_move, right.row, left.row);
      return left.roots.insert(right.roots);
    }
    const std::vector<Index> roots = right.roots.members();
    const Index low = roots.front(), span = roots.back() + 1 - low;
    if (gaps_ == Gaps::zeros) moves_.zero_before(right.first_move, right.row, low, span);
    constexpr std::size_t kWholeFromOneIn = 6;
    if (gaps_ == Gaps::zeros && roots.size() * kWholeFromOneIn >= span) {
      moves_.add(Action::append, {right.row, low}, {left.row, low}, span);
      return left.roots.insert(right.roots);
    }
    append(left, Contribution{0, roots.size(), {0, 0, roots}, {right.row, 0, roots}});
  }

 private:
  Index roots_;
  Gaps gaps_;
  Moves& moves_;
};

}  // namespace

std::size_t plan_combination(std::span<const Contribution> contributions, Index roots, Gaps gaps,
                             Moves& moves) {
  if (contributions.empty()) return 0;
  std::vector<TileId> tiles;
  for (const Contribution& contribution : contributions) tiles.push_back(contribution.tile);
  const auto fold = collectives::Fold::of_some(tiles);
  std::vector<Planner::Register> registers;
  for (int i = 0; i < fold.registers(); ++i) registers.push_back({register_row(i)});

  Planner planner(roots, gaps, moves);
  fold.run(
      [&](int i) -> auto& { return contributions[i]; },
      [&](int i) -> auto& { return registers[i]; },
      [&](auto& target, const auto& input) { planner.load(target, input); },
      [&](auto& left, const auto& right) { planner.append(left, right); });
  return registers[0].roots.size();
}

}  // namespace tessel::scatter
