#include "runtime/affine_nest.h"

#include <algorithm>

namespace tessel::runtime {
namespace {

using dense::Box;
using dense::kMaxRank;
using dense::Point;
using Linear = AffineNest::Linear;

// Within these limits no form overflows. Nests beyond them run as they are written.
constexpr std::int64_t kLargestOffset = std::int64_t{1} << 32, kLargestFactor = 16;
constexpr int kDeepest = 4;

bool is_within(std::int64_t value, std::int64_t limit) { return -limit <= value && value <= limit; }
std::int64_t sign_of(std::int64_t value) {
  return std::int64_t{value > 0} - std::int64_t{value < 0};
}

/// one + times * other + more.
Linear plus(Linear one, std::int64_t times, const Linear& other, std::int64_t more = 0) {
  one.offset += times * other.offset + more;
  for (int d = 0; d < kMaxRank; ++d) one.factors[d] += times * other.factors[d];
  return one;
}

Linear unit(int d) {
  Linear form;
  form.factors[d] = 1;
  return form;
}

Box around(const Point& point, int rank) {
  Box box{rank, point, point};
  for (int d = 0; d < rank; ++d) ++box.high[d];
  return box;
}

}  // namespace

std::int64_t AffineNest::Linear::at(const Point& point) const {
  std::int64_t value = offset;
  for (int d = 0; d < kMaxRank; ++d) value += factors[d] * point[d];
  return value;
}

std::pair<std::int64_t, std::int64_t> AffineNest::Linear::range_in(const Box& box) const {
  std::int64_t least = offset, most = offset;
  for (int d = 0; d < box.rank; ++d) {
    const std::int64_t one = factors[d] * box.low[d], other = factors[d] * (box.high[d] - 1);
    least += std::min(one, other);
    most += std::max(one, other);
  }
  return {least, most};
}

std::optional<AffineNest> AffineNest::analyse(const Recurrence& nest,
                                              std::span<const std::int64_t> forms,
                                              std::vector<Operand> operands) {
  AffineNest made;
  const int depth = made.depth_ = int(nest.loops.size());
  made.operands_ = std::move(operands);
  bool is_modest = depth <= kDeepest;
  const auto next_form = [&] {
    Linear form{forms[0]};
    std::copy_n(forms.begin() + 1, depth, form.factors.begin());
    forms = forms.subspan(depth + 1);
    is_modest &= is_within(form.offset, kLargestOffset);
    for (const std::int64_t factor : form.factors) is_modest &= is_within(factor, kLargestFactor);
    return is_modest ? form : Linear{};
  };

  std::vector<Bounds> bounds;
  for (const Recurrence::Loop& loop : nest.loops) {
    Bounds& own = bounds.emplace_back();
    std::generate_n(std::back_inserter(own.firsts), loop.firsts, next_form);
    std::generate_n(std::back_inserter(own.ends), loop.ends, next_form);
  }
  std::vector<Linear> stored;
  for (const Recurrence::Access& access : nest.accesses) {
    const dense::Region& region = made.operands_[access.operand].region;
    Access& own = made.accesses_.emplace_back(Access{access.operand, access.writes});
    for (int a = 0; a < region.rank; ++a) {
      const auto [first, count, stride] = region.ranges[a];
      is_modest &= is_within(first, kLargestOffset) && count <= kLargestOffset;
      own.positions.emplace_back();
      if (access.affine >> a & 1)
        own.positions.back() = plus(next_form(), 0, {}, is_modest ? -first : 0);
    }
    if (!access.writes || !stored.empty()) continue;
    for (const std::optional<Linear>& position : own.positions) stored.push_back(position.value());
  }

  Point counters{};
  made.window_ = made.all_counters_ = {depth};
  if (!is_modest || !made.find_counters(stored) || !made.add_trips(bounds, stored, 0, counters) ||
      made.window_.empty())
    return std::nullopt;
  made.find_turns(nest);
  for (int l = 0; l < depth; ++l) {
    for (const Linear& first : bounds[l].firsts)
      made.limits_.push_back(made.by_position(plus(unit(l), -1, first)));
    for (const Linear& end : bounds[l].ends)
      made.limits_.push_back(made.by_position(plus(end, -1, unit(l), -1)));
  }
  for (Access& access : made.accesses_) {
    const Operand& operand = made.operands_[access.operand];
    for (int a = 0; a < operand.region.rank; ++a) {
      std::optional<Linear>& position = access.positions[a];
      if (!position) continue;
      position = made.by_position(*position);
      made.edges_.push_back(*position);
      made.edges_.push_back(plus({}, -1, *position, operand.region.ranges[a].count - 1));
    }
    if (operand.writes && !made.add_dependence(nest, access)) return std::nullopt;
  }
  for (std::vector<Linear>* tests : {&made.limits_, &made.edges_})
    std::erase_if(*tests,
                  [&](const Linear& test) { return test.range_in(made.window_).first >= 0; });
  return made;
}

/// Inverts the map from counters to positions by Euclid's algorithm on its rows. That succeeds if
/// the map is one to one and leaves no gaps.
bool AffineNest::find_counters(const std::vector<Linear>& stored) {
  struct Row {
    Linear of_counters, of_position;  // They are equal.
  };
  std::vector<Row> rows;
  for (int a = 0; a < depth_; ++a)
    rows.push_back({{0, stored[a].factors}, {-stored[a].offset, unit(a).factors}});
  const auto take = [](Row& row, std::int64_t times, const Row& other) {
    row = {plus(row.of_counters, -times, other.of_counters),
           plus(row.of_position, -times, other.of_position)};
  };
  for (int l = 0; l < depth_; ++l) {
    const auto factor = [l](const Row& row) { return row.of_counters.factors[l]; };
    for (int a = l + 1; a < depth_; ++a)
      while (factor(rows[a]) != 0) {
        take(rows[l], factor(rows[l]) / factor(rows[a]), rows[a]);
        std::swap(rows[l], rows[a]);
      }
    if (factor(rows[l]) == -1) take(rows[l], 2, Row(rows[l]));
    if (factor(rows[l]) != 1) return false;
    for (int a = 0; a < l; ++a) take(rows[a], factor(rows[a]), rows[l]);
  }
  for (const Row& row : rows) counters_.push_back(row.of_position);
  return std::ranges::all_of(counters_, [](const Linear& counter) {
    return std::ranges::all_of(counter.factors,
                               [](std::int64_t one) { return is_within(one, kLargestFactor); });
  });
}

Linear AffineNest::by_position(const Linear& by_counters) const {
  Linear form{by_counters.offset};
  for (int l = 0; l < depth_; ++l) form = plus(form, by_counters.factors[l], counters_[l]);
  return form;
}

/// Grows the window by the two ends of each innermost loop. Returns whether all are in the table.
bool AffineNest::add_trips(std::span<const Bounds> bounds, const std::vector<Linear>& stored,
                           int loop, Point& counters) {
  std::int64_t first = INT64_MIN, end = INT64_MAX;
  for (const Linear& form : bounds[loop].firsts) first = std::max(first, form.at(counters));
  for (const Linear& form : bounds[loop].ends) end = std::min(end, form.at(counters));
  if (loop + 1 < depth_) {
    for (counters[loop] = first; counters[loop] < end; ++counters[loop])
      if (!add_trips(bounds, stored, loop + 1, counters)) return false;
    return true;
  }
  if (first >= end) return true;
  const Box table = std::ranges::find_if(operands_, &Operand::writes)->region.box();
  for (const std::int64_t counter : {first, end - 1}) {
    counters[loop] = counter;
    Point position{};
    for (int a = 0; a < depth_; ++a) position[a] = stored[a].at(counters);
    if (!table.contains(position)) return false;
    const bool is_first = window_.empty();
    const Box element = around(position, depth_), trip = around(counters, depth_);
    window_ = is_first ? element : hull(window_, element);
    all_counters_ = is_first ? trip : hull(all_counters_, trip);
  }
  return true;
}

/// The turns only choose between errors, so they may wrap.
void AffineNest::find_turns(const Recurrence& nest) {
  std::uint64_t weight = 1;
  for (int l = depth_ - 1; l >= 0; weight *= all_counters_.extent(l--)) {
    const std::uint64_t step = nest.loops[l].downward ? -weight : weight;
    for (int d = 0; d < depth_; ++d)
      turn_.factors[d] = std::int64_t(turn_.factors[d] + step * counters_[l].factors[d]);
  }
}

bool AffineNest::add_dependence(const Recurrence& nest, const Access& access) {
  constexpr std::int64_t kFurthest = 64;  // Seams are copies, and this wide.
  Point distance{};
  for (int a = 0; a < depth_; ++a) {
    const Linear& position = access.positions[a].value();
    if (position.factors != unit(a).factors || !is_within(position.offset, kFurthest)) return false;
    distance[a] = position.offset;
  }
  if (distance == Point{}) return true;
  if (access.writes) return false;
  const auto trips_apart = [&](int l) { return counters_[l].at(distance) - counters_[l].offset; };
  int carrier = 0;
  while (trips_apart(carrier) == 0) ++carrier;
  if (nest.ends_in_parallel && carrier + 1 == depth_) return false;
  const std::int64_t forward =
      sign_of(trips_apart(carrier)) * (nest.loops[carrier].downward ? -1 : 1);
  for (int a = 0; a < depth_; ++a) {
    if (distance[a] == 0) continue;
    const std::int64_t way = forward * sign_of(distance[a]);
    if (course_.ways[a] == -way) return false;
    course_.ways[a] = way;
    course_.below[a] = std::max(course_.below[a], -distance[a]);
    course_.above[a] = std::max(course_.above[a], distance[a]);
  }
  // A clamp may shorten the distance to one step along any dimension.
  for (int a = 0; a < depth_ && operands_[access.operand].border == Border::clamp; ++a) {
    if (distance[a] == 0) continue;
    int l = 0;
    while (counters_[l].factors[a] == 0) ++l;
    if (sign_of(counters_[l].factors[a]) * (nest.loops[l].downward ? -1 : 1) != course_.ways[a] ||
        (nest.ends_in_parallel && l + 1 == depth_))
      return false;
  }
  return true;
}

Box AffineNest::footprint(std::uint32_t operand, const Box& box) const {
  const Box all = operands_[operand].region.box();
  const Border border = operands_[operand].border;
  Box found{all.rank};
  for (const Access& access : accesses_) {
    if (access.operand != operand || box.empty() || all.empty()) continue;
    Box read = all;
    for (int a = 0; a < all.rank; ++a) {
      if (!access.positions[a]) continue;
      const auto [least, most] = access.positions[a]->range_in(box);
      const bool strays = least < 0 || most >= all.high[a];
      if (strays && (border == Border::wrap || border == Border::reflect)) continue;
      read.low[a] = std::clamp<std::int64_t>(least, 0, all.high[a] - 1);
      read.high[a] = std::clamp<std::int64_t>(most, 0, all.high[a] - 1) + 1;
    }
    found = found.empty() ? read : hull(found, read);
  }
  return found;
}

std::pair<Box, Box> AffineNest::cut_at(const Box& box, int d, std::int64_t at) const {
  Box low = box, high = box;
  low.high[d] = high.low[d] = at;
  return course_.ways[d] < 0 ? std::pair(high, low) : std::pair(low, high);
}

/// For a form that changes its sign in the box. Nothing if it does so along a slant.
std::optional<std::pair<Box, Box>> AffineNest::cut(const Box& box, const Linear& form) const {
  std::optional<int> along;
  for (int d = 0; d < depth_; ++d)
    if (form.factors[d] != 0 && box.extent(d) > 1 && std::exchange(along, d)) return std::nullopt;
  const std::int64_t factor = form.factors[along.value()], value = form.at(box.low);
  const std::int64_t steps = factor > 0 ? dense::divide_up(-value, factor) : value / -factor + 1;
  return cut_at(box, *along, box.low[*along] + steps);
}

void AffineNest::for_each_piece(const Box& box, const Visit& visit) const {
  const auto in_turn = [&](const std::pair<Box, Box>& halves) {
    for_each_piece(halves.first, visit);
    for_each_piece(halves.second, visit);
  };
  if (box.empty()) return;
  const Linear* crossing = nullptr;
  for (const Linear& limit : limits_) {
    const auto [least, most] = limit.range_in(box);
    if (most < 0) return;
    if (least < 0) crossing = &limit;
  }
  if (crossing) {
    if (const auto halves = cut(box, *crossing)) return in_turn(*halves);
    // A slant is halved until only rows cross it.
    const auto weight = [&](int d) { return crossing->factors[d] == 0 ? 0 : box.extent(d); };
    int d = 0;
    while (weight(d) <= 1) ++d;
    if (constexpr std::int64_t kShortRow = 64; weight(depth_ - 1) > std::max(kShortRow, weight(d)))
      d = depth_ - 1;
    return in_turn(cut_at(box, d, box.low[d] + box.extent(d) / 2));
  }

  const Linear* edge = nullptr;
  for (const Linear& one : edges_) {
    const auto [least, most] = one.range_in(box);
    if (most < 0) return give_piece(box, false, visit);
    if (least < 0) edge = &one;
  }
  if (const auto halves = edge ? cut(box, *edge) : std::nullopt) return in_turn(*halves);
  give_piece(box, edge == nullptr, visit);
}

void AffineNest::give_piece(const Box& box, bool is_inside, const Visit& visit) const {
  std::array<std::int64_t, std::size_t{kDeepest + 1} * (kDeepest + 2)> piece{is_inside};
  auto* next = piece.begin() + 1;
  Point corner = box.low;
  for (int d = 0; d < depth_; ++d) {
    *next++ = box.extent(d);
    if (course_.ways[d] < 0) corner[d] = box.high[d] - 1;
  }
  for (int l = 0; l <= depth_; ++l) {
    const Linear& form = l < depth_ ? counters_[l] : turn_;
    std::uint64_t first = form.offset;
    for (int d = 0; d < depth_; ++d) first += std::uint64_t(form.factors[d]) * corner[d];
    *next++ = std::int64_t(first);
    for (int d = 0; d < depth_; ++d)
      *next++ = course_.ways[d] < 0 ? -form.factors[d] : form.factors[d];
  }
  visit(std::span(piece).first(piece_length(depth_)));
}

}  // namespace tessel::runtime
