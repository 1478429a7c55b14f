// Small records that are stored with a checksum, so that damage is never taken for a value.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/encoding.h"
#include "base/hash.h"

namespace tessel {

/// The bytes, and then the eight of their checksum.
inline std::string seal(std::string_view bytes) {
  return std::string(bytes) + encoding::encode(hash_text(bytes));
}

/// Nothing if it is damaged or cut short.
inline std::optional<std::string> unseal(std::string_view sealed) {
  if (sealed.size() < sizeof(std::uint64_t)) return std::nullopt;
  const std::string_view bytes = sealed.substr(0, sealed.size() - sizeof(std::uint64_t));
  return seal(bytes) == sealed ? std::optional(std::string(bytes)) : std::nullopt;
}

template <class Value>
std::string encode_sealed(const Value& value) {
  return seal(encoding::encode(value));
}

template <class Value>
std::optional<Value> decode_sealed(std::string_view sealed) {
  const std::optional<std::string> bytes = unseal(sealed);
  return bytes ? encoding::decode<Value>(*bytes) : std::nullopt;
}

}  // namespace tessel
