// Starting UCX, and keeping its habits out of the rest of the program. It is not linked, but loaded
// when RDMA is asked for: merely loading it obeys a file `ucx.conf` in the working directory,
// whoever wrote that, and its settings can run programs.
#pragma once

#include <ucp/api/ucp.h>
#include <ucs/debug/debug.h>
#include <ucs/debug/log_def.h>

#include <string>
#include <string_view>

namespace tessel::transport {

// clang-format off
#define TESSEL_UCX_FUNCTIONS(X)                                                                    \
  X(ucp_init_version) X(ucp_cleanup) X(ucp_worker_create) X(ucp_worker_destroy)                    \
  X(ucp_worker_get_address) X(ucp_worker_release_address) X(ucp_worker_progress) X(ucp_worker_arm) \
  X(ucp_worker_get_efd) X(ucp_ep_create) X(ucp_tag_send_nbx) X(ucp_tag_probe_nb)                   \
  X(ucp_tag_msg_recv_nbx) X(ucp_request_check_status) X(ucp_request_free) X(ucs_status_string)     \
  X(ucs_debug_disable_signal) X(ucs_log_push_handler)
// clang-format on

struct UcxLibrary {
#define TESSEL_DECLARE(name) decltype(&::name) name;
  TESSEL_UCX_FUNCTIONS(TESSEL_DECLARE)
#undef TESSEL_DECLARE
};

/// Only once a Ucx has been made.
const UcxLibrary& ucx();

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

/// Throws a UserError unless this machine has a device for `transports`. A child process tries it,
/// so that UCX stays out of this one, which must not have threads yet.
void expect_fabric(const std::string& transports);

/// Throws a WorldError unless `status` is UCS_OK.
void expect_ok(ucs_status_t status, std::string_view what);
/// The message of that error.
std::string describe(ucs_status_t status, std::string_view what);

}  // namespace tessel::transport
