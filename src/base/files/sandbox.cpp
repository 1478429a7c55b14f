#include "base/files/sandbox.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "base/files/elements.h"
#include "base/kept_build.h"
#include "base/version.h"

namespace tessel::files {
namespace {

constexpr int kChildSocket = STDIN_FILENO;
constexpr itimerval kPatience{.it_value = {.tv_sec = 60}};

enum class Kind : std::uint64_t { data, malformed, trouble, question };
struct Header {
  Kind kind;
  std::uint64_t bytes;
};

/// One byte that carries a descriptor.
struct Envelope {
  char byte = 0;
  iovec data{&byte, 1};
  struct {
    std::size_t length = CMSG_LEN(sizeof(int));  // As in a cmsghdr.
    int level = SOL_SOCKET, type = SCM_RIGHTS, descriptor = -1, padding = 0;
  } rights;
  static_assert(sizeof rights == CMSG_SPACE(sizeof(int)));
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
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

/// A crash here must be quiet, without a core file.
void isolate() {
  // What these mean is for the parent to decide.
  for (int number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ}) ::signal(number, SIG_IGN);
  ::prctl(PR_SET_DUMPABLE, 0);
  ::prctl(PR_SET_NAME, "tessel-sandbox");
}

std::map<std::string, std::string> environment_for_child() {
  // A preloaded library may need any variable.
  const bool needs_all = std::getenv("LD_PRELOAD");
  std::map<std::string, std::string> kept;
  for (char** entry = environ; *entry; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    const bool is_needed = needs_all || name == "PATH" || name == "LD_LIBRARY_PATH" ||
                           name.starts_with("HDF5_") || name.ends_with("SAN_OPTIONS");
    if (const char* value = std::getenv(name.c_str()); value && is_needed) kept[name] = value;
  }
  return kept;
}

}  // namespace

void Sandbox::serve(const Server& server) noexcept {
  isolate();
  send_message(kChildSocket, Kind::data, version());
  for (std::string request; receive_message(kChildSocket, request);) {
    note_progress();
    try {
      send_message(kChildSocket, Kind::data, server(request));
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

void Sandbox::note_progress() { ::setitimer(ITIMER_VIRTUAL, &kPatience, nullptr); }

std::string Sandbox::ask_parent(std::string_view question) {
  std::string answer;
  send_message(kChildSocket, Kind::question, question);
  if (!receive_message(kChildSocket, answer)) ::_exit(0);
  return answer;
}

Sandbox::Sandbox(std::string library, const char* word) : library_(std::move(library)) {
  // Until the child is ready, a signal that is meant for its parent, such as Ctrl-C, ends it.
  for (int tries = 0; tries < 3; ++tries)
    if (start(word)) return;
  throw WorldError(fmt::format(
      "the process for {} {} as it started{}", library_, child_->wait().describe(),
      std::getenv(kLauncherVariable) ? "; has Tessel been reinstalled meanwhile?" : ""));
}

bool Sandbox::start(const char* word) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw_errno("cannot make a socket for " + library_);
  socket_ = FileDescriptor(ends[0]);
  FileDescriptor theirs(ends[1]);
  // A bundle that is not kept may have been replaced by now, so the child says what it is.
  child_.emplace(Command{.words = {command_for_child(), word},
                         .environment = environment_for_child(),
                         .inherits_environment = false,
                         .input_descriptor = theirs.get()});
  theirs.close();
  if (!receive_message(socket_.get(), answer_)) return false;
  if (answer_ == version()) return true;
  throw WorldError(fmt::format("{} is no longer Tessel {}, which runs this job; put that back",
                               own_program(), version()));
}

std::string_view Sandbox::ask(std::string_view request, const Server& helper) {
  send_message(socket_.get(), Kind::data, request);
  return await_answer(helper);
}

std::string_view Sandbox::ask_about(const FileDescriptor& file, std::string_view request) {
  send_message(socket_.get(), Kind::data, request);
  Envelope envelope;
  envelope.rights.descriptor = file.get();
  if (TEMP_FAILURE_RETRY(::sendmsg(socket_.get(), &envelope.message, MSG_NOSIGNAL)) < 0 &&
      errno != EPIPE)
    throw_errno("cannot give a file to " + library_);
  return await_answer({});
}

FileDescriptor Sandbox::take_file() {
  Envelope envelope;
  if (TEMP_FAILURE_RETRY(::recvmsg(kChildSocket, &envelope.message, 0)) <= 0) ::_exit(0);
  return FileDescriptor(envelope.rights.descriptor, "an input");
}

std::string_view Sandbox::await_answer(const Server& helper) {
  std::optional<Kind> kind;
  while ((kind = receive_message(socket_.get(), answer_)) == Kind::question && helper)
    send_message(socket_.get(), Kind::data, helper(answer_));
  if (!kind) report_death();
  if (kind == Kind::malformed) throw Malformed(answer_);
  if (kind == Kind::trouble) throw WorldError(answer_);
  return answer_;
}

void Sandbox::report_death() {
  const ProcessEnd end = child_->wait();
  if (end.signal == SIGKILL)  // No fault of the file's.
    throw WorldError(fmt::format("the process that runs {} {}", library_, end.describe()));
  throw Malformed(fmt::format("expected a sound file, but found damage that {} {}",
                              end.signal == SIGVTALRM ? "hangs" : "crashes", library_));
}

}  // namespace tessel::files
