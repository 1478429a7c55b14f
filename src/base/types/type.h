// The types of values. Every value is plain bytes, laid out as C would lay out the same struct,
// so the interpreter, the kernels, the runtime and checkpoints all agree on it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace tessel {

using Bytes = std::vector<std::byte>;

struct Type {
  enum class Kind {
    boolean,  // One byte, 0 or 1.
    i32,
    i64,
    f32,
    f64,
    c64,
    c128,
    tuple,   // Also a record, which has names. The empty tuple means "no value".
    small,   // `length` copies of `fields[0]`, held whole by every process.
    region,  // `length` kernel::Ranges, one for each dimension.
    string,  // kStringBytes, padded with zeros. With a `length` of 1, a list (files/lists.h).
    table,   // A view of a distributed array of `fields[0]`. It is only ever an argument.
  };
  static constexpr std::size_t kStringBytes = 512;

  static Type boolean() { return {Kind::boolean}; }
  static Type integer() { return {Kind::i64}; }
  static Type real() { return {Kind::f64}; }
  static Type tuple(std::vector<Type> fields) { return {Kind::tuple, 0, std::move(fields)}; }
  static Type small(Type element, std::int64_t length) { return {Kind::small, length, {element}}; }
  static Type region(int rank) { return {Kind::region, rank}; }
  static Type strings() { return {Kind::string, 1}; }
  static Type table(Type element) { return {Kind::table, 0, {std::move(element)}}; }

  bool is_integer() const { return kind == Kind::i32 || kind == Kind::i64; }
  bool is_float() const { return kind == Kind::f32 || kind == Kind::f64; }
  bool is_complex() const { return kind == Kind::c64 || kind == Kind::c128; }
  bool is_number() const { return is_integer() || is_float() || is_complex(); }
  bool is_scalar() const { return is_number() || kind == Kind::boolean; }
  bool is_composite() const { return kind == Kind::tuple || kind == Kind::small; }
  bool operator==(const Type&) const = default;

  Kind kind = Kind::tuple;
  std::int64_t length = 0;
  std::vector<Type> fields;
  std::string name;                      // Of a record.
  std::vector<std::string> field_names;  // Of a record.
};

std::size_t size_of(const Type& type);
std::size_t align_of(const Type& type);
std::size_t offset_of(const Type& tuple, std::size_t field);

/// Zeroes the bytes of a value that belong to no field.
void clear_padding(const Type& type, std::byte* value);

/// Takes small arrays as dimensions: appends their lengths to `shape`, and gives what they hold.
const Type& unfold(const Type& type, std::vector<std::int64_t>& shape);

/// As a user would write it.
std::string to_string(const Type& type);

/// What reading outside an array gives.
enum class Border { none, constant, clamp, wrap, reflect };

/// A user's annotation that overrules how an array is stored.
enum class Storage { automatic, dense, sparse };

}  // namespace tessel
