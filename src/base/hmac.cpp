#include "base/hmac.h"

// OpenSSL's newer interface first loads its providers, which would add milliseconds and a megabyte
// to every worker at every recovery.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <fmt/core.h>
#include <openssl/sha.h>

namespace tessel {
namespace {

using Digest = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;

Digest sha256(std::span<const std::byte> first, std::span<const std::byte> second = {}) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, first.data(), first.size());
  SHA256_Update(&context, second.data(), second.size());
  Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

}  // namespace

Digest hmac(const std::string& secret, std::span<const std::byte> message) {
  const Digest key = sha256(std::as_bytes(std::span(secret)));
  const auto padded_key = [&](std::uint8_t pad) {
    std::array<std::byte, SHA256_CBLOCK> block;
    for (std::size_t i = 0; i < block.size(); ++i)
      block[i] = std::byte(pad ^ (i < key.size() ? key[i] : 0));
    return block;
  };
  const Digest inner = sha256(padded_key(0x36), message);
  return sha256(padded_key(0x5c), std::as_bytes(std::span(inner)));
}

std::string hmac_text(const std::string& secret, std::string_view message) {
  const Digest digest = hmac(secret, std::as_bytes(std::span(message)));
  std::string text;
  for (const std::uint8_t byte : std::span(digest).first(digest.size() / 2))
    text += fmt::format("{:02x}", byte);
  return text;
}

}  // namespace tessel
