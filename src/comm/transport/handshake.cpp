#include "comm/transport/handshake.h"

// OpenSSL's newer interface first loads its providers, which would add milliseconds and a megabyte
// to every worker at every recovery.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <cstring>
#include <span>

#include "base/errors.h"

namespace tessel::transport {
namespace {

using Bytes = std::span<const std::byte>;

Proof sha256(Bytes first, Bytes second = {}) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, first.data(), first.size());
  SHA256_Update(&context, second.data(), second.size());
  Proof digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

/// RFC 2104, keyed by the hash of the secret.
Proof hmac(const std::string& secret, Bytes message) {
  const Proof key = sha256(std::as_bytes(std::span(secret)));
  const auto padded_key = [&](std::uint8_t pad) {
    std::array<std::byte, SHA256_CBLOCK> block;
    for (std::size_t i = 0; i < block.size(); ++i)
      block[i] = std::byte(pad ^ (i < key.size() ? key[i] : 0));
    return block;
  };
  const Proof inner = sha256(padded_key(0x36), message);
  return sha256(padded_key(0x5c), std::as_bytes(std::span(inner)));
}

}  // namespace

Nonce& Handshake::nonce_at(Step step) {
  return step == Step::answer ? terms_.listeners_nonce : terms_.callers_nonce;
}

Proof Handshake::prove(Step step, const std::string& secret) {
  static_assert(std::has_unique_object_representations_v<Terms>);
  terms_.step = step;
  return hmac(secret, std::as_bytes(std::span(&terms_, 1)));
}

Greeting Handshake::say(Step step, const std::string& secret) {
  Nonce& nonce = nonce_at(step);
  if (step != Step::confirm && getentropy(nonce.data(), nonce.size()) != 0)
    throw_errno("cannot get random numbers");
  return {step == Step::answer ? terms_.listener : terms_.caller, nonce, prove(step, secret)};
}

bool Handshake::hear(Step step, const Greeting& greeting, const std::string& secret) {
  if (step != Step::confirm) nonce_at(step) = greeting.nonce;
  const Proof expected = prove(step, secret);
  return CRYPTO_memcmp(expected.data(), greeting.proof.data(), expected.size()) == 0;
}

std::uint64_t fingerprint_of(const std::string& secret) {
  std::uint64_t fingerprint;
  std::memcpy(&fingerprint, hmac(secret, {}).data(), sizeof fingerprint);
  return fingerprint;
}

}  // namespace tessel::transport
