// Elements as files store them, and their conversion to and from a program's types.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/types/type.h"

namespace tessel::files {

/// Something wrong with a file, said without its name. Reader makes a UserError of it.
struct Malformed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// How one number is stored.
struct Number {
  enum class Kind { boolean, integer, natural, real, complex, ibm_real };
  Kind kind = Kind::real;
  int bytes = 8;
  bool big_endian = false;
  bool operator==(const Number&) const = default;
  TESSEL_FIELDS(kind, bytes, big_endian)
};

/// A value that the declared type does not hold exactly.
struct Inexact : Malformed {
  Inexact(const std::string& message, Number type, double found)
      : Malformed(message), wanted(type), value(found) {}
  Number wanted;
  double value;
};

/// NumPy's name for it, such as `float32`.
std::string to_string(Number number);

/// An element, flattened to its numbers.
struct Element {
  struct Field {
    Number number;
    std::size_t offset = 0;
    std::string name;  // Such as `place.x` or `weights[2]`. Empty if the element is one number.
    TESSEL_FIELDS(number, offset, name)
  };
  std::vector<Field> fields;
  std::size_t bytes = 0;
  /// The names of a file's fields that hold no numbers, such as text. Like `Location::loan`, this
  /// is not encoded, since an input's hash covers that encoding.
  std::vector<std::string> others;
  TESSEL_FIELDS(fields, bytes)

  static Element of(Number number) { return {{{number}}, std::size_t(number.bytes)}; }
  bool is_record() const { return fields.size() != 1 || !fields[0].name.empty(); }

  /// A small array of these.
  Element repeated(std::int64_t count) const;
  /// Adds the fields of `member`, which lies at `offset`. `name` may be a subscript such as `[2]`.
  void add(const std::string& name, const Element& member, std::size_t offset);
};

/// A real number's value. A long double holds every one exactly.
long double load_real(Number number, const std::byte* stored);

/// How a type lies in memory.
Element element_of(const Type& type);

/// The name of a record's field, or NumPy's `f0`, `f1`... for a tuple's.
std::string field_name(const Type& tuple, std::size_t field);

enum class NegativeZeros { dropped, kept };

/// Says whether every number of an element equals zero. -0.0 does, unless it is to be kept.
class ZeroTest {
 public:
  explicit ZeroTest(const Type& type, NegativeZeros negative = NegativeZeros::dropped);
  bool operator()(const std::byte* element) const {
    if (mask_.size() != sizeof(std::uint64_t)) return test_bytes(element);
    std::uint64_t bits, mask;
    std::memcpy(&bits, element, sizeof bits);
    std::memcpy(&mask, mask_.data(), sizeof mask);
    return (bits & mask) == 0;
  }

 private:
  bool test_bytes(const std::byte* element) const;
  Bytes mask_;  // Every bit but the padding and any signs that do not count.
};

/// Converts stored elements to a type. Records are matched by their fields' names, so the file may
/// have more; tuples are matched in order.
class Converter {
 public:
  /// Throws Malformed if no value of `from` could be a `to`.
  Converter(const Element& from, const Type& to);

  std::size_t from_bytes() const { return from_bytes_; }
  std::size_t to_bytes() const { return to_bytes_; }

  /// Whether the stored bytes can be used as they are.
  bool copies() const { return copies_; }

  /// Steps are in bytes. Throws Inexact at a value that the type cannot hold exactly.
  void convert(const std::byte* from, std::int64_t from_step, std::byte* to, std::int64_t to_step,
               std::int64_t count) const;
  void convert(const std::byte* from, std::byte* to, std::int64_t count) const {
    convert(from, from_bytes_, to, to_bytes_, count);
  }

 private:
  std::vector<std::pair<Element::Field, Element::Field>> pairs_;
  std::size_t from_bytes_, to_bytes_;
  bool copies_ = false;
};

/// Bytes of an element without its padding, as outputs store it.
std::size_t packed_bytes(const Element& element);

/// Returns the elements without padding and with one bit pattern for every NaN: in `buffer`, unless
/// they are so already.
const std::byte* pack(const Element& element, const std::byte* elements, std::int64_t count,
                      Bytes& buffer);

}  // namespace tessel::files
