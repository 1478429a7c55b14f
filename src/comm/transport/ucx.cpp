#include "comm/transport/ucx.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <sstream>
#include <vector>

#include "base/address.h"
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
/// The names that `ucx_info -d` prints. The short ones also bring what is needed to connect.
constexpr std::pair<std::string_view, std::string_view> kShortNames[] = {{"rc_verbs", "rc_v"},
                                                                         {"rc_mlx5", "rc_x"},
                                                                         {"dc_mlx5", "dc_x"},
                                                                         {"ud_verbs", "ud_v"},
                                                                         {"ud_mlx5", "ud_x"}};
/// A site's list for MPI has these too. They are for within a machine, where UCX is not used.
constexpr std::string_view kUnneeded[] = {"self", "sm",  "shm",  "mm",
                                          "sysv", "cma", "knem", "xpmem"};

std::string permitted_among(const std::string& transports) {
  std::vector<std::string> chosen;
  std::istringstream names(transports);
  for (std::string name; std::getline(names, name, ',');) {
    if (std::ranges::count(kUnneeded, name) > 0) continue;
    for (const auto& [full, brief] : kShortNames)
      if (name == full) name = brief;
    if (std::ranges::count(kPermitted, name) == 0)
      throw UserError(
          fmt::format("TESSEL_RDMA names `{}`, which is not one of {}; unset it for TCP", name,
                      fmt::join(kPermitted, ", ")));
    chosen.push_back(name);
  }
  if (chosen.empty())
    throw UserError(
        "TESSEL_RDMA names no transport between machines, such as rc; unset it for TCP");
  return fmt::format("{}", fmt::join(chosen, ","));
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
  const std::string permitted = permitted_among(transports);
  const AtTheRoot at_the_root;
  setenv("UCX_TLS", permitted.c_str(), /*overwrite=*/1);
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

void expect_fabric(const std::string& transports) {
  permitted_among(transports);
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  FileDescriptor reading(ends[0]), writing(ends[1]);
  const pid_t child = ::fork();
  if (child < 0) throw_errno("cannot start a process");
  if (child == 0) {
    try {
      const Ucx trial(transports);
    } catch (const std::runtime_error& error) {
      std::ignore = ::write(writing.get(), error.what(), std::strlen(error.what()));
    }
    ::_exit(0);
  }
  writing.close();
  const std::string failure = reading.read_to_end();
  ::waitpid(child, nullptr, 0);
  if (!failure.empty())
    throw UserError(fmt::format(
        "TESSEL_RDMA={} does not work on {}: {}. `ucx_info -d` lists its devices; unset it for TCP",
        transports, net::host_name(), failure));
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
