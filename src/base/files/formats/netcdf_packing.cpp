#include "base/files/formats/netcdf_packing.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/scanner.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Stored = NetcdfPacking::Stored;
using Numbers = std::vector<Stored>;

constexpr Number kSingle{Kind::real, 4};

Stored span_of(Number integer) { return std::ldexp(Stored{1}, 8 * integer.bytes); }

/// Text is read as the numbers that it spells. Text without a digit, such as "none", spells none.
NetcdfAttribute numbers_in(const NetcdfAttributes& attributes, const char* name) {
  NetcdfAttribute attribute = attributes(name).value_or(NetcdfAttribute{});
  if (attribute.text.find_first_of("0123456789") == std::string::npos) return attribute;
  attribute.number = {Kind::real, 8};
  for (Scanner scanner{attribute.text}; !scanner.at_end(); scanner.take(",")) {
    double value = 0;
    if (!scanner.take_number(value))
      throw Malformed(fmt::format("expected numbers in the attribute {}, but found \"{:.40}\"",
                                  name, attribute.text));
    attribute.values.push_back(value);
  }
  return attribute;
}

/// For `scale_factor` and `add_offset`.
NetcdfAttribute one_number_in(const NetcdfAttributes& attributes, const char* name) {
  const std::optional<NetcdfAttribute> attribute = attributes(name);
  if (attribute && attribute->values.size() != 1)
    throw Malformed(fmt::format("expected one number in the attribute {}", name));
  return attribute.value_or(NetcdfAttribute{});
}

/// What a variable of real numbers stores for `value`, which an attribute holds as `given`.
/// A float32 of -999.9 may have become either of two float64s.
Numbers as_reals(Number stored, Number given, Stored value) {
  if (stored == kSingle) return {float(value)};
  if (given != kSingle || !std::isfinite(value)) return {double(value)};
  const double typed = std::strtod(fmt::format("{}", float(value)).c_str(), nullptr);
  return typed == value ? Numbers{value} : Numbers{value, typed};
}

bool counts_time(const NetcdfAttributes& attributes) {
  const std::string units = attributes("units").value_or(NetcdfAttribute{}).text;
  const std::string unit = units.substr(0, units.find(' '));
  return unit == "days" || unit == "hours" || unit == "minutes" || unit.ends_with("seconds");
}

/// Reads the attributes that say which values are missing. They ought to have the variable's type,
/// but often have another.
class Masking {
 public:
  Masking(Number stored, const NetcdfAttributes& attributes, NetcdfPacking& packing)
      : stored_(stored), attributes_(attributes), packing_(packing) {}

  void add_marks(const char* name) {
    const NetcdfAttribute marks = numbers_in(attributes_, name);
    for (const Stored mark : marks.values) {
      if (stored_.kind == Kind::real) {
        for (const Stored real : as_reals(stored_, marks.number, mark))
          if (std::isinf(real) == std::isinf(mark)) packing_.missing.push_back(real);
      } else if (const auto integer = as_integer(mark)) {
        packing_.missing.push_back(*integer);
      } else {
        add_doubts(name, mark);
      }
    }
  }

  void set_range() {
    const NetcdfAttribute range = numbers_in(attributes_, "valid_range");
    if (range.values.size() == 2) return set_bounds(range, range);
    if (!range.values.empty()) throw Malformed("expected two numbers in the attribute valid_range");
    const NetcdfAttribute least = numbers_in(attributes_, "valid_min");
    const NetcdfAttribute most = numbers_in(attributes_, "valid_max");
    if (least.values.size() > 1 || most.values.size() > 1)
      throw Malformed("expected one number in each of the attributes valid_min and valid_max");
    set_bounds(least, most);
  }

 private:
  std::optional<Stored> as_integer(Stored value) const {
    if (holds(stored_, value)) return value < 0 ? value + packing_.wrap : value;
    if (packing_.wrap != 0 && holds({Kind::natural, stored_.bytes}, value)) return value;
    return std::nullopt;
  }

  Stored packed(Stored value) const { return (value - packing_.offset) / packing_.scale; }

  /// The file's writer may have packed the mark, rounded it either way, or let it wrap round.
  void add_doubts(const char* name, Stored mark) {
    const Stored span = span_of(stored_);
    for (const Stored real : {mark, packed(mark)}) {
      if (!(std::abs(real) < 0x1p63)) continue;
      for (const Stored whole : {std::floor(real), std::ceil(real)}) {
        const Stored wrapped = whole - span * std::floor(whole / span);
        packing_.doubts.push_back({wrapped, mark, name});
        packing_.doubts.push_back({wrapped - span, mark, name});
      }
    }
  }

