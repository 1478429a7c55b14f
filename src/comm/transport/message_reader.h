// Whoever looks for the parts of a message from another worker goes through these, so that no
// length or count in it can lead outside the bytes that were received.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

namespace tessel::transport {

/// Throws a WorldError, which ends the epoch. `what` names the message, as in "a routed parcel".
[[noreturn]] void refuse_garbled(const char* what);

inline void expect_framed(bool condition, const char* what) {
  if (!condition) [[unlikely]]
    refuse_garbled(what);
}

/// Takes a message's parts in turn, without copying them, and refuses it if one is not there.
class MessageReader {
 public:
  MessageReader(std::span<const std::byte> message, const char* what)
      : rest_(message), what_(what) {}

  std::size_t bytes_left() const { return rest_.size(); }
  bool is_done() const { return rest_.empty(); }
  void expect(bool condition) const { expect_framed(condition, what_); }

  std::span<const std::byte> take_bytes(std::size_t count, std::size_t bytes_each = 1) {
    std::size_t bytes;
    expect(!__builtin_mul_overflow(count, bytes_each, &bytes) && bytes <= rest_.size());
    const std::span<const std::byte> taken = rest_.first(bytes);
    rest_ = rest_.subspan(bytes);
    return taken;
  }
  /// The same, and skips the padding that makes them whole words of 8 bytes.
  std::span<const std::byte> take_padded(std::size_t count, std::size_t bytes_each) {
    const std::span<const std::byte> taken = take_bytes(count, bytes_each);
    take_bytes((8 - taken.size() % 8) % 8);
    return taken;
  }

  template <class Value>
  Value take() {
    Value value;
    std::memcpy(&value, take_bytes(sizeof value).data(), sizeof value);
    return value;
  }
  /// They must be aligned.
  template <class Value>
  std::span<const Value> take(std::size_t count) {
    expect(reinterpret_cast<std::uintptr_t>(rest_.data()) % alignof(Value) == 0);
    return {reinterpret_cast<const Value*>(take_bytes(count, sizeof(Value)).data()), count};
  }
  /// Extends a vector by the next bytes, which need not be aligned.
  void append_to(auto& vector, std::size_t count, std::size_t bytes_each) {
    const std::span<const std::byte> bytes = take_bytes(count, bytes_each);
    const std::size_t before = vector.size();
    vector.resize(before + bytes.size() / sizeof vector[0]);
    if (!bytes.empty()) std::memcpy(&vector[before], bytes.data(), bytes.size());
  }

 private:
  std::span<const std::byte> rest_;
  const char* what_;
};

}  // namespace tessel::transport
