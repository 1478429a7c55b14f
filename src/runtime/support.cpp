#include "runtime/support.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <random>

#include "base/kernel/ranges.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using plan::Support;
using Kind = Support::Kind;
__extension__ using Wide = __int128;

/// The values that a formula may have in a box: from `low` to `high`, both included.
struct Interval {
  std::int64_t low = INT64_MIN, high = INT64_MAX;
  bool may_fail = false;

  bool is(std::int64_t value) const { return low == value && high == value; }
};

/// Ints wrap, so one that overflows may be anything.
Interval around(std::initializer_list<Wide> values) {
  const auto [low, high] = std::minmax(values);
  return low < INT64_MIN || high > INT64_MAX ? Interval()
                                             : Interval{std::int64_t(low), std::int64_t(high)};
}

Interval divided(Interval x, Interval y) {
  if (y.low <= 0) return {};
  return around({kernel::divide(x.low, y.low), kernel::divide(x.low, y.high),
                 kernel::divide(x.high, y.low), kernel::divide(x.high, y.high)});
}

Interval applied(Kind kind, Interval x, Interval y) {
  const Wide low = x.low, high = x.high;
  switch (kind) {
    case Kind::add:
      return around({low + y.low, high + y.high});
    case Kind::subtract:
      return around({low - y.high, high - y.low});
    case Kind::multiply:
      return around({low * y.low, low * y.high, high * y.low, high * y.high});
    case Kind::divide:
      return divided(x, y);
    case Kind::remainder:
      if (const Interval laps = divided(x, y); y.is(y.low) && laps.is(laps.low))
        return {kernel::remainder(x.low, y.low), kernel::remainder(x.high, y.low)};
      return y.low > 0 ? Interval{0, y.high - 1} : Interval();
    case Kind::abs:
      return around({std::max<Wide>({0, low, -high}), std::max(-low, high)});
    case Kind::min:
      return {std::min(x.low, y.low), std::min(x.high, y.high)};
    case Kind::max:
      return {std::max(x.low, y.low), std::max(x.high, y.high)};
    case Kind::less:
      return {x.high < y.low, x.low < y.high};
    case Kind::less_equal:
      return {x.high <= y.low, x.low <= y.high};
    case Kind::equal:
      return {x.is(y.low) && y.is(y.low), x.low <= y.high && y.low <= x.high};
    case Kind::nonzero:
      return {x.low, x.high, x.low <= 0 && 0 <= x.high};
    case Kind::after:
      return y;
    default:
      return {.may_fail = kind != Kind::unknown};
  }
}

/// The same for an f64. Bounds that are NaN say nothing, and then it may be a NaN itself.
struct RealInterval {
  double low = NAN, high = NAN;
  bool may_fail = false;

  bool is_known() const { return !std::isnan(low); }
};

/// A kernel may flush subnormals, and an infinity may lead to a NaN.
template <class Real>
bool is_ordinary(Real x) {
  return std::isnormal(x) || x == 0;
}

RealInterval between(std::initializer_list<double> values) {
  if (!std::ranges::all_of(values, is_ordinary<double>)) return {};
  return {std::min(values), std::max(values)};
}

RealInterval applied(Kind kind, RealInterval x, RealInterval y) {
  switch (kind) {
    case Kind::add:
      return between({x.low + y.low, x.high + y.high});
    case Kind::subtract:
      return between({x.low - y.high, x.high - y.low});
    case Kind::multiply:
      return between({x.low * y.low, x.low * y.high, x.high * y.low, x.high * y.high});
    case Kind::divide:
      if (y.low <= 0 && 0 <= y.high) return {};
      return between({x.low / y.low, x.low / y.high, x.high / y.low, x.high / y.high});
    case Kind::abs:
      if (!x.is_known()) return {};
      return between({std::max({0.0, x.low, -x.high}), std::max(-x.low, x.high)});
    case Kind::square_root:
      return between({std::sqrt(x.low), std::sqrt(x.high)});
    default:
      return {.may_fail = kind != Kind::unknown};
  }
}

Interval compared(Kind kind, RealInterval x, RealInterval y) {
  if (!x.is_known() || !y.is_known()) return {0, 1, x.may_fail || y.may_fail};
  return kind == Kind::real_less ? Interval{x.high < y.low, x.low < y.high}
                                 : Interval{x.high <= y.low, x.low <= y.high};
}

Interval truncated(RealInterval x) {
  constexpr double kFar = 0x1p62;
  if (!(-kFar < x.low && x.high < kFar)) return {.may_fail = x.may_fail};
  return {std::int64_t(x.low), std::int64_t(x.high)};
}

