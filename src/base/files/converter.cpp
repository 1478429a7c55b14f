// A conversion is allowed value by value: int64 indices that fit are good i32s, and 0.5 is a good
// f32, but 0.1 stored as a float64 is not.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <set>

#include "base/files/elements.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

/// Holds every stored real number exactly, 64-bit integers included.
using Wide = long double;
static_assert(std::numeric_limits<Wide>::digits >= 64);

Wide from_half(std::uint16_t bits) {
  const int exponent = bits >> 10 & 31, fraction = bits & 1023;
  const float size = exponent == 31  ? (fraction ? NAN : INFINITY)
                     : exponent == 0 ? std::ldexp(float(fraction), -24)
                                     : std::ldexp(float(fraction + 1024), exponent - 25);
  return bits >> 15 ? -size : size;
}

/// A sign, a power of 16 and a fraction, which need not be normalised. Every one is a double.
double from_ibm(std::uint32_t bits) {
  const std::uint64_t exponent = 1023 + 4 * (int(bits >> 24 & 127) - 64) - 24;
  return (bits & 0xffffff) *
         std::bit_cast<double>(std::uint64_t{bits >> 31} << 63 | exponent << 52);
}

template <class T>
bool store_exactly(auto value, std::byte* out) {
  using Limits = std::numeric_limits<T>;
  const bool is_special = !Limits::is_integer && !std::isfinite(value);
  if (!is_special && !(value >= Limits::lowest() && value <= Limits::max())) return false;
  const T narrow = static_cast<T>(value);
  std::memcpy(out, &narrow, sizeof narrow);
  return is_special || narrow == value;
}

bool store_real(Number number, Wide value, std::byte* out) {
  const bool narrow = number.bytes == 4;
  if (number.kind == Kind::boolean) return store_exactly<bool>(value, out);
  if (number.kind == Kind::integer)
    return narrow ? store_exactly<std::int32_t>(value, out)
                  : store_exactly<std::int64_t>(value, out);
  return narrow ? store_exactly<float>(value, out) : store_exactly<double>(value, out);
}

Number part_of(Number number) {
  if (number.kind != Kind::complex) return number;
  return {Kind::real, number.bytes / 2, number.big_endian};
}

void convert_number(Number from, const std::byte* in, Number to, std::byte* out) {
  const Number from_part = part_of(from), to_part = part_of(to);
  const Wide real = load_real(from_part, in);
  const Wide imaginary = from == from_part ? 0 : load_real(from_part, in + from_part.bytes);
  if (store_real(to_part, real, out) &&
      (to == to_part ? imaginary == 0 : store_real(to_part, imaginary, out + to_part.bytes)))
    return;
  const std::string value =
      from.kind == Kind::complex ? fmt::format("{}{:+}j", double(real), double(imaginary))
      : from.kind == Kind::real && double(real) == real ? fmt::format("{}", double(real))
                                                        : fmt::format("{:.20g}", real);
  throw Inexact(fmt::format("expected values that {0} holds exactly, but found the {1} value {2}. "
                            "Declare a type that "
                            "holds it, or convert the file first, as with NumPy's astype('{0}')",
                            to_string(to), to_string(from), value),
                to, double(real));
}

template <class T, bool kBigEndian>
T load(const std::byte* in) {
  if constexpr (!kBigEndian)
    return from_bytes<T>(in);
  else if constexpr (sizeof(T) == 2)
    return std::bit_cast<T>(__builtin_bswap16(from_bytes<std::uint16_t>(in)));
  else if constexpr (sizeof(T) == 4)
    return std::bit_cast<T>(__builtin_bswap32(from_bytes<std::uint32_t>(in)));
  else
    return std::bit_cast<T>(__builtin_bswap64(from_bytes<std::uint64_t>(in)));
}

template <class T>
constexpr Number number_of(bool big_endian = false) {
  return {std::is_integral_v<T> ? Kind::integer : Kind::real, sizeof(T), big_endian};
}

