#include "runtime/support.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/kernel/ranges.h"

namespace tessel::runtime {
namespace {

using Kind = plan::Support::Kind;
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
RealInterval between(std::initializer_list<double> values) {
  const auto is_ordinary = [](double x) { return std::isnormal(x) || x == 0; };
  if (!std::ranges::all_of(values, is_ordinary)) return {};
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

struct Search {
  const plan::Support& support;
  const Frame& frame;
  const dense::Region& region;
  std::int64_t most;
  const std::function<bool(const dense::Box&)>& visit;

  Interval evaluate(const plan::Support& formula, const dense::Box& box) const {
    const auto& [kind, parts, value] = formula;
    if (kind == Kind::number) return {value, value};
    if (kind == Kind::scalar) return around({frame.get<std::int64_t>(plan::Slot(value))});
    if (kind == Kind::index) {
      const kernel::Range& range = region.ranges[value];
      return around({range.first + Wide(box.low[value]) * range.stride,
                     range.first + Wide(box.high[value] - 1) * range.stride});
    }
    if (kind == Kind::real_less || kind == Kind::real_less_equal)
      return compared(kind, evaluate_real(parts[0], box), evaluate_real(parts[1], box));
    const Interval x = parts.empty() ? Interval() : evaluate(parts[0], box);
    if (x.may_fail) return x;
    if (kind == Kind::select) {
      if (x.is(0) || x.is(1)) return evaluate(parts[x.is(1) ? 1 : 2], box);
      const Interval yes = evaluate(parts[1], box), no = evaluate(parts[2], box);
      return {std::min(yes.low, no.low), std::max(yes.high, no.high), yes.may_fail || no.may_fail};
    }
    const Interval y = parts.size() < 2 ? Interval() : evaluate(parts[1], box);
    return y.may_fail ? y : applied(kind, x, y);
  }

  RealInterval evaluate_real(const plan::Support& formula, const dense::Box& box) const {
    const auto& [kind, parts, value] = formula;
    if (kind == Kind::number) return between({std::bit_cast<double>(value)});
    if (kind == Kind::scalar) return between({frame.get<double>(plan::Slot(value))});
    if (kind == Kind::to_real) {
      const Interval x = evaluate(parts[0], box);
      return x.may_fail ? RealInterval{.may_fail = true} : between({double(x.low), double(x.high)});
    }
    const RealInterval x = parts.empty() ? RealInterval() : evaluate_real(parts[0], box),
                       y = parts.size() < 2 ? RealInterval() : evaluate_real(parts[1], box);
    return x.may_fail ? x : y.may_fail ? y : applied(kind, x, y);
  }

  /// Where it is sure to hold, rows are kept long.
  bool run(const dense::Box& box, bool holds) const {
    if (!holds) {
      const Interval found = evaluate(support, box);
      if (found.is(0) && !found.may_fail) return true;
      holds = found.is(1);
    }
    if (box.size() <= most) return visit(box);
    int cut = 0;
    for (int d = 1; d < box.rank; ++d)
      if (holds ? box.extent(cut) == 1 : box.extent(d) > box.extent(cut)) cut = d;
    dense::Box first = box, second = box;
    first.high[cut] = second.low[cut] = box.low[cut] + box.extent(cut) / 2;
    return run(first, holds) && run(second, holds);
  }
};

}  // namespace

void for_each_supported(const plan::Support& support, const Frame& frame,
                        const dense::Region& region, const dense::Box& box, std::int64_t most,
                        const std::function<bool(const dense::Box&)>& visit) {
  Search{support, frame, region, most, visit}.run(box, false);
}

}  // namespace tessel::runtime