Interval hull(Interval x, Interval y) {
  return {std::min(x.low, y.low), std::max(x.high, y.high), x.may_fail || y.may_fail};
}
RealInterval hull(RealInterval x, RealInterval y) {
  return between({x.low, x.high, y.low, y.high});
}

int longest_of(const Box& box) {
  int longest = 0;
  for (int d = 1; d < box.rank; ++d)
    if (box.extent(d) > box.extent(longest)) longest = d;
  return longest;
}

std::pair<Box, Box> halves_of(const Box& box, int cut) {
  std::pair halves(box, box);
  halves.first.high[cut] = halves.second.low[cut] = box.low[cut] + box.extent(cut) / 2;
  return halves;
}

/// The least and greatest of an operand's elements in boxes. Those of large boxes are kept.
template <class Bounds>
class Extremes {
 public:
  Bounds of(const SupportedShare::Operand& operand, std::int64_t distance, Box box) {
    if (!operand.view) return {};
    for (int d = 0; d < box.rank; ++d)
      if (operand.view->step[d] == 0) box.high[d] = (box.low[d] = 0) + 1;
    if (box.size() <= kMostScanned) return scan(operand, distance, box);
    const auto [known, is_new] = known_.try_emplace({operand.view, distance, box});
    if (is_new) {
      const auto [first, second] = halves_of(box, longest_of(box));
      known->second = hull(of(operand, distance, first), of(operand, distance, second));
    }
    return known->second;
  }

 private:
  static constexpr std::int64_t kMostScanned = 256;

  static Bounds scan(const SupportedShare::Operand& operand, std::int64_t distance,
                     const Box& box) {
    if constexpr (std::is_same_v<Bounds, RealInterval>)
      return operand.type == Type::Kind::f32 ? scan_as<float>(*operand.view, distance, box)
                                             : scan_as<double>(*operand.view, distance, box);
    else
      // A bool that a mask has left unwritten may be any byte.
      return operand.type == Type::Kind::boolean
                 ? scan_as<std::uint8_t>(*operand.view, distance, box)
             : operand.type == Type::Kind::i32
                 ? scan_as<std::int32_t>(*operand.view, distance, box)
                 : scan_as<std::int64_t>(*operand.view, distance, box);
  }

  template <class Number>
  static Bounds scan_as(const kernel::View& view, std::int64_t distance, const Box& box) {
    const auto address_of = [&](const dense::Point& at) {
      std::uintptr_t place = distance;
      for (int d = 0; d < box.rank; ++d) place += std::uintptr_t(at[d]) * view.step[d];
      return std::uintptr_t(view.origin) + place * sizeof(Number);
    };
    Number low = *reinterpret_cast<const Number*>(address_of(box.low)), high = low;
    bool are_ordinary = true;
    dense::for_each_row(box, [&](dense::Point at) {
      for (const int last = box.rank - 1; at[last] < box.high[last]; ++at[last]) {
        const Number x = *reinterpret_cast<const Number*>(address_of(at));
        low = std::min(low, x);
        high = std::max(high, x);
        if constexpr (std::is_floating_point_v<Number>) are_ordinary &= is_ordinary(x);
      }
    });
    return are_ordinary ? Bounds{low, high} : Bounds();
  }

  std::map<std::tuple<const kernel::View*, std::int64_t, Box>, Bounds> known_;
};

class Search {
 public:
  explicit Search(const SupportedShare& share, std::function<bool(const Box&)> visit = {})
      : share_(share), visit_(std::move(visit)) {
    note_elements(share.support);
  }

  /// Whether `run` would come to the block that one way down leads to. Each bit picks a half.
  bool reaches(const Box& box, std::uint64_t way) {
    if (rules_out(evaluate(share_.support, box))) return false;
    if (box.size() <= share_.most_in_block) return true;
    const auto [first, second] = halves_of(box, choose_cut(box, false));
    return reaches(way % 2 ? first : second, way / 2);
  }

  bool run(const Box& box, bool holds) {
    if (!holds) {
      const Interval found = evaluate(share_.support, box);
      if (rules_out(found)) return true;
      holds = found.is(1);
    }
    if (box.size() <= share_.most_in_block) return visit_(holds ? box : trimmed(box));
    const auto [first, second] = halves_of(box, choose_cut(box, holds));
    return run(first, holds) && run(second, holds);
  }

 private:
  static bool rules_out(Interval found) { return found.is(0) && !found.may_fail; }

  /// A block may be a long piece of one row, with a single store in it.
  Box trimmed(const Box& block) {
    constexpr std::int64_t kLeastWorthTrimming = 64;
    if (block.size() < kLeastWorthTrimming) return block;
    const auto [first, second] = halves_of(block, longest_of(block));
    if (rules_out(evaluate(share_.support, first))) return trimmed(second);
    return rules_out(evaluate(share_.support, second)) ? trimmed(first) : block;
  }

