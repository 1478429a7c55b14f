#include "front/check/slices.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/reduction_uses.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

constexpr std::int64_t kMostElements = 65536;
/// A slice that is written out is a stencil. A longer one is a loop over a table, which holds all
/// of each sliced dimension; so where the slice moves with the index, a stencil is worth more code.
constexpr std::int64_t kLongestWrittenOut = 4, kLongestWindow = 128;

bool is_range(const Expr& subscript) { return subscript.type.kind == Type::Kind::region; }

using Terms = std::vector<std::pair<Expr, std::int64_t>>;

/// Whether it is a `min` or a `max` that only keeps a bound from wrapping, as `shrink` makes them.
bool is_stopped_at_the_end_of_int(const Expr& bound) {
  constexpr std::int64_t kVast = std::int64_t{1} << 62;
  if (bound.builtin != Builtin::min && bound.builtin != Builtin::max) return false;
  const Expr& stop = bound.operands[1];  // The end of `int`, less the width.
  const bool is_sum = stop.op == Op::add || stop.op == Op::subtract;
  const std::int64_t limit = integer_literal(is_sum ? stop.operands[0] : stop).value_or(0);
  return bound.builtin == Builtin::min ? limit > kVast : limit < -kVast;
}

void add_terms(Terms& terms, const Expr& value, std::int64_t factor) {
  const auto& parts = value.operands;
  if (is_stopped_at_the_end_of_int(value)) return add_terms(terms, parts[0], factor);
  if (value.op == Op::add || value.op == Op::subtract) {
    add_terms(terms, parts[0], factor);
    return add_terms(terms, parts[1], value.op == Op::add ? factor : -factor);
  }
  for (int side = 0; value.op == Op::multiply && side < 2; ++side)
    if (const auto literal = integer_literal(parts[side]);
        literal && *literal == std::int16_t(*literal))
      return add_terms(terms, parts[1 - side], std::uint64_t(factor) * *literal);
  const auto known =
      std::ranges::find_if(terms, [&](const auto& term) { return reads_alike(term.first, value); });
  if (known == terms.end())
    terms.emplace_back(value, factor);
  else
    known->second += factor;
}

/// `high - low`, if that is known, though neither need be.
std::optional<std::int64_t> distance(Context& context, const Expr& low, const Expr& high) {
  Terms terms;
  add_terms(terms, high, 1);
  add_terms(terms, low, -1);
  // `grow` takes the greater of a range's bounds for its end.
  for (std::size_t k = 0; k < terms.size(); ++k) {
    const auto [term, factor] = terms[k];
    if (factor == 0 || term.builtin != Builtin::max) continue;
    if (const auto gap = distance(context, term.operands[0], term.operands[1])) {
      terms[k].second = 0;
      add_terms(terms, term.operands[*gap > 0], factor);
    }
  }
  Expr sum = integer(0);
  for (const auto& [term, factor] : terms)
    if (factor != 0)
      sum = on_integers(Op::add, sum, on_integers(Op::multiply, term, integer(factor)));
  return demand_constant(context, sum);
}

/// Only the difference of the bounds need be known, as in `i - 2..i + 3` and `Window at i`.
std::int64_t length_of(Context& context, const Expr& range, Span span) {
  if (range.builtin == Builtin::range_at)
    return length_of(context, origin_of_range(context, range.operands[0]), span);
  const auto constant = range.op == Op::range
                            ? distance(context, range.operands[0], range.operands[1])
                            : std::nullopt;
  if (!constant)
    throw Mistake("length-not-constant", span,
                  "a slice is a small array, so its length must be known before the program runs")
        .help(
            "name any other part of an array in brackets before the statement or the "
            "reduction's input: `[0..n] a = b`, `mean[0..n](a)`");
  return *constant;
}

