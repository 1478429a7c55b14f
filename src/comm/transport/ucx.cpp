#include "comm/transport/ucx.h"

#include <fmt/format.h>
#include <ucs/debug/debug.h>
#include <ucs/debug/log_def.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <sstream>

#include "base/errors.h"

namespace tessel::transport {
namespace {

/// Merely loading UCX installs handlers for these, in every `tessel` command.
[[gnu::constructor]] void restore_signals() {
  for (const int signal : {SIGHUP, SIGILL, SIGSEGV, SIGBUS, SIGFPE})
    ucs_debug_disable_signal(signal);
}

thread_local char last_complaint[256];

/// UCX would write to standard output, once in every worker that sees a peer die.
ucs_log_func_rc_t keep_complaint(const char*, unsigned, const char*, ucs_log_level_t level,
                                 const ucs_log_component_config_t*, const char* format,
                                 va_list arguments) {
  if (level == UCS_LOG_LEVEL_FATAL) return UCS_LOG_FUNC_RC_CONTINUE;
  vsnprintf(last_complaint, sizeof last_complaint, format, arguments);
  return UCS_LOG_FUNC_RC_STOP;
}

/// UCX's TCP transport copies a stranger's bytes to any address that he names, and UCX has several
/// ways to ask for it ("all", "^sm"), so these are listed. The last joins processes of one host,
/// and is how the tests drive this code without a fabric.
constexpr std::string_view kPermitted[] = {"ib",   "rc", "rc_v", "rc_x", "dc",
                                           "dc_x", "ud", "ud_v", "ud_x", "posix"};

void expect_permitted(const std::string& transports) {
  std::istringstream names(transports);
  for (std::string name; std::getline(names, name, ',');) {
    if (std::ranges::find(kPermitted, name) != std::end(kPermitted)) continue;
    throw UserError(fmt::format("TESSEL_RDMA names `{}`, which is not one of {}; unset it for TCP",
                                name, fmt::join(kPermitted, ", ")));
  }
}

}  // namespace

Ucx::Ucx(const std::string& transports) {
  expect_permitted(transports);
  static std::once_flag once;
  if (!std::getenv("UCX_LOG_LEVEL")) std::call_once(once, ucs_log_push_handler, keep_complaint);
  setenv("UCX_TLS", transports.c_str(), /*overwrite=*/1);
  ucp_params_t parameters{};
  parameters.field_mask = UCP_PARAM_FIELD_FEATURES;
  parameters.features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP;
  expect_ok(ucp_init(&parameters, nullptr, &context_), "cannot use the network");

  ucp_worker_params_t worker_parameters{};
  worker_parameters.field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE;
  worker_parameters.thread_mode = UCS_THREAD_MODE_SERIALIZED;
  const ucs_status_t status = ucp_worker_create(context_, &worker_parameters, &worker_);
  if (status != UCS_OK) ucp_cleanup(context_);
  expect_ok(status, "cannot listen for other machines");
}

Ucx::~Ucx() {
  ucp_worker_destroy(worker_);
  ucp_cleanup(context_);
}

std::string describe(ucs_status_t status, std::string_view what) {
  std::string message = fmt::format("{}: {}", what, ucs_status_string(status));
  if (last_complaint[0]) message += fmt::format(" (UCX said: {})", last_complaint);
  return message;
}

void expect_ok(ucs_status_t status, std::string_view what) {
  if (status != UCS_OK) throw WorldError(describe(status, what));
}

}  // namespace tessel::transport
