#include "data/dense/indirect.h"

#include <complex>
#include <cstring>
#include <numeric>

#include "base/copying.h"
#include "base/errors.h"
#include "base/kernel/subscripts.h"
#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"

namespace tessel::dense {
namespace {

using collectives::Team;
using scatter::Index;
using scatter::kBlock;

enum Row : std::uint32_t { kNone, kFetched, kFirstTile };

/// A leaf for each of the `values`, whose root is where it is to go. A replica has none.
scatter::SharedPlan plan_stores(Team& team, const Array& values,
                                std::span<const std::int64_t> positions, const Array& target) {
  RootFinder finder(target.layout(), target.format());
  std::vector<scatter::Leaves> leaves;
  for (const Tile& tile : values.tiles()) {
    std::vector<scatter::Root> roots(values.layout().box(tile.number).size());
    for (std::size_t i = 0; i < roots.size(); ++i) roots[i] = finder(positions[i]);
    leaves.emplace_back(roots);
    positions = positions.subspan(tile.box.size());
  }
  return std::make_shared<scatter::Plan>(team, std::move(leaves), sizeof(std::int64_t));
}

/// Combines a Value for each of the `values`. `fill(tile, a row's first position, its length, its
/// leaves)` gives them.
template <class Value>
void reduce_rows(scatter::Reduce& reduce, const Array& values, auto fill) {
  reduce.begin();
  for (int i = 0; const Tile& tile : values.tiles()) {
    auto* leaves = reinterpret_cast<Value*>(reduce.leaves(i++));
    if (values.layout().is_replicated() && tile.number > 0) continue;
    const std::int64_t length = tile.box.extent(tile.box.rank - 1);
    for_each_row(tile.box, [&](const Point& first) {
      fill(tile, first, length, std::exchange(leaves, leaves + length));
    });
  }
  reduce.start();
  reduce.finish();
}

/// For integers, which are all at least 0 if they are to be compared.
scatter::Combiner combining_words(auto combine) {
  return {sizeof(std::uint64_t),
          [=](char* left, const char* right, std::int64_t count) {
            auto* lefts = reinterpret_cast<std::uint64_t*>(left);
            std::transform(lefts, lefts + count, reinterpret_cast<const std::uint64_t*>(right),
                           lefts, combine);
          },
          [](char* words, std::int64_t count) {
            std::fill_n(words, count * sizeof(std::uint64_t), 0);
          }};
}

/// The smallest box that has all of a tile's rising `roots`.
Box box_around(const Tile& tile, std::span<const Index> roots) {
  const int last = tile.box.rank - 1;
  Box box{.rank = tile.box.rank};
  for (auto root = roots.begin(); root != roots.end() && box != tile.box;) {
    Box run = tile.box;  // From the first of them in this row to the last.
    std::int64_t rest = *root;
    for (int d = 0; d <= last; rest %= tile.patch.step[d++]) {
      run.low[d] += rest / tile.patch.step[d];
      run.high[d] = run.low[d] + 1;
    }
    const std::int64_t first = *root, end_of_row = first + tile.box.high[last] - run.low[last];
    while (root != roots.end() && *root < end_of_row) ++root;
    run.high[last] += root[-1] - first;
    box = box.empty() ? run : hull(box, run);
  }
  return box;
}

/// Says where a scatter has written, and passes tile 0's on if the target is replicated. Finding
/// the `boxes` costs more than the stores do, so they are kept until the positions change.
void finish_stores(Team& team, Array& target, bool is_new, std::vector<Box>& boxes,
                   auto roots_of_tile) {
  boxes.resize(target.tiles().size());
  target.mark_partly_written();
  for (int i = 0; const Tile& tile : target.tiles()) {
    if (is_new) boxes[i] = box_around(tile, roots_of_tile(i));
    target.mark_box_written(tile.number, boxes[i++]);
  }
  replicate(team, target);
}

/// The row-major position of the element that gives `index` its value, or -1.
std::int64_t offset_of_source(const Point& index, const Region& region, Border border) {
  std::int64_t position = 0;
  for (int d = 0; d < region.rank; ++d) {
    const kernel::Range range = region.ranges[d];
    const std::int64_t inside = border == Border::clamp     ? kernel::clamp_index(range, index[d])
                                : border == Border::wrap    ? kernel::wrap_index(range, index[d])
                                : border == Border::reflect ? kernel::reflect_index(range, index[d])
                                                            : index[d];
    if (!kernel::range_contains(range, inside)) return -1;
    position = position * range.count + kernel::range_position(range, inside);
  }
  return position;
}

}  // namespace

bool KnownPositions::update(Team& team, const Array& positions, const Array& from,
                            const Array& to) {
  bool reshaped = false;
  for (int i = 0; const Array* array : {&positions, &from, &to}) {
    Shape& shape = shapes_[i++];
    if (shape.layout == array->shared_layout() && shape.format == array->format()) continue;
    shape = {array->shared_layout(), array->format()};
    reshaped = true;
  }
  if (!reshaped && positions.version() == version_) return false;
  version_ = positions.version();

  std::size_t count = 0;
  for (const Tile& tile : positions.tiles()) count += tile.box.size();
  positions_.resize(count);
  bool moved = false;
  std::int64_t* kept = positions_.data();
  for (const Tile& tile : positions.tiles()) {
    const std::size_t length = tile.box.extent(tile.box.rank - 1);
    for_each_row(tile.box, [&](const Point& first) {
      moved = moved || std::memcmp(kept, tile.patch.at(first), length * sizeof *kept) != 0;
      if (moved) std::memcpy(kept, tile.patch.at(first), length * sizeof *kept);
      kept += length;
    });
  }
  return reshaped || collectives::max_of_all(team, moved);
}

ElementList::ElementList(Team& team, const Array& source, std::span<const std::int64_t> positions)
    : elements_(positions.size()), none_(source.element_bytes()) {
  const TileRun own = source.owned();
  RootFinder finder(source.layout(), source.format(), own.begin);
  std::vector<scatter::Root> remote;
  std::ranges::transform(positions, elements_.begin(), [&](std::int64_t position) -> Element {
    const scatter::Root root = finder(position);
    if (root.tile == scatter::Root::kNone) return {kNone, 0};
    if (own.contains(root.tile)) return {kFirstTile + (root.tile - own.begin), root.index};
    remote.push_back(root);
    return {kFetched, Index(remote.size() - 1)};
  });
  if (team.size() == 1 || source.layout().is_replicated()) return;
  std::vector<scatter::Leaves> leaves(own.size());
  leaves[0] = scatter::Leaves(remote);  // So that the worker fetches each element once.
  const std::size_t bytes = source.element_bytes();
  fetch_.emplace(std::make_shared<scatter::Plan>(team, std::move(leaves), bytes), bytes);
}

void ElementList::fetch(const Array& source) {
  if (fetch_) {
    start_fetch(*fetch_, source);
    fetch_->finish();
  }
  rows_ = {reinterpret_cast<const char*>(none_.data()), fetch_ ? fetch_->take(0) : nullptr};
  for (const Tile& tile : source.tiles()) rows_.push_back(first_root(tile));
  next_ = 0;
  seal_.use("a list of the positions that a statement reads",
            [this](Flat& flat) { flat(elements_); });
}

void ElementList::copy_next(std::size_t count, char* to, const Index* places) {
  const Element* const elements = elements_.data() + std::exchange(next_, next_ + count);
  with_size(none_.size(), [=, rows = rows_.data()](auto bytes) {
    for (std::size_t i = 0; i < count; ++i)
      std::memcpy(to + (places ? places[i] : i) * bytes,
                  rows[elements[i].row] + elements[i].index * bytes, bytes);
  });
}

void Scatter::plan(Team& team, const Array& values, const Array& target) {
  scatter::Reduce latest(plan_stores(team, values, known_.positions(), target),
                         combining_words(std::ranges::max), scatter::Totals::of_reached_roots);
  const Box all = values.region().box();
  reduce_rows<std::int64_t>(latest, values,
                            [&](auto&, const Point& first, auto length, auto* turns) {
                              std::iota(turns, turns + length, all.offset_of(first));
                            });
  std::vector<std::int64_t> winners;
  seal_.open();
  stored_.clear();
  for (int i = 0; i < target.owned().size(); ++i) {
    const std::span<const Index> roots = latest.reached(i);
    stored_.emplace_back(roots.begin(), roots.end());
    winners.resize(winners.size() + roots.size());
    latest.totals(i, roots.size(),
                  reinterpret_cast<char*>(std::span(winners).last(roots.size()).data()));
  }
  winners_.emplace(team, values, winners);
}

void Scatter::run(Team& team, const Array& values, const Array& positions, Array& target) {
  TESSEL_CHECK(values.shared_layout() == positions.shared_layout(),
               "a scatter's values must lie with its positions");
  const bool is_new = known_.update(team, positions, values, target);
  if (is_new) plan(team, values, target);
  seal_.use("a list of the positions that a statement stores to",
            [this](Flat& flat) { flat(stored_); });
  winners_->fetch(values);
  for (std::size_t i = 0; i < stored_.size(); ++i)
    winners_->copy_next(stored_[i].size(), first_root(target.tiles()[i]), stored_[i].data());
  finish_stores(
      team, target, is_new, written_, [&](int i) -> auto& { return stored_[i]; });
}

template <class Number, class Total, class Term>
void ScatterAdd::add(Team& team, bool is_new, const Array& values, Array& target) {
  if (is_new)
    reduce_.emplace(plan_stores(team, values, known_.positions(), target),
                    std::is_integral_v<Total>
                        ? combining_words(std::plus())
                        : scatter::Combiner::sum(sizeof(Total), sizeof(double)),
                    scatter::Totals::of_reached_roots);
  reduce_rows<Total>(
      *reduce_, values, [](const Tile& tile, const Point& first, auto length, Total* terms) {
        std::copy_n(reinterpret_cast<const Term*>(tile.patch.at(first)), length, terms);
      });
  alignas(Total) char block[kBlock * sizeof(Total)];
  for (int i = 0; const Tile& tile : target.tiles()) {
    Number* const elements = reinterpret_cast<Number*>(first_root(tile));
    const std::span<const Index> roots = reduce_->reached(i);
    for (std::size_t done = 0; done < roots.size(); done += kBlock) {
      const auto some = roots.subspan(done, std::min<std::size_t>(kBlock, roots.size() - done));
      reduce_->totals(i, done / kBlock, some.size(), block);
      // Adding would turn a -0 into +0 where the total is zero.
      for (const Total* total = reinterpret_cast<const Total*>(block); const Index root : some)
        elements[root] = Number(elements[root] - (Term() - Term(*total++)));
    }
    ++i;
  }
}

void ScatterAdd::run(Team& team, const Array& values, const Array& positions, Array& target) {
  using Complex = std::complex<double>;
  const bool is_new = known_.update(team, positions, values, target);
  // Integers are unsigned here, so that they wrap.
  if (kind_ == Type::Kind::i32) add<std::uint32_t, std::uint64_t>(team, is_new, values, target);
  if (kind_ == Type::Kind::i64) add<std::uint64_t, std::uint64_t>(team, is_new, values, target);
  const bool is_wider = values.element_bytes() > target.element_bytes();
  if (kind_ == Type::Kind::f32 && !is_wider) add<float, double>(team, is_new, values, target);
  if (kind_ == Type::Kind::f32 && is_wider)
    add<float, double, double>(team, is_new, values, target);
  if (kind_ == Type::Kind::f64) add<double, double>(team, is_new, values, target);
  if (kind_ == Type::Kind::c64) add<std::complex<float>, Complex>(team, is_new, values, target);
  if (kind_ == Type::Kind::c128) add<Complex, Complex>(team, is_new, values, target);
  finish_stores(team, target, is_new, written_, [&](int i) { return reduce_->reached(i); });
}

void pick(Team& team, const Array& array, const std::function<Point(const Point&)>& index_of,
          std::span<const Box> boxes, std::span<const Patch> targets) {
  const Format& format = array.format();
  std::vector<std::int64_t> sources;
  for (const Box& box : boxes)
    for (std::int64_t k = 0; k < box.size(); ++k)
      sources.push_back(
          offset_of_source(index_of(box.position_at(k)), array.region(), format.border));
  ElementList elements(team, array, sources);
  if (format.border == Border::constant) elements.give_where_none(format.border_value);
  elements.fetch(array);
  for (std::size_t i = 0; i < boxes.size(); ++i)
    for_each_row(boxes[i], [&](const Point& first) {
      elements.copy_next(boxes[i].extent(boxes[i].rank - 1), targets[i].at(first));
    });
}

}  // namespace tessel::dense
