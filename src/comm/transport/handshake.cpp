#include "comm/transport/handshake.h"

#include <openssl/crypto.h>
#include <sys/random.h>

#include <cstring>
#include <span>

#include "base/errors.h"
#include "base/hmac.h"

namespace tessel::transport {
namespace {}  // namespace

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
