#include "comm/scatter/combination.h"

#include <algorithm>
#include <bit>

#include "comm/collectives/tree.h"

namespace tessel::scatter {
namespace {

using Action = Moves::Action;
/// The contributions that are named by one tile.
using Input = std::span<const Contribution>;

struct Fold {
  explicit Fold(std::span<const Contribution> contributions) {
    std::vector<TileId> tiles;
    for (auto begin = contributions.begin(), end = begin; begin != contributions.end();
         begin = end) {
      while (end != contributions.end() && end->tile == begin->tile) ++end;
      tiles.push_back(begin->tile);
      inputs.emplace_back(begin, end);
    }
    tree = collectives::TreeFold::of_some(tiles);
  }

  std::vector<Input> inputs;
  collectives::TreeFold tree;
};

/// Runs the fold on sets of roots in place of elements, and gives the moves to its `Sink`: Moves to
/// keep them, or a Mover to make them at once.
template <class Sink>
class Combination {
 public:
  Combination(Index roots, Gaps gaps, Sink& sink) : roots_(roots), gaps_(gaps), sink_(sink) {}

  /// Returns the roots that are reached.
  IndexSet run(const Fold& fold) {
    std::vector<Register> registers;
    for (int i = 0; i < fold.tree.registers(); ++i) registers.push_back({register_row(i)});
    fold.tree.run(
        [&](int i) -> auto& { return fold.inputs[i]; },
        [&](int i) -> auto& { return registers[i]; },
        [&](Register& target, Input input) { load(target, input); },
        [&](Register& left, const auto& right) { append(left, right); });
    return std::move(registers[0].roots);
  }

 private:
  static constexpr bool kKeepsMoves = std::is_same_v<Sink, Moves>;

  struct Register {
    RowId row;
    IndexSet roots;
    std::size_t first_move;  // That stored into it.
  };

  void load(Register& target, Input input) {
    target.roots.reset(roots_);
    if constexpr (kKeepsMoves) target.first_move = sink_.size();
    move_all(gaps_ == Gaps::zeros ? Action::append : Action::copy, target, input.front());
    append(target, input.subspan(1));
  }

  void append(Register& left, Input right) {
    for (const Contribution& contribution : right) append(left, contribution);
  }

  void move_all(Action action, Register& left, const Contribution& right) {
    sink_.add(action, right.elements, {left.row, right.roots.first, right.roots.list}, right.count);
    if (right.roots.list.empty()) return left.roots.insert_run(right.roots.first, right.count);
    for (std::size_t i = 0; i < right.count; ++i) left.roots.insert(right.roots[i]);
  }

  void append(Register& left, const Contribution& right) {
    if (gaps_ == Gaps::zeros || left.roots.is_full()) return move_all(Action::append, left, right);
    // Sorts the roots into those that the left side has and those that it lacks, without a branch,
    // which could not be predicted.
    lists_.resize(std::max(lists_.size(), 4 * right.count));
    Index *const new_places = lists_.data(), *const new_roots = new_places + right.count;
    Index *const known_places = new_roots + right.count, *const known_roots =
                                                             known_places + right.count;
    const auto [tile, count, roots, elements] = right;
    std::size_t known = 0;
    for (std::size_t i = 0; i < count; ++i) {
      const Index root = roots[i];
      new_places[i - known] = known_places[known] = elements[i];
      new_roots[i - known] = known_roots[known] = root;
      known += left.roots.contains(root);
    }
    move_all(
        Action::copy, left,
        {tile, count - known, {0, 0, {new_roots, count}}, {elements.row, 0, {new_places, count}}});
    sink_.add(Action::append, {elements.row, 0, {known_places, known}},
              {left.row, 0, {known_roots, known}}, known);
  }

  void append(Register& left, const Register& right) {
    if constexpr (kKeepsMoves)
      if (appends_in_one_move(left, right)) return left.roots.insert(right.roots);
    if (left.roots.is_full() && right.roots.is_full())
      return sink_.add(Action::append, {right.row}, {left.row}, roots_);
    lists_.resize(std::max<std::size_t>(lists_.size(), roots_));
    for (const bool is_known : {false, true}) {
      const auto roots = right.roots.list_if(left.roots, is_known, lists_.data());
      sink_.add(is_known ? Action::append : Action::copy, {right.row, 0, roots},
                {left.row, 0, roots}, roots.size());
    }
    left.roots.insert(right.roots);
  }

  /// Combining usually takes two moves: a copy for the roots that `left` lacks, and an append for
  /// those that it has. This tries to do with one or none, by changing the moves that filled
  /// `right`.
  bool appends_in_one_move(const Register& left, const Register& right) {
    if (!left.roots.meets(right.roots)) {
      sink_.redirect(right.first_move, right.row, left.row);
      return true;
    }
    if (gaps_ != Gaps::zeros) return false;
    const std::vector<Index> roots = right.roots.members();
    const Index low = roots.front(), span = roots.back() + 1 - low;
    sink_.zero_before(right.first_move, right.row, low, span);
    constexpr std::size_t kWholeFromOneIn = 6;
    if (roots.size() * kWholeFromOneIn >= span)
      sink_.add(Action::append, {right.row, low}, {left.row, low}, span);
    else
      sink_.add(Action::append, {right.row, 0, roots}, {left.row, 0, roots}, roots.size());
    return true;
  }

  Index roots_;
  Gaps gaps_;
  Sink& sink_;
  std::vector<Index> lists_;  // Scratch.
};

}  // namespace

void IndexSet::insert_run(Index first, Index count) {
  for (const Index end = first + count; first < end; first = (first | 63) + 1)
    words_[first / 64] |= ~std::uint64_t{0} >> (64 - std::min<Index>(64, end - first))
                                                   << first % 64;
}

void IndexSet::insert(const IndexSet& other) {
  std::ranges::transform(words_, other.words_, words_.begin(), std::bit_or());
}

bool IndexSet::meets(const IndexSet& other) const {
  return !std::ranges::equal(words_, other.words_, [](auto a, auto b) { return (a & b) == 0; });
}

std::size_t IndexSet::size() const {
  std::size_t size = 0;
  for (const std::uint64_t word : words_) size += std::popcount(word);
  return size;
}

bool IndexSet::is_full() const {
  return words_.back() == (std::uint64_t{1} << limit_ % 64) - 1 &&
         std::all_of(words_.begin(), words_.end() - 1, [](auto word) { return ~word == 0; });
}

std::span<Index> IndexSet::list_if(const IndexSet& other, bool is_in_other, Index* list) const {
  Index* next = list;
  for (std::size_t w = 0; w < words_.size(); ++w)
    for (std::uint64_t word = words_[w] & (is_in_other ? other.words_[w] : ~other.words_[w]);
         word != 0; word &= word - 1)
      *next++ = 64 * w + std::countr_zero(word);
  return {list, next};
}

std::vector<Index> IndexSet::members() const {
  std::vector<Index> members(size());
  list_if(*this, true, members.data());
  return members;
}

std::size_t plan_combination(std::span<const Contribution> contributions, Index roots, Gaps gaps,
                             Moves& moves) {
  if (contributions.empty()) return 0;
  return Combination(roots, gaps, moves).run(Fold(contributions)).size();
}

void run_combination(std::span<const Contribution> contributions, Index roots,
                     const Combiner& combiner, char* const* rows, char* totals) {
  const Fold fold(contributions);
  Mover mover(combiner, rows, totals, fold.tree.registers() - 1, roots);
  Combination(roots, Gaps::skipped, mover).run(fold);
}

}  // namespace tessel::scatter
