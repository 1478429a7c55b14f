#include "cluster/launch/child.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/errors.h"
#include "cluster/net/frames.h"

namespace tessel::launch {
namespace {

[[noreturn]] void answer(const std::function<std::string()>& work, int socket) {
  try {
    const auto nowhere = FileDescriptor::open("/dev/null", O_RDWR);
    for (int stream = 0; stream <= STDERR_FILENO; ++stream) ::dup2(nowhere.get(), stream);
    net::write_frame(socket, work());
    ::_exit(0);
  } catch (const std::exception&) {
    ::_exit(1);
  }
}

}  // namespace

std::optional<std::string> answer_of_child(const std::function<std::string()>& work,
                                           std::chrono::seconds patience) {
  auto [ours, its] = net::socket_pair();
  const pid_t pid = ::fork();
  if (pid < 0) throw_errno("cannot start a process");
  if (pid == 0) answer(work, its.get());
  its.close();
  if (!net::readable(ours.get(), int(std::chrono::milliseconds(patience).count())))
    return std::nullopt;
  std::optional<std::string> text = net::read_frame(ours.get());
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  return text;
}

void write_in_time(const std::string& directory, const std::function<void()>& write) {
  const auto attempt = [&]() -> std::string {
    try {
      write();
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  };
  const std::string trouble =
      answer_of_child(attempt, std::chrono::seconds(20)).value_or(directory + " does not answer");
  if (!trouble.empty()) throw WorldError(trouble);
}

}  // namespace tessel::launch
