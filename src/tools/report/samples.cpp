#include "tools/report/samples.h"

#include <openssl/evp.h>

#include <cmath>
#include <complex>
#include <filesystem>

#include "base/files/reader.h"

namespace tessel::report {
namespace {

using files::Number;
using files::Shape;
using Complex = std::complex<double>;

constexpr std::int64_t kMostValues = 300'000, kMostInALine = 2000, kMostFields = 8;

template <class Value>
std::string base64(const std::vector<Value>& values) {
  const int bytes = int(values.size() * sizeof(Value));
  std::string text((bytes + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(values.data()), bytes));
  return text;
}

/// Dimensions before the last three are shown only at their middles.
Shape sample_counts(const Shape& shape) {
  Shape counts = shape;
  for (std::size_t d = 0; d < shape.size(); ++d)
    counts[d] = std::min(shape[d], d + 3 < shape.size() ? 1 : kMostInALine);
  while (files::volume(counts) > kMostValues) --*std::ranges::max_element(counts);
  return counts;
}

std::int64_t position_of(std::int64_t sample, std::int64_t count, std::int64_t extent) {
  return count == 1 ? extent / 2 : std::int64_t(__int128(sample) * (extent - 1) / (count - 1));
}

/// Reads one number of each element as a double.
class NumberReader {
 public:
  NumberReader(const files::Location& location, const Shape& shape,
               const files::Element::Field& field)
      : number_(field.number), reader_(location, {"", type_for(field), shape}) {}

  files::Reader* operator->() { return &reader_; }
  std::size_t bytes() const { return size_of(reader_.array().element); }

  double value(const std::byte* element) const {
    if (number_.kind == Number::Kind::integer)
      return *reinterpret_cast<const std::int64_t*>(element);
    if (number_.kind == Number::Kind::complex)
      return abs(*reinterpret_cast<const Complex*>(element));
    return *reinterpret_cast<const double*>(element);
  }

 private:
  static Type type_for(const files::Element::Field& field) {
    const Type number{field.number.kind == Number::Kind::integer   ? Type::Kind::i64
                      : field.number.kind == Number::Kind::complex ? Type::Kind::c128
                                                                   : Type::Kind::f64};
    return field.name.empty() ? number : Type{.fields = {number}, .field_names = {field.name}};
  }

  Number number_;
  files::Reader reader_;
};

std::vector<double> sample_dense(NumberReader& reader, const Shape& shape, const Shape& counts) {
  const std::size_t last = shape.size() - 1;
  const bool whole_rows = shape[last] <= 100 * counts[last];
  Bytes row(reader.bytes() * (whole_rows ? shape[last] : 1));
  std::vector<double> values(files::volume(counts));
  for (std::size_t i = 0; i < values.size(); ++i) {
    std::int64_t position = 0, stride = 1, rest = i;
    for (std::size_t d = shape.size(); d-- > 0; stride *= shape[d], rest /= counts[d])
      position += stride * position_of(rest % counts[d], counts[d], shape[d]);
    const std::int64_t column = whole_rows ? position % shape[last] : 0;
    if (!whole_rows || i % counts[last] == 0)
      reader->read_run(position - column, row.size() / reader.bytes(), row.data());
    values[i] = reader.value(&row[column * reader.bytes()]);
  }
  return values;
}

std::vector<double> sample_sparse(NumberReader& reader, const Shape& shape, const Shape& counts) {
  std::vector<double> values(files::volume(counts));
  reader->read_entries({}, [&](const files::Entries& entries) {
    for (std::size_t i = 0; i < entries.size(); ++i) {
      double& cell = values[__int128(entries.rows[i]) * counts[0] / shape[0] * counts[1] +
                            __int128(entries.columns[i]) * counts[1] / shape[1]];
      const double value = reader.value(entries.values + i * reader.bytes());
      if (std::abs(value) > std::abs(cell)) cell = value;
    }
  });
  return values;
}

/// Whether a picture of them would look the same in single precision.
bool suit_floats(const std::vector<double>& values) {
  double largest = 0;
  for (double value : values)
    if (std::isfinite(value)) largest = std::max(largest, std::abs(value));
  return largest == 0 || (largest > 1e-30 && largest < 1e38);
}

nlohmann::json sample_field(const files::Location& location, const Shape& shape,
                            const files::Element::Field& field) {
  NumberReader reader(location, shape, field);
  const Shape counts = sample_counts(shape);
  std::vector<double> values;
  if (!shape.empty() && files::volume(shape) > 0)
    values = (reader->listed_entries() ? sample_sparse : sample_dense)(reader, shape, counts);
  if (shape.empty()) {
    Bytes element(reader.bytes());
    reader->read_run(0, 1, element.data());
    values = {reader.value(element.data())};
  }
  return {{"type", to_string(field.number)},
          {"shape", shape},
          {"counts", counts},
          {"values", values.size() <= kMostValues / 3 || !suit_floats(values)
                         ? base64(values)
                         : base64(std::vector<float>(values.begin(), values.end()))}};
}

}  // namespace

nlohmann::json sample_output(const files::Location& location) {
  const std::string name =
      location.name.empty() ? std::filesystem::path(location.path).stem().string() : location.name;
  auto samples = nlohmann::json::array();
  try {
    const auto [shape, element, lists_entries] = files::describe(location);
    for (const auto& field : element.fields) {
      if (std::ssize(samples) == kMostFields) break;
      samples.push_back(sample_field(location, shape, field));
      samples.back()["name"] = field.name.empty() ? name : name + "." + field.name;
    }
  } catch (const std::runtime_error& error) {
    samples.push_back({{"name", name}, {"problem", error.what()}});
  }
  return samples;
}

}  // namespace tessel::report
