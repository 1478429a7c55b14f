#include "base/files/sandbox.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/errors.h"
#include "base/files/elements.h"
#include "base/process.h"

namespace tessel::files {
namespace {

constexpr int kChildSocket = STDERR_FILENO + 1;
constexpr itimerval kPatience{.it_value = {.tv_sec = 60}};

enum class Kind : std::uint64_t { data, malformed, trouble };
struct Header {
  Kind kind;
  std::uint64_t bytes;
};

/// Repeats `send` or `recv` until all the bytes have gone. False if the other end has.
template <class Byte>
bool transfer(auto call, int socket, Byte* bytes, std::size_t count) {
  while (count > 0) {
    const ssize_t done = TEMP_FAILURE_RETRY(call(socket, bytes, count, MSG_NOSIGNAL));
    if (done <= 0) return false;
    bytes += done;
    count -= done;
  }
  return true;
}

bool send_message(int socket, Kind kind, std::string_view text) {
  const Header header{kind, text.size()};
  return transfer(::send, socket, reinterpret_cast<const char*>(&header), sizeof header) &&
         transfer(::send, socket, text.data(), text.size());
}

std::optional<Kind> receive_message(int socket, std::string& text) {
  Header header;
  if (!transfer(::recv, socket, reinterpret_cast<char*>(&header), sizeof header)) return {};
  text.resize(header.bytes);
  if (!transfer(::recv, socket, text.data(), text.size())) return {};
  return header.kind;
}

/// A crash here must be quiet: no handler, no message and no core file.
void isolate(int socket) {
  for (int number = 1; number < NSIG; ++number) ::signal(number, SIG_DFL);
  // What these mean is for the parent to decide.
  for (int number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ}) ::signal(number, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  ::prctl(PR_SET_DUMPABLE, 0);
  ::dup2(socket, kChildSocket);
  ::closefrom(kChildSocket + 1);
  const int nothing = ::open("/dev/null", O_RDWR);
  for (int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(nothing, stream);
}

[[noreturn]] void run_child(pid_t parent, int socket, const Sandbox::Server& serve) noexcept {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  isolate(socket);
  for (std::string request; receive_message(kChildSocket, request);) {
    ::setitimer(ITIMER_VIRTUAL, &kPatience, nullptr);
    try {
      send_message(kChildSocket, Kind::data, serve(request));
    } catch (const WorldError& error) {
      send_message(kChildSocket, Kind::trouble, error.what());
    } catch (const std::bad_alloc&) {
      send_message(kChildSocket, Kind::malformed, "it needs more memory than there is");
    } catch (const std::exception& error) {
      send_message(kChildSocket, Kind::malformed, error.what());
    }
  }
  ::_exit(0);
}

}  // namespace

Sandbox::Sandbox(std::string library, const Server& serve) : library_(std::move(library)) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw_errno("cannot make a socket for " + library_);
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor theirs(ends[1]);
  const pid_t parent = ::getpid();
  child_ = ::fork();
  if (child_ < 0) throw_errno("cannot start a process for " + library_);
  if (child_ == 0) run_child(parent, theirs.get(), serve);
}

Sandbox::~Sandbox() {
  if (child_ < 0) return;
  ::kill(child_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(child_, nullptr, 0));
}

std::string_view Sandbox::ask(std::string_view request) {
  TESSEL_CHECK(child_ > 0, "a request for a process that has died");
  send_message(socket_.get(), Kind::data, request);
  const std::optional<Kind> kind = receive_message(socket_.get(), answer_);
  if (!kind) report_death();
  if (kind == Kind::malformed) throw Malformed(answer_);
  if (kind == Kind::trouble) throw WorldError(answer_);
  return answer_;
}

void Sandbox::report_death() {
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child_, &status, 0));
  child_ = -1;
  const ProcessEnd end = ProcessEnd::from_wait_status(status);
  if (end.signal == SIGKILL)  // No fault of the file's.
    throw WorldError(fmt::format("the process that runs {} {}", library_, end.describe()));
  throw Malformed(fmt::format("expected a sound file, but found damage that {} {}",
                              end.signal == SIGVTALRM ? "hangs" : "crashes", library_));
}

}  // namespace tessel::files
