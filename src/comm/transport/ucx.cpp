#include "comm/transport/ucx.h"

#include <fmt/format.h>
#include <ucs/debug/debug.h>
#include <ucs/debug/log_def.h>

#include <csignal>
#include <cstdlib>
#include <mutex>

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

void set_default(const char* variable, const std::string& value) {
  setenv(variable, value.c_str(), /*overwrite=*/0);
}

void configure(const Options& options) {
  static std::once_flag once;
  if (!std::getenv("UCX_LOG_LEVEL")) std::call_once(once, ucs_log_push_handler, keep_complaint);
  // UCX's own shared memory would also join simulated machines, and leaks when a worker is killed.
  set_default("UCX_TLS", "tcp");
  if (!options.interface.empty()) set_default("UCX_NET_DEVICES", options.interface);
  if (options.last_port > 0)
    set_default("UCX_TCP_PORT_RANGE", fmt::format("{}-{}", options.first_port, options.last_port));
  // Doubles the bandwidth of 64 KB messages, and spares them a round trip.
  for (const char* size : {"UCX_TCP_TX_SEG_SIZE", "UCX_TCP_RX_SEG_SIZE", "UCX_RNDV_THRESH"})
    set_default(size, "256K");
}

}  // namespace

Ucx::Ucx(const Options& options) {
  configure(options);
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
