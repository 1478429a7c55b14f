// How two workers prove to each other that they belong to the same epoch of the same job, before
// either reads a message from the other. It is mutual challenge and response with HMAC-SHA256:
//
//   caller   -> listener   Greeting{call,    caller's nonce,   proof}
//   listener -> caller     Greeting{answer,  listener's nonce, proof}
//   caller   -> listener   Greeting{confirm, caller's nonce,   proof}, and then messages both ways
//
// A proof covers its step, both ranks and the nonces so far, so it serves no other step, pair or
// connection. The first could be replayed, and admits nothing. It is there so that a listener can
// tell a colleague from a stranger at once, and keep its connection however long it then computes.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace tessel::transport {

using Nonce = std::array<std::uint8_t, 16>;
using Proof = std::array<std::uint8_t, 32>;

struct Greeting {
  std::int64_t sender;
  Nonce nonce;
  Proof proof;
  std::uint64_t life = 0;  // The sender's, as in KeptLinks.
};

/// One side's view of one connection's handshake.
class Handshake {
 public:
  enum class Step : std::int64_t { call, answer, confirm };

  Handshake() = default;
  Handshake(int caller, int listener) : terms_{.caller = caller, .listener = listener} {}

  /// What this side says at a step that is its own.
  Greeting say(Step step, const std::string& secret);
  /// Whether the other side's greeting is the right one for this step.
  [[nodiscard]] bool hear(Step step, const Greeting& greeting, const std::string& secret);

 private:
  /// All that a proof covers.
  struct Terms {
    Step step;
    std::int64_t caller, listener;
    Nonce callers_nonce, listeners_nonce;
  };

  Nonce& nonce_at(Step step);
  Proof prove(Step step, const std::string& secret);

  Terms terms_{};
};

/// 64 bits that follow from the secret and do not give it away.
std::uint64_t fingerprint_of(const std::string& secret);

}  // namespace tessel::transport
