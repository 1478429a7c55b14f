#include "base/files/formats/matrix_market.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/files/entry_batch.h"
#include "base/files/formats/lines.h"

namespace tessel::files {
namespace {

/// The next line that starts before `end`, and is neither blank nor a comment.
std::optional<std::string_view> next_data(LineReader& lines, std::int64_t end) {
  while (lines.offset() < end) {
    const std::string_view line = lines.next();
    const std::size_t start = line.find_first_not_of(" \t\r\n");
    if (start != line.npos && line[start] != '%') return line;
  }
  return std::nullopt;
}

class Words {
 public:
  explicit Words(std::string_view line) : line_(line), rest_(line) {}

  std::string_view next() {
    const auto is_space = [](char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; };
    const auto begin = std::ranges::find_if_not(rest_, is_space);
    const auto end = std::find_if(begin, rest_.end(), is_space);
    rest_ = {end, rest_.end()};
    return {begin, end};
  }

  template <class T>
  T number(std::string_view expected) {
    word_ = next();
    if (word_.find(',') != word_.npos) fail(expected);
    word_ = respelled(word_, buffer_);
    T value{};
    const auto [end, error] = std::from_chars(word_.begin(), word_.end(), value);
    if (error != std::errc() || end != word_.end()) fail(expected);
    return value;
  }

  double real(std::string_view expected, const Type& wanted) {
    const double value = number<double>(expected);
    if (is_rounded_integer(word_, value)) fail("no integer that float64 would round");
    const bool is_single = wanted.kind == Type::Kind::f32 || wanted.kind == Type::Kind::c64;
    return is_single ? as_single(word_, value) : value;
  }

  std::int64_t integer(std::string_view what, std::int64_t low, std::int64_t high) {
    const auto value = number<std::int64_t>(what);
    if (value < low || value > high) fail(fmt::format("{} in the range {} to {}", what, low, high));
    return value;
  }

  /// The position of the next word among `choices`, whatever its case.
  int choice(std::initializer_list<std::string_view> choices) {
    std::string word(next());
    for (char& letter : word) letter = char(std::tolower(static_cast<unsigned char>(letter)));
    const auto found = std::ranges::find(choices, word);
    if (found == choices.end()) fail(fmt::format("{}", fmt::join(choices, " or ")));
    return int(found - choices.begin());
  }

  [[noreturn]] void fail(std::string_view expected) const {
    std::string shown(line_.substr(0, std::min<std::size_t>(80, line_.find_first_of("\r\n"))));
    std::ranges::replace_if(
        shown, [](char c) { return c < ' ' || c > '~'; }, '?');
    throw Malformed(fmt::format("expected {}, but found the line \"{}\"", expected, shown));
  }

 private:
  std::string_view line_, rest_, word_;
  std::string buffer_;
};

class MatrixMarket : public SparseSource {
 public:
  explicit MatrixMarket(std::unique_ptr<ByteSource> contents) : contents_(std::move(contents)) {
    LineReader lines(*contents_, 0);
    read_banner(Words(lines.next()));
    read_sizes(Words(next_data(lines, contents_->size()).value_or("")));
    start_ = lines.offset();
    if (lines_ > contents_->size()) wrong_count(count_lines(contents_->size()));
    entries = symmetry_ == Symmetry::general ? lines_ : 2 * lines_;
  }

  void read_entries(Share share, const Type& type, const EntryVisitor& visit) override {
    const std::int64_t text = contents_->size() - start_;
    const std::int64_t begin = start_ + share.begin(text), end = start_ + share.end(text);
    // Counting lines is many times faster than parsing them, so one share can count them all.
    if (share.index == 0)
      if (const auto found = count_lines(contents_->size()); found != lines_) wrong_count(found);

    LineReader lines(*contents_, begin - 1);
    lines.next();  // The rest of a line that belongs to the share before.
    Coordinates place = is_array_ ? array_place(count_lines(begin)) : Coordinates{};
    const Converter converter(element, type);
    EntryBatch batch(type);
    const auto add = [&](std::int64_t row, std::int64_t column, const Value& value) {
      std::byte converted[16];
      converter.convert(reinterpret_cast<const std::byte*>(&value), converted, 1);
      batch.add(row, column, converted);
      if (batch.full()) batch.flush(visit);
    };
    while (const auto line = next_data(lines, end)) {
      Words words(*line);
      const auto [row, column] = next_place(words, place);
      const Value value = read_value(words, type);
      add(row, column, value);
      if (symmetry_ != Symmetry::general && row != column) add(column, row, mirrored(value));
    }
    batch.flush(visit);
  }

 private:
  enum class Field { real, integer, complex, pattern };
  enum class Symmetry { general, symmetric, skew, hermitian };
  struct Coordinates {
    std::int64_t row = 0, column = 0;
  };
  union Value {
    double parts[2];
    std::int64_t integer;
  };

