// What matlab.h has for version 4.
//
// Each variable has five 32-bit words, its name, and its numbers column by column. The words are
// its type, rows, columns, whether it is complex, and the length of the name. The type's decimal
// digits are the byte order, a zero, the kind of number, and 2 if it is sparse. Then it has a row
// for each entry, in any order: row, column, value and perhaps imaginary part. The last row holds
// the matrix's shape.
#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/files/formats/matlab.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

[[noreturn]] void refuse() {
  throw Malformed("expected a whole MATLAB 4 file, but found it truncated or damaged");
}

struct Variable {
  Number number;
  bool is_sparse = false;
  std::int64_t rows = 0, columns = 0, begin = 0, end = 0;
};

Variable variable_at(const FileDescriptor& file, std::int64_t offset) {
  constexpr std::array<Number, 6> kNumbers{{{Kind::real, 8},
                                            {Kind::real, 4},
                                            {Kind::integer, 4},
                                            {Kind::integer, 2},
                                            {Kind::natural, 2},
                                            {Kind::natural, 1}}};
  std::array<std::uint32_t, 5> words{};
  if (offset + std::int64_t(sizeof words) > file.size()) refuse();
  file.read_at(offset, std::as_writable_bytes(std::span(words)));
  const bool big_endian = words[0] >= 1000;
  for (std::uint32_t& word : words) word = big_endian ? __builtin_bswap32(word) : word;
  const auto [type, rows, columns, is_complex, name_bytes] = words;
  if (type / 10 % 10 >= kNumbers.size()) refuse();
  Number number = kNumbers[type / 10 % 10];
  number.big_endian = big_endian;
  const std::int64_t begin = offset + std::int64_t(sizeof words) + name_bytes;
  const std::int64_t bytes = volume(Shape{rows, columns, number.bytes, is_complex != 0 ? 2 : 1});
  if (bytes > file.size() - begin) refuse();
  return {number, type % 10 == 2, rows, columns, begin, begin + bytes};
}

template <class T>
Decoded list_of(const std::vector<T>& items, Number number) {
  const std::string bytes(reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T));
  return {{std::ssize(bytes) / number.bytes}, Element::of(number), true, bytes};
}

}  // namespace

void expect_whole_matlab_4(const FileDescriptor& file) {
  constexpr std::int64_t kHeaderBytes = 20;
  for (std::int64_t at = 0; at + kHeaderBytes <= file.size();) at = variable_at(file, at).end;
}

std::vector<Decoded> decode_matlab_4_matrix(const FileDescriptor& file, std::size_t place) {
  Variable list;
  for (std::size_t i = 0; i <= place; ++i) list = variable_at(file, list.end);
  if (!list.is_sparse) return {};
  if (list.rows < 1 || (list.columns != 3 && list.columns != 4)) refuse();
  Bytes stored(list.end - list.begin);
  file.read_at(list.begin, stored);
  const auto number = [&](std::int64_t entry, std::int64_t part) {
    return double(load_real(list.number, &stored[(part * list.rows + entry) * list.number.bytes]));
  };
  const auto index = [&](std::int64_t entry, int part, std::int64_t least, std::int64_t most) {
    const double value = number(entry, part);
    if (value != std::trunc(value) || value < double(least) || value > double(most)) refuse();
    return std::int64_t(value);
  };

  const std::int64_t entries = list.rows - 1, parts = list.columns - 2;
  const std::int64_t height = index(entries, 0, 0, INT32_MAX);
  const std::int64_t width = index(entries, 1, 0, INT32_MAX);
  std::vector<std::uint32_t> starts(width + 1), rows(entries);
  std::vector<double> values(entries * parts);
  for (std::int64_t entry = 0; entry < entries; ++entry) ++starts[index(entry, 1, 1, width) - 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (std::int64_t entry = entries; entry-- > 0;) {
    const std::int64_t to = --starts[index(entry, 1, 1, width) - 1];
    rows[to] = index(entry, 0, 1, height) - 1;
    for (std::int64_t part = 0; part < parts; ++part)
      values[to * parts + part] = number(entry, 2 + part);
  }
  return {list_of(values, parts == 1 ? Number{Kind::real, 8} : Number{Kind::complex, 16}),
          list_of(rows, {Kind::natural, 4}),
          list_of(starts, {Kind::natural, 4}),
          {{height, 0}, Element::of({})}};
}

}  // namespace tessel::files
