#include "data/sparse/queries/matrix_product.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "data/sparse/queries/look_up.h"

namespace tessel::sparse {
namespace {

using Run = EntryList::Run;

/// One row of the result, dense over the columns that its tile can reach.
template <class Number>
class Accumulator {
 public:
  explicit Accumulator(std::size_t columns) : sums_(columns), touched_(columns / 64 + 1) {}

  void touch(std::uint32_t column) {
    std::uint64_t& word = touched_[column / 64];
    if (word == 0) words_.push_back(column / 64);
    word |= std::uint64_t{1} << column % 64;
  }
  void add(std::uint32_t column, Number term) { sums_[column] += term; }
  void add_if_touched(std::uint32_t column, Number term) {
    if (touched_[column / 64] >> column % 64 & 1) add(column, term);
  }

  /// Calls `visit(column, sum)` for each that was touched, in order, and starts the next row.
  void drain(auto visit) {
    std::ranges::sort(words_);
    for (const std::uint32_t word : words_)
      for (std::uint64_t bits = std::exchange(touched_[word], 0); bits != 0; bits &= bits - 1) {
        const std::uint32_t column = 64 * word + std::countr_zero(bits);
        visit(column, std::exchange(sums_[column], Number{}));
      }
    words_.clear();
  }

 private:
  std::vector<Number> sums_;
  std::vector<std::uint64_t> touched_;
  std::vector<std::uint32_t> words_;  // Those of `touched_` that are not zero.
};

/// The run of each of these rows, which rise. It is empty if the list has none.
std::vector<Run> runs_of(const EntryList& list, std::span<const std::int64_t> rows) {
  std::vector<Run> runs;
  auto run = list.runs().begin();
  for (const std::int64_t row : rows) {
    if (run != list.runs().end() && run->row < row)
      run = std::ranges::lower_bound(run, list.runs().end(), row, {}, &Run::row);
    runs.push_back(run != list.runs().end() && run->row == row ? *run++ : Run{row});
  }
  return runs;
}

/// The rows that any tile wants, in order.
std::vector<std::int64_t> rows_of(const std::vector<SparsityPattern::Slots>& tiles) {
  std::vector<std::int64_t> rows;
  for (const SparsityPattern::Slots& slots : tiles)
    rows.insert(rows.end(), slots.positions.begin(), slots.positions.end());
  return tiles.size() == 1 ? rows : number_in_order(rows).positions;
}

/// What one worker multiplies its tiles' entries by.
struct Factor {
  EntryList right;  // The rows that they meet.
  std::optional<EntryList> wanted;
  SparsityPattern::Slots columns;  // Of the entries of `right`, and then of `wanted`.
};

/// What one tile multiplies.
struct LeftTile {
  const EntryList& entries;
  const SparsityPattern::Slots &rows, &columns;
};

/// Each term is a Number, and the results are Totals.
template <class Number, class Total = Number>
void multiply(const LeftTile& left, const Factor& factor, EntryList& result) {
  const SparsityPattern::Slots& columns = factor.columns;
  const std::vector<Run> rows = runs_of(factor.right, left.columns.positions);
  const std::vector<Run> wanted =
      factor.wanted ? runs_of(*factor.wanted, left.rows.positions) : std::vector<Run>();
  const auto* lefts = reinterpret_cast<const Number*>(left.entries.value(0));
  const auto* rights = reinterpret_cast<const Number*>(factor.right.value(0));

  // Room that stays untouched costs nothing, and growing would copy.
  constexpr std::size_t kMostReserved = 1 << 26;
  std::size_t terms = 0;
  for (const std::uint32_t slot : left.columns.numbers) terms += rows[slot].size();
  if (result.empty() && !factor.wanted) result.reserve(std::min(terms, kMostReserved));

  Accumulator<Total> sums(columns.positions.size());
  const auto for_each_term = [&](const Run& run, auto visit) {
    for (std::size_t e = run.begin; e < run.end; ++e) {
      const Run row = rows[left.columns.numbers[e]];
      const Number scale = lefts[e];
      for (std::size_t f = row.begin; f < row.end; ++f)
        visit(columns.numbers[f], scale * rights[f]);
    }
  };
  std::vector<std::int64_t> found;
  std::vector<Total> values;
  for (auto keys = wanted.begin(); const Run& run : left.entries.runs()) {
    if (factor.wanted) {
      for (std::size_t f = keys->begin; f < keys->end; ++f)
        sums.touch(columns.numbers[factor.right.size() + f]);
      ++keys;
      for_each_term(run,
                    [&](std::uint32_t column, Number term) { sums.add_if_touched(column, term); });
    } else {
      for_each_term(run, [&](std::uint32_t column, Number term) {
        sums.touch(column);
        sums.add(column, term);
      });
    }
    found.clear();
    values.clear();
    sums.drain([&](std::uint32_t column, Total sum) {
      if (sum != 0) {
        found.push_back(columns.positions[column]);
        values.push_back(sum);
      }
    });
    result.append(run.row, found, values.data());
  }
}

/// Integers wrap.
auto multiplier_for(const Type& element) {
  if (element.is_float()) return size_of(element) == 8 ? multiply<double> : multiply<float, double>;
  return size_of(element) == 8 ? multiply<std::uint64_t> : multiply<std::uint32_t>;
}

Sorted rounded_to_floats(collectives::Team& team, Sorted totals) {
  for (EntryList& tile : totals.tiles) {
    LargeVector<std::byte> floats(tile.size() * sizeof(float));
    std::copy_n(reinterpret_cast<const double*>(tile.value(0)), tile.size(),
                reinterpret_cast<float*>(floats.data()));
    tile.swap_values(floats, sizeof(float));
  }
  totals.element = {Type::Kind::f32};
  return without_zeros(team, std::move(totals), Zeros::drop);
}

}  // namespace

Sorted multiply(collectives::Team& team, Array& left, Array& right, const Shape& result,
                Array* wanted) {
  const Sorted& lefts = left.sorted(team);
  const Dimensions inner = column_dimensions(left.shape());
  const auto& columns = left.sparsity()->slots(lefts, inner);
  const auto& rows = left.sparsity()->lines(lefts, (1ul << left.shape().row_rank) - 1);
  Factor factor{fetch_rows(team, right.sorted(team), rows_of(columns))};
  LargeVector<std::int64_t> reached(factor.right.columns().begin(), factor.right.columns().end());
  if (wanted) {
    factor.wanted = fetch_rows(team, wanted->sorted(team), rows_of(rows));
    reached.insert(reached.end(), factor.wanted->columns().begin(), factor.wanted->columns().end());
  }
  factor.columns = number_in_order(std::exchange(reached, {}));

  // A row that is shared between tiles comes out once from each, and is added up in their order.
  const Type total = left.element().is_float() ? Type::real() : left.element();
  EntryList entries(size_of(total));
  for (std::size_t t = 0; t < rows.size(); ++t)
    multiplier_for(left.element())({lefts.tiles[t], rows[t], columns[t]}, factor, entries);
  Sorted totals = sort_entries(team, result, total, std::move(entries), adding(total));
  if (total == left.element()) return totals;
  return rounded_to_floats(team, std::move(totals));
}

}  // namespace tessel::sparse
