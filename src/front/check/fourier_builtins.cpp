// fft, ifft, rfft and irfft. Each becomes a tree::Transform for each dimension that it runs along.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/builtins.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using fourier::Kind;

Type float_like(const Type& number, bool complex) {
  using enum Type::Kind;
  if (number.kind == f32 || number.kind == c64) return {complex ? c64 : f32};
  return {complex ? c128 : f64};
}

/// The first argument, in the type that the transform takes.
ArrayView operand_of(const BuiltinCall& call, Kind kind) {
  ArrayExpr whole = check_whole(call.context, call.arguments[0]);
  const Type found = element_type(call.context, whole);
  if (!found.is_number() || (kind == Kind::rfft && found.is_complex()))
    throw Mistake("operand-types", whole.span, "`{}` cannot take an array of `{}`", call.name,
                  to_string(found))
        .help(found.is_complex() ? "`fft` takes complex numbers" : "it takes numbers");
  const Type wanted = float_like(found, kind != Kind::rfft);
  const std::optional<Region> region = region_of(call.context, whole);
  if (!region) as_array(call.context, whole.entity, whole.span);
  if (found == wanted)
    return {to_array(call.context, std::move(whole)), std::nullopt, region->names};
  const ArrayId array = declare_array(call.context, {"", whole.span}, wanted, *region);
  fill_array(call.context, array, std::move(whole));
  return {array};
}

/// Those that the argument at `place` names, or without one, the last.
std::vector<int> dimensions_of(const BuiltinCall& call, std::size_t place, int rank) {
  if (place >= call.arguments.size()) return {rank - 1};
  const Syntax& written = call.arguments[place];
  std::vector<int> dimensions;
  for (const Expr& value :
       to_integers(call.context, check_value(call.context, written), "a dimension")) {
    const auto number = written_constant(call.context, value);
    if (!number || *number < 0 || *number >= rank || std::ranges::count(dimensions, *number))
      throw Mistake("out-of-range", written.span,
                    "the dimensions must be written as different numbers from 0 to {}", rank - 1)
          .help("as in `fft(x, 0)` or `fft(x, (0, 1))`; left out, it is the last");
    dimensions.push_back(int(*number));
  }
  return dimensions;
}

Expr frequencies_of(const Expr& length) {
  return on_integers(Op::add, on_integers(Op::divide, length, integer(2)), integer(1));
}

/// `region`, but from 0 to `length` in one dimension. The others keep their names.
Region resized(Context& context, const Region& region, int dimension, Expr length, Span span) {
  const Expr changed =
      name_region(context, {"", span}, Region::whole(range(integer(0), std::move(length)))).box;
  std::vector<DimensionName> names = names_of(region);
  names[dimension] = new_names(context, "the transformed dimension", 1)[0];
  std::vector<Region> parts;
  for (const Expr& part : region.parts) {
    std::vector<Expr> ranges;
    for (int d = 0; d < rank_of(part); ++d)
      ranges.push_back(d == dimension ? changed : axis(part, d));
    const bool has_it = dimension >= 0 && dimension < rank_of(part);
    parts.push_back(Region::whole(has_it ? product(std::move(ranges)) : part));
    dimension -= rank_of(part);
  }
  Region result = multiply_regions(std::move(parts), span);
  result.names = std::move(names);
  return result;
}

/// `samples` is the length of the result of an irfft.
ArrayView transform(const BuiltinCall& call, Kind kind, const ArrayView& source, int dimension,
                    const Expr& samples = {}) {
  Context& context = call.context;
  Region region = region_of(context, source);
  const Expr length = volume(axis(region.box, dimension));
  if (kind == Kind::rfft) {
    emit_assertion(context, compare(Op::less, integer(0), length),
                   {{"`rfft` needs at least one sample"}}, call.span);
    region = resized(context, region, dimension, frequencies_of(length), call.span);
  } else if (kind == Kind::irfft) {
    emit_assertion(context,
                   both(compare(Op::less, integer(0), samples),
                        compare(Op::equal, frequencies_of(samples), length)),
                   {{"`irfft` cannot make ", samples},
                    {" samples from ", length},
                    {" frequencies: n samples have n div 2 + 1"}},
                   call.span);
    region = resized(context, region, dimension, samples, call.span);
  }
  const Type element = float_like(element_type(context, source), kind != Kind::irfft);
  const ArrayId target = declare_array(context, {"", call.span}, element, region);
  emit(context, tree::Transform{kind, dimension, source.id, target}, call.span);
  return {target};
}

/// As in NumPy, the dimension that is listed last is the one along which a real array is halved.
Entity check_transform(const BuiltinCall& call, Kind kind) {
  ArrayView array = operand_of(call, kind);
  Temporarily domains(call.context.domains, {});
  const Expr samples = kind == Kind::irfft ? define(call.context, {"", call.span},
                                                    check_integer(call.context, call.arguments[1]))
                                           : Expr{};
  std::vector<int> others =
      dimensions_of(call, kind == Kind::irfft ? 2 : 1, call.context.program.arrays[array.id].rank);
  const int last = others.back();
  if (kind == Kind::rfft || kind == Kind::irfft) others.pop_back();
  if (kind == Kind::rfft) array = transform(call, kind, array, last);
  // Tiles cut the first dimensions. An inverse starts where its transform ended, in that layout.
  const bool forward = kind == Kind::fft || kind == Kind::rfft;
  std::ranges::sort(others);
  if (forward) std::ranges::reverse(others);
  for (const int dimension : others)
    array = transform(call, forward ? Kind::fft : Kind::ifft, array, dimension);
  if (kind == Kind::irfft) array = transform(call, kind, array, last, samples);
  return array;
}

}  // namespace

void add_fourier_builtins(BuiltinRules& rules) {
  for (const Kind kind : {Kind::fft, Kind::ifft, Kind::rfft, Kind::irfft}) {
    const std::size_t required = kind == Kind::irfft ? 2 : 1;
    rules[fourier::name_of(kind)] = {required, required + 1, [kind](const BuiltinCall& call) {
                                       return check_transform(call, kind);
                                     }};
  }
}

}  // namespace tessel::check
