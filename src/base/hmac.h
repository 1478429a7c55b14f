#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tessel {

/// HMAC-SHA256 (RFC 2104), keyed by the hash of the secret. Unlike those of hash.h, it cannot be
/// foreseen by somebody who has seen others.
std::array<std::uint8_t, 32> hmac(const std::string& secret, std::span<const std::byte> message);

/// The first half of that, in hexadecimal.
std::string hmac_text(const std::string& secret, std::string_view message);

}  // namespace tessel
