// A large value as bytes and back, by its TESSEL_FIELDS, without a copy of it.
//
// Unlike base/encoding.h, this takes plain structs as they lie and trusts what it reads. So it is
// only for bytes that the same build wrote, and that have been checksummed.
#pragma once

#include <cstdint>
#include <type_traits>
#include <vector>

#include "base/byte_sink.h"

namespace tessel {

/// The bytes of some values. Those of their long vectors are borrowed, so those must not change.
class Flat {
 public:
  void operator()(const auto&... values) { (add(values), ...); }
  void borrow(std::span<const std::byte> bytes);
  void copy(std::span<const std::byte> bytes);

  std::uint64_t size() const { return runs_.empty() ? 0 : runs_.back().end; }
  void write(std::uint64_t begin, std::uint64_t end, const ByteSink& sink) const;

 private:
  struct Run {
    std::uint64_t end = 0;  // Among all the bytes.
    std::span<const std::byte> borrowed;
    std::vector<std::byte> copied;
  };

  template <class Value>
  void add(const Value& value) {
    if constexpr (std::is_trivially_copyable_v<Value>)
      copy(std::as_bytes(std::span(&value, 1)));
    else
      const_cast<Value&>(value).serialize(*this);
  }
  template <class Value, class Allocator>
  void add(const std::vector<Value, Allocator>& values) {
    add(values.size());
    if constexpr (std::is_trivially_copyable_v<Value>)
      borrow(std::as_bytes(std::span(values)));
    else
      for (const Value& value : values) add(value);
  }

  std::vector<Run> runs_;
};

class FlatReader {
 public:
  explicit FlatReader(ByteSource source) : source_(std::move(source)) {}

  void operator()(auto&... values) { (take(values), ...); }
  void read(std::span<std::byte> bytes) { source_(bytes); }

 private:
  template <class Value>
  void take(Value& value) {
    if constexpr (std::is_trivially_copyable_v<Value>)
      read(std::as_writable_bytes(std::span(&value, 1)));
    else
      value.serialize(*this);
  }
  template <class Value, class Allocator>
  void take(std::vector<Value, Allocator>& values) {
    std::size_t size = 0;
    take(size);
    values.resize(size);
    if constexpr (std::is_trivially_copyable_v<Value>)
      read(std::as_writable_bytes(std::span(values)));
    else
      for (Value& value : values) take(value);
  }

  ByteSource source_;
};

}  // namespace tessel
