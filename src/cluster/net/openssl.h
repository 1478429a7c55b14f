// Owning OpenSSL's objects and telling its errors, for this component's own use.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

#include "base/errors.h"

namespace tessel::net {

template <auto release>
struct Releaser {
  void operator()(auto* object) const { release(object); }
};
template <class Object, auto release>
using Owned = std::unique_ptr<Object, Releaser<release>>;

/// Why the last call on this thread failed, or `otherwise` if OpenSSL does not say.
inline std::string openssl_reason(const char* otherwise) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason ? reason : otherwise;
}

inline void require(bool succeeded, const std::string& what) {
  if (!succeeded) throw WorldError("cannot " + what + ": " + openssl_reason("OpenSSL failed"));
}

}  // namespace tessel::net