  /// The first number of `least` and the last of `most` are the bounds.
  void set_bounds(const NetcdfAttribute& least, const NetcdfAttribute& most) {
    Stored low = least.values.empty() ? -INFINITY : least.values.front();
    Stored high = most.values.empty() ? INFINITY : most.values.back();
    const auto is_foreign = [&](Stored bound) {
      return std::isfinite(bound) && !as_integer(bound);
    };
    if (stored_.kind == Kind::real) {
      low = std::ranges::min(as_reals(stored_, least.number, low));
      high = std::ranges::max(as_reals(stored_, most.number, high));
    } else if (!is_foreign(low) && !is_foreign(high)) {
      low = as_integer(low).value_or(low);
      high = as_integer(high).value_or(high);
    } else if (stored_.kind == Kind::integer && most.number.kind != Kind::real &&
               packing_.wrap == 0 && low >= 0 && high == span_of(stored_) - 1) {
      throw Malformed(
          "expected a valid_range or valid_max that signed integers can reach. If they stand for "
          "unsigned ones, add the attribute _Unsigned = \"true\"");
    } else if (packing_.is_scaled() &&
               (least.number.kind == Kind::real || most.number.kind == Kind::real)) {
      // It is a range of unpacked values, and packing has rounded those.
      const Numbers ends{packed(low), packed(high)};
      low = std::floor(std::ranges::min(ends));
      high = std::ceil(std::ranges::max(ends));
    }
    packing_.lowest = low;
    packing_.highest = high;
  }

  Number stored_;
  const NetcdfAttributes& attributes_;
  NetcdfPacking& packing_;
};

}  // namespace

bool holds(Number number, Stored value) {
  if (number.kind == Kind::real)
    return std::isnan(value) || value == (number.bytes == 4 ? float(value) : double(value));
  const Stored least = number.kind == Kind::integer ? -span_of(number) / 2 : 0;
  return value == std::trunc(value) && value >= least && value < least + span_of(number);
}

Stored default_fill(Number stored) {
  if (stored.kind == Kind::real) return 0x1.ep122;
  const int from_the_end = stored.bytes == 8 ? 2 : 1;
  return stored.kind == Kind::natural ? span_of(stored) - from_the_end
                                      : from_the_end - span_of(stored) / 2;
}

bool is_unsigned(const NetcdfAttributes& attributes) {
  const std::optional<NetcdfAttribute> flag = attributes("_Unsigned");
  return flag && (flag->text == "true" || flag->text == "True");
}

Stored NetcdfPacking::unpack(Stored stored) const {
  if (stored < 0) stored += wrap;
  if (std::ranges::count(missing, stored) || stored < lowest || stored > highest) return NAN;
  if (const auto doubt = std::ranges::find(doubts, stored, &Doubt::stored); doubt != doubts.end())
    throw Malformed(fmt::format(
        "its integers cannot hold its {} of {:g}, so the stored number {:.20g} may be a value or "
        "that mark. Correct the attribute, or get the stored numbers with FILE:VARIABLE,stored",
        doubt->attribute, doubt->mark, stored));
  return is_scaled() ? scaled(double(stored)) : stored;
}

void refuse_unpacked(const Inexact& inexact) {
  if (inexact.wanted.kind == Kind::real || inexact.wanted.kind == Kind::complex)
    throw Malformed(inexact.what());
  throw Malformed(fmt::format(
      "expected values that {} holds, but found {}. Declare it f64, or get the numbers without "
      "their scale_factor, add_offset and missing values with FILE:VARIABLE,stored",
      to_string(inexact.wanted),
      std::isnan(inexact.value) ? "one that is missing" : fmt::format("{}", inexact.value)));
}

void NetcdfPacking::unpack_all(std::span<double> values) const {
  if (wrap != 0 || !doubts.empty()) {
    for (double& value : values) value = double(unpack(value));
    return;
  }
  const auto mask = [values](auto is_missing) {
#pragma omp simd
    for (std::size_t i = 0; i < values.size(); ++i)
      values[i] = is_missing(values[i]) ? NAN : values[i];
  };
  for (const Stored mark : missing)
    mask([mark = double(mark)](double value) { return value == mark; });
  if (const auto low = double(lowest), high = double(highest); low > -INFINITY || high < INFINITY)
    mask([=](double value) { return value < low || value > high; });
  if (is_scaled())
    for (double& value : values) value = scaled(value);
}

std::string NetcdfPacking::describe() const {
  return fmt::format("{} {} {} {} {} {} {}", fmt::join(missing, ","), lowest, highest, wrap, scale,
                     offset, is_single);
}

NetcdfPacking packing_from(Number stored, bool has_default_fill,
                           const NetcdfAttributes& attributes) {
  const NetcdfAttribute scale = one_number_in(attributes, "scale_factor");
  const NetcdfAttribute offset = one_number_in(attributes, "add_offset");
  NetcdfPacking packing{.is_single = scale.number == kSingle && offset.number == kSingle &&
                                     (stored == kSingle || stored.bytes <= 2),
                        .fits_double = stored.bytes <= (stored.kind == Kind::real ? 8 : 4)};
  if (!scale.values.empty()) packing.scale = double(scale.values[0]);
  if (!offset.values.empty()) packing.offset = double(offset.values[0]);
  if (stored.kind == Kind::integer && is_unsigned(attributes)) packing.wrap = span_of(stored);

  Masking masking(stored, attributes, packing);
  masking.add_marks("_FillValue");
  if (packing.missing.empty() && has_default_fill) packing.missing = {default_fill(stored)};
  masking.add_marks("missing_value");
  masking.set_range();
  // xarray stores NumPy's "not a time" as it is, and no attribute says so.
  if (stored == Number{Kind::integer, 8} && counts_time(attributes))
    packing.missing.push_back(INT64_MIN);
  return packing;
}

}  // namespace tessel::files
