#include "base/files/formats/netcdf_3.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/files/formats/netcdf_packing.h"
#include "base/files/strided.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Stored = NetcdfPacking::Stored;

/// By their codes, from 1. The classic format has the first six.
constexpr Number kTypes[] = {
    {Kind::integer, 1, true}, {Kind::natural, 1, true}, {Kind::integer, 2, true},
    {Kind::integer, 4, true}, {Kind::real, 4, true},    {Kind::real, 8, true},
    {Kind::natural, 1, true}, {Kind::natural, 2, true}, {Kind::natural, 4, true},
    {Kind::integer, 8, true}, {Kind::natural, 8, true}};
constexpr std::int64_t kText = 2;
constexpr std::int64_t kDimensionsTag = 10, kVariablesTag = 11, kAttributesTag = 12;

[[noreturn]] void damaged(std::string_view expected) {
  throw Malformed(fmt::format("the NetCDF header is damaged or truncated: expected {}", expected));
}

std::int64_t padded(std::int64_t bytes) { return (bytes + 3) / 4 * 4; }

Number without_order(Number number) { return {number.kind, number.bytes}; }

struct Variable {
  std::vector<std::string> dimensions;
  Shape shape;
  bool has_records = false;  // Its first dimension is the unlimited one.
  std::map<std::string, NetcdfAttribute> attributes;
  std::int64_t type = 0, begin = 0;

  Number number() const { return kTypes[type - 1]; }
  /// Of one record, or else of the whole.
  std::int64_t bytes() const {
    return volume(Shape{volume(std::span(shape).subspan(has_records)), number().bytes});
  }
};

class Header {
 public:
  explicit Header(ByteSource& contents) : contents_(contents) {
    const int version = take(4)[3];
    count_bytes_ = version == 5 ? 8 : 4;
    offset_bytes_ = version == 1 ? 4 : 8;
    const std::uint64_t stated_records = take_bits(count_bytes_);
    take_list(kDimensionsTag, [&](const std::string& name) {
      dimensions_.emplace_back(name, take_number(count_bytes_));
    });
    take_attributes();
    take_list(kVariablesTag, [&](const std::string& name) {
      if (!variables.emplace(name, take_variable()).second)
        throw Malformed("it is damaged: two of its variables are called " + name);
    });
    count_records(stated_records);
    expect_apart();
  }

  std::map<std::string, Variable> variables;
  std::int64_t record_bytes = 0;

 private:
  std::string take(std::int64_t bytes) {
    if (bytes > contents_.size() - at_) damaged("more bytes");
    std::string taken(bytes, '\0');
    contents_.read_at(at_, std::as_writable_bytes(std::span(taken)));
    at_ += padded(bytes);
    return taken;
  }

  std::uint64_t take_bits(int bytes) {
    std::uint64_t bits = 0;
    for (const unsigned char byte : take(bytes)) bits = bits << 8 | byte;
    return bits;
  }

  std::int64_t take_number(int bytes) {
    const std::uint64_t bits = take_bits(bytes);
    if (bits >> 60) damaged("a size below 2^60");
    return bits;
  }

  std::int64_t take_type() {
    const std::int64_t type = take_number(4);
    if (type < 1 || type > std::ssize(kTypes)) damaged("a type");
    return type;
  }

  void take_list(std::int64_t tag, const std::function<void(const std::string& name)>& take_item) {
    const std::int64_t found = take_number(4), count = take_number(count_bytes_);
    if (found != tag && (found != 0 || count != 0)) damaged("a list");
    // Older libraries pad a name with zeros when they shorten it.
    for (std::int64_t i = 0; i < count; ++i) {
      const std::string name = take(take_number(count_bytes_));
      take_item(name.substr(0, name.find('\0')));
    }
  }

  std::map<std::string, NetcdfAttribute> take_attributes() {
    std::map<std::string, NetcdfAttribute> attributes;
    take_list(kAttributesTag, [&](const std::string& name) {
      const std::int64_t type = take_type();
      const Number number = kTypes[type - 1];
      const std::string bytes = take(take_number(count_bytes_) * number.bytes);
      NetcdfAttribute attribute;
      if (type == kText) {
        attribute.text = bytes.c_str();
      } else {
        attribute.number = without_order(number);
        for (std::size_t at = 0; at < bytes.size(); at += number.bytes)
          attribute.values.push_back(
              load_real(number, reinterpret_cast<const std::byte*>(&bytes[at])));
      }
      attributes[name] = attribute;
    });
    return attributes;
  }

  Variable take_variable() {
    Variable variable;
    const std::int64_t rank = take_number(count_bytes_);
    for (std::int64_t d = 0; d < rank; ++d) {
      const std::int64_t id = take_number(count_bytes_);
      if (id >= std::ssize(dimensions_)) damaged("one of its dimensions");
      const auto& [name, length] = dimensions_[id];
      if (length == 0 && d > 0) damaged("the unlimited dimension to come first");
      variable.has_records |= length == 0;
      variable.dimensions.push_back(name);
      variable.shape.push_back(length);
    }
    variable.attributes = take_attributes();
    variable.type = take_type();
    take(count_bytes_);  // Its size, which may have been too large to state.
    variable.begin = take_number(offset_bytes_);
    if (variable.bytes() >> 60) damaged("a size below 2^60");
    return variable;
  }

