#include "comm/transport/ucx.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/errors.h"
#include "base/file.h"

namespace tessel::transport {
namespace {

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

/// While this lives the working directory is the root, where no stranger can leave settings.
class AtTheRoot {
 public:
  AtTheRoot() : before_(::open(".", O_PATH | O_CLOEXEC)) {
    if (::chdir("/") != 0) throw_errno("cannot leave the working directory");
  }
  ~AtTheRoot() { std::ignore = ::fchdir(before_.get()); }

 private:
  FileDescriptor before_;
};

UcxLibrary load() {
  const auto must = [](void* found) {
    if (found) return found;
    throw UserError(fmt::format("TESSEL_RDMA needs the UCX library: {}", dlerror()));
  };
  void* const handle = must(dlopen("libucp.so.0", RTLD_NOW | RTLD_GLOBAL));
  UcxLibrary library;
#define TESSEL_FIND(name) \
  library.name = reinterpret_cast<decltype(library.name)>(must(dlsym(handle, #name)));
  TESSEL_UCX_FUNCTIONS(TESSEL_FIND)
#undef TESSEL_FIND
  for (const int signal : {SIGHUP, SIGILL, SIGSEGV, SIGBUS, SIGFPE})
    library.ucs_debug_disable_signal(signal);  // Loading has installed handlers for these.
  if (!std::getenv("UCX_LOG_LEVEL")) library.ucs_log_push_handler(keep_complaint);
  return library;
}

}  // namespace

const UcxLibrary& ucx() {
  static const UcxLibrary library = load();
  return library;
}

Ucx::Ucx(const std::string& transports) {
  expect_permitted(transports);
  const AtTheRoot at_the_root;
  setenv("UCX_TLS", transports.c_str(), /*overwrite=*/1);
  ucp_params_t parameters{};
  parameters.field_mask = UCP_PARAM_FIELD_FEATURES;
  parameters.features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP;
  expect_ok(ucx().ucp_init_version(UCP_API_MAJOR, UCP_API_MINOR, &parameters, nullptr, &context_),
            "cannot use the network");

  ucp_worker_params_t worker_parameters{};
  worker_parameters.field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE;
  worker_parameters.thread_mode = UCS_THREAD_MODE_SERIALIZED;
  const ucs_status_t status = ucx().ucp_worker_create(context_, &worker_parameters, &worker_);
  if (status != UCS_OK) ucx().ucp_cleanup(context_);
  expect_ok(status, "cannot listen for other machines");
}

Ucx::~Ucx() {
  ucx().ucp_worker_destroy(worker_);
  ucx().ucp_cleanup(context_);
}

std::string describe(ucs_status_t status, std::string_view what) {
  std::string message = fmt::format("{}: {}", what, ucx().ucs_status_string(status));
  if (last_complaint[0]) message += fmt::format(" (UCX said: {})", last_complaint);
  return message;
}

void expect_ok(ucs_status_t status, std::string_view what) {
  if (status != UCS_OK) throw WorldError(describe(status, what));
}

}  // namespace tessel::transport
