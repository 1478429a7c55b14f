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

inline void require(bool succeeded, const std::string& what) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw WorldError("cannot " + what + ": " + (reason ? reason : "OpenSSL failed"));
}

}  // namespace tessel::net