/// The quickest type that holds every value of both.
template <class A, class B>
using Holding = std::conditional_t<
    std::is_integral_v<A> && std::is_integral_v<B>, std::int64_t,
    std::conditional_t<std::is_same_v<A, std::int64_t> || std::is_same_v<B, std::int64_t>, Wide,
                       double>>;

template <class From, class To, bool kBigEndian>
void convert_all(const std::byte* in, std::int64_t in_step, std::byte* out, std::int64_t out_step,
                 std::int64_t count) {
  constexpr bool kAlwaysFits =
      std::numeric_limits<From>::digits <= std::numeric_limits<To>::digits &&
      (std::is_integral_v<From> || !std::is_integral_v<To>);
  for (std::int64_t i = 0; i < count; ++i) {
    const auto value = load<From, kBigEndian>(in + i * in_step);
    if constexpr (kAlwaysFits) {
      const To wide = value;
      std::memcpy(out + i * out_step, &wide, sizeof wide);
    } else if (!store_exactly<To>(Holding<From, To>(value), out + i * out_step)) {
      convert_number(number_of<From>(kBigEndian), in + i * in_step, number_of<To>(),
                     out + i * out_step);
    }
  }
}

/// Samples below 1e-38 are rounded. They are noise, and no reason to refuse a whole survey.
template <bool kBigEndian>
void ibm_to_float(const std::byte* in, std::int64_t in_step, std::byte* out, std::int64_t out_step,
                  std::int64_t count) {
  for (std::int64_t i = 0; i < count; ++i) {
    const auto bits = from_bytes<std::uint32_t>(in + i * in_step);
    const double value = from_ibm(kBigEndian ? __builtin_bswap32(bits) : bits);
    if (std::abs(value) > std::numeric_limits<float>::max())  // This throws.
      convert_number({Kind::ibm_real, 4, kBigEndian}, in + i * in_step, {Kind::real, 4}, out);
    const float narrow = float(value);
    std::memcpy(out + i * out_step, &narrow, sizeof narrow);
  }
}

using Loop = decltype(&ibm_to_float<true>);

/// The loop between any two of these types, or null.
template <class... Types>
Loop loop_among(Number from, Number to) {
  Loop loop = nullptr;
  const auto try_pair = [&]<class From, class To>(From, To) {
    if (from == number_of<From>(from.big_endian) && to == number_of<To>())
      loop = from.big_endian ? convert_all<From, To, true> : convert_all<From, To, false>;
  };
  const auto try_from = [&](auto source) { (try_pair(source, Types()), ...); };
  (try_from(Types()), ...);
  return loop;
}

/// The loop for a common conversion, or null.
Loop fast_loop(Number from, Number to) {
  if (from.kind == Kind::ibm_real && to == Number{Kind::real, 4})
    return from.big_endian ? ibm_to_float<true> : ibm_to_float<false>;
  if (from == to && from.bytes == 8) return convert_all<std::int64_t, std::int64_t, false>;
  return loop_among<std::int16_t, std::int32_t, std::int64_t, float, double>(from, to);
}

std::string describe(const Element& element) {
  if (!element.is_record()) return to_string(element.fields[0].number) + " values";
  constexpr std::size_t kMostShown = 40;
  std::vector<std::string> names;
  for (const auto& field : element.fields) names.push_back(field.name);
  if (names.size() > kMostShown) {
    names.resize(kMostShown);
    names.back() = "...";
  }
  return fmt::format("records with the fields ({})", fmt::join(names, ", "));
}

/// The name `m[1].x[0]` has the stem `m[].x[]` and the subscripts `[1][0]`.
struct FieldName {
  explicit FieldName(const std::string& name) {
    bool is_inside = false;
    for (const char letter : name) {
      is_inside |= letter == '[';
      if (is_inside) subscripts += letter;
      if (!is_inside || !std::isdigit(static_cast<unsigned char>(letter))) stem += letter;
      is_inside &= letter != ']';
    }
  }
  std::string stem, subscripts;
};

