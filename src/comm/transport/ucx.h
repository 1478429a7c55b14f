// Starting UCX, and keeping its habits out of the rest of the program.
#pragma once

#include <ucp/api/ucp.h>

#include <string>
#include <string_view>

namespace tessel::transport {

/// A UCX context with one worker.
class Ucx {
 public:
  /// `transports` are UCX's names, with commas between. Any that might open a TCP port is refused.
  explicit Ucx(const std::string& transports);
  Ucx(const Ucx&) = delete;
  ~Ucx();

  ucp_worker_h worker() const { return worker_; }

 private:
  ucp_context_h context_ = nullptr;
  ucp_worker_h worker_ = nullptr;
};

/// Throws a WorldError unless `status` is UCS_OK.
void expect_ok(ucs_status_t status, std::string_view what);
/// The message of that error.
std::string describe(ucs_status_t status, std::string_view what);

}  // namespace tessel::transport