  void read_banner(Words words) {
    if (!words.next().ends_with("%MatrixMarket")) words.fail("a %%MatrixMarket banner");
    words.choice({"matrix"});
    is_array_ = words.choice({"coordinate", "array"});
    field_ = Field(words.choice({"real", "integer", "complex", "pattern", "unsigned-integer"}));
    if (field_ > Field::pattern) field_ = Field::integer;
    symmetry_ = Symmetry(words.choice({"general", "symmetric", "skew-symmetric", "hermitian"}));
    element = Element::of(field_ == Field::integer   ? Number{Number::Kind::integer, 8}
                          : field_ == Field::complex ? Number{Number::Kind::complex, 16}
                                                     : Number{Number::Kind::real, 8});
  }

  void read_sizes(Words words) {
    const std::int64_t most = is_array_ ? INT32_MAX : INT64_MAX;
    shape = {words.integer("a count of rows", 0, most),
             words.integer("a count of columns", 0, most)};
    if (symmetry_ != Symmetry::general && shape[0] != shape[1]) words.fail("a square matrix");
    lines_ = !is_array_                       ? words.integer("a count of entries", 0, most)
             : symmetry_ == Symmetry::general ? shape[0] * shape[1]
                                              : shape[0] * (shape[0] + 1 - 2 * first_row(0)) / 2;
    if (lines_ > 0 && std::min(shape[0], shape[1]) == 0)
      words.fail("a shape with room for entries");
  }

  [[noreturn]] void wrong_count(std::int64_t found) const {
    throw Malformed(fmt::format("{}expected {} entries, as its header says, but found {}",
                                found < lines_ ? "it is truncated: " : "", lines_, found));
  }

  std::int64_t count_lines(std::int64_t end) const {
    std::int64_t count = 0;
    for (LineReader lines(*contents_, start_); next_data(lines, end);) ++count;
    return count;
  }

  /// An array goes down each column in turn, leaving out what symmetry gives.
  std::int64_t first_row(std::int64_t column) const {
    return symmetry_ == Symmetry::general ? 0 : column + (symmetry_ == Symmetry::skew);
  }

  Coordinates array_place(std::int64_t line) const {
    if (line >= lines_) return {shape[0], shape[1]};
    std::int64_t column = 0;
    for (; line >= shape[0] - first_row(column); ++column) line -= shape[0] - first_row(column);
    return {first_row(column) + line, column};
  }

  Coordinates next_place(Words& words, Coordinates& next) const {
    if (!is_array_)
      return {words.integer("a row index", 1, shape[0]) - 1,
              words.integer("a column index", 1, shape[1]) - 1};
    const Coordinates place = next;
    if (place.row >= shape[0] || place.column >= shape[1]) words.fail("no more entries");
    if (++next.row == shape[0]) next = {first_row(place.column + 1), place.column + 1};
    return place;
  }

  Value read_value(Words& words, const Type& wanted) const {
    Value value{.parts = {1, 0}};
    if (field_ == Field::integer) value.integer = words.number<std::int64_t>("an integer value");
    if (field_ == Field::real || field_ == Field::complex)
      value.parts[0] = words.real("a value", wanted);
    if (field_ == Field::complex) value.parts[1] = words.real("an imaginary part", wanted);
    if (!words.next().empty()) words.fail("nothing after an entry");
    return value;
  }

  Value mirrored(Value value) const {
    if (symmetry_ == Symmetry::symmetric) return value;
    const bool negates = symmetry_ == Symmetry::skew;
    if (field_ == Field::integer)
      return {.integer = negates ? std::int64_t(-std::uint64_t(value.integer)) : value.integer};
    return {.parts = {negates ? -value.parts[0] : value.parts[0], -value.parts[1]}};
  }

  std::unique_ptr<ByteSource> contents_;
  bool is_array_ = false;
  Field field_ = Field::real;
  Symmetry symmetry_ = Symmetry::general;
  std::int64_t lines_ = 0, start_ = 0;
};

}  // namespace

std::unique_ptr<SparseSource> open_matrix_market(std::unique_ptr<ByteSource> contents) {
  return std::make_unique<MatrixMarket>(std::move(contents));
}

std::string matrix_market_header(const Declared& array, std::int64_t entries) {
  const Type& type = array.element;
  return fmt::format("%%MatrixMarket matrix coordinate {} general\n{} {} {}\n",
                     type.is_complex() ? "complex"
                     : type.is_float() ? "real"
                                       : "integer",
                     array.rows(), array.columns(), entries);
}

std::string matrix_market_lines(const Type& element, const Entries& entries) {
  const bool is_whole = !element.is_float() && !element.is_complex();
  const Converter widen(element_of(element), {is_whole ? Type::Kind::i64 : Type::Kind::c128});
  std::string text;
  const auto out = std::back_inserter(text);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    fmt::format_to(out, "{} {} ", entries.rows[i] + 1, entries.columns[i] + 1);
    std::int64_t integer;
    double parts[2];
    widen.convert(entries.values + i * widen.from_bytes(),
                  static_cast<std::byte*>(is_whole ? static_cast<void*>(&integer) : parts), 1);
    if (is_whole)
      fmt::format_to(out, "{}\n", integer);
    else if (element.is_float())
      fmt::format_to(out, "{}\n", parts[0]);
    else
      fmt::format_to(out, "{} {}\n", parts[0], parts[1]);
  }
  return text;
}

}  // namespace tessel::files