/// A tuple takes the numbers in order, but a record inside it still takes its own by their names.
const Element::Field& in_place_of(const Element& from, std::size_t place, const std::string& name) {
  const Element::Field& there = from.fields[place];
  const auto dot = name.find('.'), their_dot = there.name.find('.');
  if (dot == name.npos || their_dot == name.npos) return there;
  const auto named = std::ranges::find(
      from.fields, there.name.substr(0, their_dot) + name.substr(dot), &Element::Field::name);
  return named == from.fields.end() ? there : *named;
}

/// Whether each small array comes from one of its own shape, or from single numbers. Other fields
/// of the file may go unread, but not other items of the same field.
bool has_same_shapes(const Element& from,
                     const std::vector<std::pair<Element::Field, Element::Field>>& pairs) {
  std::set<std::string> taken, stems;
  for (const auto& [source, target] : pairs) {
    const FieldName theirs(source.name), ours(target.name);
    if (!theirs.subscripts.empty() && !ours.subscripts.empty() &&
        theirs.subscripts != ours.subscripts)
      return false;
    taken.insert(source.name);
    stems.insert(theirs.stem);
  }
  return std::ranges::none_of(from.fields, [&](const Element::Field& field) {
    return stems.contains(FieldName(field.name).stem) && !taken.contains(field.name);
  });
}

}  // namespace

Wide load_real(Number number, const std::byte* stored) {
  alignas(Wide) std::byte bytes[16] = {};
  for (int i = 0; i < number.bytes; ++i)
    bytes[i] = stored[number.big_endian ? number.bytes - 1 - i : i];
  const int spare_bits = 64 - 8 * number.bytes;
  switch (number.kind) {
    case Kind::boolean:
      return bytes[0] != std::byte{};
    case Kind::integer:
      return from_bytes<std::int64_t>(bytes) << spare_bits >> spare_bits;
    case Kind::natural:
      return from_bytes<std::uint64_t>(bytes);
    case Kind::ibm_real:
      return from_ibm(from_bytes<std::uint32_t>(bytes));
    default:
      if (number.bytes == 2) return from_half(from_bytes<std::uint16_t>(bytes));
      if (number.bytes == 4) return from_bytes<float>(bytes);
      return number.bytes == 8 ? from_bytes<double>(bytes) : from_bytes<Wide>(bytes);
  }
}

Converter::Converter(const Element& from, const Type& to)
    : from_bytes_(from.bytes), to_bytes_(size_of(to)) {
  const Element wanted = element_of(to);
  const bool in_order = to.field_names.empty() && from.is_record() == wanted.is_record() &&
                        from.fields.size() == wanted.fields.size();
  for (std::size_t i = 0; i < wanted.fields.size(); ++i) {
    const Element::Field& field = wanted.fields[i];
    if (in_order)
      pairs_.emplace_back(in_place_of(from, i, field.name), field);
    else if (const auto named = std::ranges::find(from.fields, field.name, &Element::Field::name);
             named != from.fields.end())
      pairs_.emplace_back(*named, field);
    else
      break;
  }
  if (pairs_.size() < wanted.fields.size() || !has_same_shapes(from, pairs_))
    throw Malformed(fmt::format("expected {}, but found {}", describe(wanted), describe(from)));
  // A stored bool may be any byte, and padding may be anything.
  copies_ = to.is_number() && from.bytes == wanted.bytes &&
            pairs_[0].first.number == pairs_[0].second.number;
}

void Converter::convert(const std::byte* from, std::int64_t from_step, std::byte* to,
                        std::int64_t to_step, std::int64_t count) const {
  if (copies_ && from_step == to_step && std::size_t(to_step) == to_bytes_) {
    std::copy_n(from, count * to_step, to);
    return;
  }
  if (pairs_.size() > 1)  // There may be padding.
    for (std::int64_t i = 0; i < count; ++i) std::memset(to + i * to_step, 0, to_bytes_);
  for (const auto& [source, target] : pairs_) {
    const std::byte* in = from + source.offset;
    std::byte* out = to + target.offset;
    if (const auto loop = fast_loop(source.number, target.number)) {
      loop(in, from_step, out, to_step, count);
      continue;
    }
    for (std::int64_t i = 0; i < count; ++i)
      convert_number(source.number, in + i * from_step, target.number, out + i * to_step);
  }
}

}  // namespace tessel::files