class Slice {
 public:
  Slice(Context& context, const Entity& whole, std::vector<Expr> subscripts, Span span)
      : context_(context), array_(std::get_if<ArrayView>(&whole)), span_(span) {
    for (Expr& subscript : subscripts) {
      if (!is_range(subscript)) {
        lengths_.emplace_back();
        operands_.push_back(std::move(subscript));
        continue;
      }
      const Expr range = origin_of_range(context, subscript);
      const std::int64_t length = *lengths_.emplace_back(length_of(context, range, span));
      if (length < 1 || length > kMostElements || (size_ *= length) > kMostElements)
        throw Mistake("bad-length", span, "a slice must have from 1 to {} elements", kMostElements)
            .help("name a larger part in brackets before the statement: `[0..n] a = b`");
      operands_.push_back(subscript.op == Op::range
                              ? range.operands[0]
                              : builtin(Builtin::range_first, Type::integer(), {subscript}));
      moves_ |= find_free_index(context, operands_.back()) != nullptr;
    }
    if (!array_) operands_.push_back(std::get<Expr>(whole));
  }

  Expr make_value() {
    const bool is_uniform = std::ranges::none_of(
        operands_, [&](const Expr& operand) { return find_free_index(context_, operand); });
    if (array_ && is_uniform && context_.routine.kind != Routine::Kind::per_element)
      return collected(operands_, 0);
    if (array_ && size_ <= (moves_ ? kLongestWindow : kLongestWrittenOut))
      return written_out(operands_, 0);
    return share(
        context_, operands_, [&](std::vector<Expr> shared) { return looped(shared, 0); }, true);
  }

 private:
  using Operands = std::vector<Expr>;

  Expr element(Operands at) {
    if (array_) return read_view(context_, *array_, std::move(at), span_);
    Expr value = at.back();
    for (const Expr& subscript : std::span(at).first(lengths_.size())) {
      if (value.type.kind != Type::Kind::small)
        throw Mistake("subscript-count", span_, "{} takes no subscript", a_value_of(value.type));
      value = subscript_small(context_, std::move(value), with_span(subscript, span_));
    }
    return value;
  }

  static Operands moved(Operands at, std::size_t d, Expr distance) {
    at[d] = on_integers(Op::add, std::move(at[d]), std::move(distance));
    return at;
  }

  // Three ways to make the part of the slice that spans the dimensions from `d` on.

  Expr written_out(const Operands& at, std::size_t d) {
    if (d == lengths_.size()) return element(at);
    if (!lengths_[d]) return written_out(at, d + 1);
    std::vector<Expr> elements;
    for (std::int64_t k = 0; k < *lengths_[d]; ++k) {
      elements.push_back(written_out(moved(at, d, integer(k)), d + 1));
      spend(context_, node_count(elements.back()), span_);
    }
    return small_of(std::move(elements));
  }

  Expr collected(const Operands& at, std::size_t d) {
    if (d == lengths_.size()) return element(at);
    if (!lengths_[d]) return collected(at, d + 1);
    const Expr length = integer(*lengths_[d]);
    Domain domain;
    close_domain(context_, domain, Region::whole(range(integer(0), length)), span_);
    Expr part = collected(moved(at, d, read_variable(context_, domain.indices[0])), d + 1);
    return fold_with_library(context_, "in_order", domain, {length, std::move(part)}, span_);
  }

  Expr looped(const Operands& at, std::size_t d) {
    if (d == lengths_.size()) return element(at);
    if (!lengths_[d]) return looped(at, d + 1);
    const auto part = [&](const Expr& k) { return looped(moved(at, d, k), d + 1); };
    return tabulate(context_, *lengths_[d], part, span_);
  }

  Context& context_;
  const ArrayView* array_;
  Span span_;
  Operands operands_;  // The first index in each dimension, and then the small array if it is one.
  std::vector<std::optional<std::int64_t>> lengths_;  // None where the subscript is an int.
  std::int64_t size_ = 1;
  bool moves_ = false;
};

}  // namespace

Expr slice_of(Context& context, const Entity& whole, std::vector<Expr> subscripts, Span span) {
  Expr slice = Slice(context, whole, std::move(subscripts), span).make_value();
  require_storable(context, slice.type, span);
  return slice;
}

}  // namespace tessel::check