  /// A record holds a slice of every variable that has records, each padded unless it is alone.
  void count_records(std::uint64_t stated) {
    std::vector<Variable*> sliced;
    for (auto& [name, variable] : variables)
      if (variable.has_records) sliced.push_back(&variable);
    std::int64_t begin = contents_.size();
    for (const Variable* variable : sliced) {
      record_bytes += sliced.size() == 1 ? variable->bytes() : padded(variable->bytes());
      if (record_bytes >> 60) damaged("a size below 2^60");
      begin = std::min(begin, variable->begin);
    }
    const bool is_streamed = stated == ~std::uint64_t{0} >> (64 - 8 * count_bytes_);
    if (!is_streamed && stated >> 60) damaged("a size below 2^60");
    for (Variable* variable : sliced)  // A record that is cut short counts, and is then missed.
      variable->shape[0] =
          is_streamed ? (contents_.size() - begin + record_bytes - 1) / record_bytes : stated;
  }

  /// The header, the variables without records, and the slices of the first record, in that order.
  void expect_apart() const {
    std::multimap<std::pair<bool, std::int64_t>, std::string> in_order;
    for (const auto& [name, variable] : variables)
      if (volume(variable.shape) > 0)
        in_order.insert({{variable.has_records, variable.begin}, name});
    std::int64_t end = at_, end_of_record = INT64_MAX;
    for (const auto& [place, name] : in_order) {
      const Variable& variable = variables.at(name);
      if (variable.has_records)
        end_of_record = std::min(end_of_record, variable.begin + record_bytes);
      if (variable.begin < end || variable.begin + variable.bytes() > end_of_record)
        damaged(fmt::format("the values of {} to overlap nothing else", name));
      end = variable.begin + variable.bytes();
    }
  }

  ByteSource& contents_;
  std::int64_t at_ = 0;
  int count_bytes_ = 4, offset_bytes_ = 4;
  std::vector<std::pair<std::string, std::int64_t>> dimensions_;
};

const Variable& choose_variable(const Header& header, const Location& location) {
  std::vector<std::string> names;
  for (const auto& [name, variable] : header.variables) {
    const bool is_coordinate = variable.dimensions == std::vector{name};
    if (!is_coordinate || name == location.name || !location.named_dataset().empty() ||
        header.variables.size() == 1)
      names.push_back(name);
  }
  return header.variables.at(choose_dataset(location, names));
}

class UnpackedSource : public BufferedSource {
 public:
  UnpackedSource(std::unique_ptr<StridedSource> stored, NetcdfPacking packing)
      : stored_(std::move(stored)), packing_(std::move(packing)) {
    shape = stored_->shape;
    element = packing_.unpacked_element();
    Number& number = stored_->element.fields[0].number;
    number_ = number;
    if (number.bytes == 8 && number.kind == Kind::natural) number.kind = Kind::integer;
  }

  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override try {
    BufferedSource::read_box(view, box, converter, out, out_strides);
  } catch (const Inexact& inexact) {
    refuse_unpacked(inexact);
  }

 private:
  /// Each number is first widened to a float64 or to the bits of a 64-bit integer.
  std::span<const std::byte> elements_of(const Box& box) override {
    values_.resize(volume(box.count));
    stored_->read_box(
        {shape, std::vector(shape.size(), 1)}, box,
        Converter(stored_->element, packing_.fits_double ? Type::real() : Type::integer()),
        reinterpret_cast<std::byte*>(values_.data()), packed_strides(box.count, sizeof(double)));
    if (packing_.fits_double) {
      packing_.unpack_all(values_);
      return std::as_bytes(std::span(values_));
    }
    wide_values_.clear();
    for (const double bits : values_)
      wide_values_.push_back(packing_.unpack(number_.kind == Kind::natural
                                                 ? std::bit_cast<std::uint64_t>(bits)
                                                 : Stored(std::bit_cast<std::int64_t>(bits))));
    return std::as_bytes(std::span(wide_values_));
  }

  std::unique_ptr<StridedSource> stored_;
  NetcdfPacking packing_;
  Number number_;
  std::vector<double> values_;
  std::vector<Stored> wide_values_;
};

}  // namespace

std::unique_ptr<DenseSource> open_netcdf_3(std::unique_ptr<ByteSource> contents,
                                           const Location& location) {
  const Header header(*contents);
  const Variable& variable = choose_variable(header, location);
  if (variable.type == kText) throw Malformed("expected numbers, but found text");
  Number number = variable.number();

  const std::int64_t records = variable.has_records ? variable.shape[0] : 1;
  const std::int64_t room = contents->size() - variable.begin - variable.bytes();
  if (records > 0 && (room < 0 || volume(Shape{records - 1, header.record_bytes}) > room))
    throw Malformed(fmt::format("it is truncated: expected the shape {}, but found only {} bytes",
                                to_string(variable.shape), contents->size()));
  auto stored = std::make_unique<StridedSource>();
  stored->shape = variable.shape.empty() ? Shape{1} : variable.shape;
  stored->strides = packed_strides(stored->shape, number.bytes);
  if (variable.has_records) stored->strides[0] = header.record_bytes;
  stored->offset = variable.begin;
  stored->contents = std::move(contents);

  const NetcdfAttributes attributes = [&](const char* name) {
    const auto found = variable.attributes.find(name);
    return found == variable.attributes.end() ? std::nullopt : std::optional(found->second);
  };
  if (location.wants_stored()) {
    if (number.kind == Kind::integer && is_unsigned(attributes)) number.kind = Kind::natural;
    stored->element = Element::of(number);
    return stored;
  }
  stored->element = Element::of(number);
  return std::make_unique<UnpackedSource>(
      std::move(stored),
      packing_from(without_order(number), /*has_default_fill=*/true, attributes));
}

}  // namespace tessel::files