  void note_elements(const Support& formula) {
    for (const Support& part : formula.parts) note_elements(part);
    if (formula.kind != Kind::element) return;
    for (int d = 0; d < share_.box.rank; ++d)
      if (const kernel::View* view = share_.operands[formula.value].view)
        is_followed_[d] |= view->step[d] != 0;
  }

  /// Where the support is sure to hold, rows are kept long. Elsewhere boxes are kept square, unless
  /// the rows' elements are so unlike, as for `j == p[i]`, that even single columns may hold.
  int choose_cut(const Box& box, bool holds) {
    const int longest = longest_of(box);
    for (int d = 0; d < box.rank; ++d) {
      if (box.extent(d) == 1) continue;
      if (holds) return d;
      if (d != longest && is_followed_[d]) return has_empty_layer(box, longest) ? longest : d;
    }
    return longest;
  }

  /// It tries two of them.
  bool has_empty_layer(const Box& box, int d) {
    return std::ranges::any_of(std::array{1, 2}, [&](int thirds) {
      Box layer = box;
      layer.high[d] = (layer.low[d] += box.extent(d) / 3 * thirds) + 1;
      return rules_out(evaluate(share_.support, layer));
    });
  }

  Interval evaluate(const Support& formula, const Box& box) {
    const auto& [kind, parts, value] = formula;
    if (kind == Kind::number) return {value, value};
    if (kind == Kind::scalar) return around({share_.frame.get<std::int64_t>(plan::Slot(value))});
    if (kind == Kind::element) return integers_.of(share_.operands[value], parts[0].value, box);
    if (kind == Kind::index) {
      const kernel::Range& range = share_.region.ranges[value];
      return around({range.first + Wide(box.low[value]) * range.stride,
                     range.first + Wide(box.high[value] - 1) * range.stride});
    }
    if (kind == Kind::real_less || kind == Kind::real_less_equal)
      return compared(kind, evaluate_real(parts[0], box), evaluate_real(parts[1], box));
    if (kind == Kind::to_integer) return truncated(evaluate_real(parts[0], box));
    const Interval x = parts.empty() ? Interval() : evaluate(parts[0], box);
    if (x.may_fail) return x;
    if (kind == Kind::select) {
      if (x.is(0) || x.is(1)) return evaluate(parts[x.is(1) ? 1 : 2], box);
      return hull(evaluate(parts[1], box), evaluate(parts[2], box));
    }
    const Interval y = parts.size() < 2 ? Interval() : evaluate(parts[1], box);
    if (y.may_fail) return y;
    if (kind != Kind::within) return applied(kind, x, y);
    const Interval end = evaluate(parts[2], box);
    return {x.low, x.high, end.may_fail || x.low < y.high || x.high >= end.low};
  }

  RealInterval evaluate_real(const Support& formula, const Box& box) {
    const auto& [kind, parts, value] = formula;
    if (kind == Kind::number) return between({std::bit_cast<double>(value)});
    if (kind == Kind::scalar) return between({share_.frame.get<double>(plan::Slot(value))});
    if (kind == Kind::element) return reals_.of(share_.operands[value], parts[0].value, box);
    if (kind == Kind::to_real || kind == Kind::after) {
      const Interval x = evaluate(parts[0], box);
      if (x.may_fail) return {.may_fail = true};
      return kind == Kind::after ? evaluate_real(parts[1], box)
                                 : between({double(x.low), double(x.high)});
    }
    const RealInterval x = parts.empty() ? RealInterval() : evaluate_real(parts[0], box),
                       y = parts.size() < 2 ? RealInterval() : evaluate_real(parts[1], box);
    return x.may_fail ? x : y.may_fail ? y : applied(kind, x, y);
  }

  const SupportedShare& share_;
  const std::function<bool(const Box&)> visit_;
  std::array<bool, dense::kMaxRank> is_followed_{};  // By the support's elements.
  Extremes<Interval> integers_;
  Extremes<RealInterval> reals_;
};

}  // namespace

void for_each_supported(const SupportedShare& share, const std::function<bool(const Box&)>& visit) {
  Search(share, visit).run(share.box, false);
}

bool skips_little(const SupportedShare& share) {
  constexpr int kSampleSize = 64;
  Search search(share);
  std::mt19937_64 ways;
  int reached = 0;
  for (int k = 0; k < kSampleSize; ++k) reached += search.reaches(share.box, ways());
  return reached > kSampleSize / 8;
}

}  // namespace tessel::runtime
