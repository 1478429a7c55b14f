#include "base/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "base/errors.h"

namespace tessel {
namespace {

std::vector<std::string> environment_of(const Command& command) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry && command.inherits_environment; ++entry) {
    if (!command.environment.contains(std::string(*entry, std::strcspn(*entry, "=")))) {
      entries.emplace_back(*entry);
    }
  }
  for (const auto& [name, value] : command.environment) entries.push_back(name + "=" + value);
  return entries;
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

FileDescriptor open_log(const std::string& path) {
  return FileDescriptor::open(path.empty() ? "/dev/null" : path, O_WRONLY | O_CREAT | O_APPEND,
                              0600);
}

// A file in memory, unlike a pipe, holds any amount without anyone feeding it.
FileDescriptor input_of(const Command& command) {
  if (command.input_descriptor >= 0) return {};
  FileDescriptor file(::memfd_create("input", MFD_CLOEXEC));
  if (!file) throw_errno("cannot pass input to " + command.words[0]);
  file.write_at(0, std::as_bytes(std::span(command.input)));
  return file;
}

struct Launch {
  char* const* words;
  char* const* environment;
  int input, output, errors;
  Command::Life life;
  pid_t parent;
  volatile int error = 0;  // Written by the child, which shares our memory until it execs.
};

[[noreturn]] void become(Launch& launch) {
  for (int number = 1; number < NSIG; ++number) ::signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (launch.life == Command::Life::detached) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != launch.parent) {
    ::_exit(127);
  }
  ::dup2(launch.input, STDIN_FILENO);
  ::dup2(launch.output, STDOUT_FILENO);
  ::dup2(launch.errors, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  ::execvpe(launch.words[0], launch.words, launch.environment);
  launch.error = errno;
  ::_exit(127);
}

// posix_spawn cannot tie a child's life to its parent's, and fork would copy our page tables.
[[gnu::noinline]] pid_t spawn(Launch& launch) {
  const pid_t pid = ::vfork();
  if (pid == 0) become(launch);
  if (pid < 0) launch.error = errno;
  return pid;
}

/// Standard error is collected too, unless there is a file for `errors`.
CommandResult collect(const Command& command, const FileDescriptor& errors) {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  Process process(command, writer.get(), errors ? errors.get() : writer.get());
  writer = {};
  std::string output = reader.read_to_end();
  return {process.wait(), std::move(output)};
}

}  // namespace

ProcessEnd ProcessEnd::from_wait_status(int wait_status) {
  if (!WIFSIGNALED(wait_status)) return {.status = WEXITSTATUS(wait_status)};
  return {.status = 128 + WTERMSIG(wait_status), .signal = WTERMSIG(wait_status)};
}

std::string ProcessEnd::describe() const {
  if (signal == 0) return fmt::format("exited with status {}", status);
  const char* name = ::sigabbrev_np(signal);
  return name ? fmt::format("was killed by SIG{}", name)
              : fmt::format("was killed by signal {}", signal);
}

Process::Process(const Command& command) : Process(command, open_log(command.log).get()) {}

Process::Process(const Command& command, int output, int errors) : life_(command.life) {
  TESSEL_CHECK(!command.words.empty(), "a command has no words");
  const std::vector<std::string> environment = environment_of(command);
  const std::vector<char*> words = pointers_to(command.words), entries = pointers_to(environment);
  const FileDescriptor input = input_of(command);
  Launch launch{words.data(), entries.data(), input ? input.get() : command.input_descriptor,
                output,       errors,         life_,
                ::getpid()};

  sigset_t all, before;  // No handler of ours may run in the child.
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pid_ = spawn(launch);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (launch.error == 0) return;
  if (pid_ > 0) wait();
  errno = launch.error;
  throw_errno("cannot run " + command.words[0]);
}

Process::~Process() {
  if (life_ == Command::Life::detached) {
    poll();
    return;
  }
  signal(SIGKILL);
  wait();
}

void Process::signal(int number) {
  if (!end_) ::kill(pid_, number);
}

ProcessEnd Process::wait() { return *reap(0); }

std::optional<ProcessEnd> Process::poll() { return reap(WNOHANG); }

std::optional<ProcessEnd> Process::reap(int options) {
  if (end_) return end_;
  int wait_status = 0;
  const pid_t reaped = TEMP_FAILURE_RETRY(::waitpid(pid_, &wait_status, options));
  if (reaped > 0) end_ = ProcessEnd::from_wait_status(wait_status);
  // Something else has taken its status, so it is not known to have succeeded.
  if (reaped < 0) end_ = ProcessEnd{.status = static_cast<int>(ExitStatus::try_later)};
  return end_;
}

CommandResult run_command(const Command& command) { return collect(command, {}); }

std::optional<std::string> answer_of(const Command& command) {
  CommandResult result = collect(command, open_log(command.log));
  if (!result.end.succeeded()) return std::nullopt;
  return std::move(result.output);
}

std::optional<std::string> find_program(const std::string& name) {
  if (name.find('/') != name.npos) {
    if (::access(name.c_str(), X_OK) != 0) return std::nullopt;
    return std::filesystem::absolute(name);
  }
  const char* path = std::getenv("PATH");
  std::istringstream folders(fmt::format("{}:/usr/bin:/bin", path ? path : ""));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const std::string candidate = folder + "/" + name;
    std::error_code ignored;
    if (folder.starts_with('/') && ::access(candidate.c_str(), X_OK) == 0 &&
        std::filesystem::is_regular_file(candidate, ignored)) {
      return candidate;
    }
  }
  return std::nullopt;
}

std::string own_program() {
  const char* launcher = std::getenv(kLauncherVariable);
  return launcher ? launcher : std::filesystem::read_symlink("/proc/self/exe");
}

void anchor_search_paths() {
  const auto anchor = [](const char* variable, bool keeps_relative) {
    const char* value = std::getenv(variable);
    if (!value) return;
    std::vector<std::string> kept;
    std::istringstream entries(value);
    for (std::string entry; std::getline(entries, entry, ':');) {
      std::error_code error;
      if (keeps_relative && !entry.empty()) entry = std::filesystem::absolute(entry, error);
      if (entry.starts_with('/')) kept.push_back(entry);
    }
    if (kept.empty())
      ::unsetenv(variable);
    else
      ::setenv(variable, fmt::format("{}", fmt::join(kept, ":")).c_str(), /*overwrite=*/1);
  };
  for (const char* variable : {"LD_LIBRARY_PATH", "HDF5_PLUGIN_PATH"})
    anchor(variable, /*keeps_relative=*/true);
  for (const char* variable :
       {"PATH", "CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH", "LIBRARY_PATH", "COMPILER_PATH"})
    anchor(variable, /*keeps_relative=*/false);
}

void exit_when_interrupted() {
  const auto leave = [](int) {
    constexpr std::string_view kWords = "tessel: interrupted; a job that was running runs on\n";
    [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, kWords.data(), kWords.size());
    ::_exit(static_cast<int>(ExitStatus::try_later));
  };
  for (const int number : {SIGINT, SIGUSR1}) std::signal(number, leave);
}

void exit_when_told_to_leave() {
  for (const int number : {SIGTERM, SIGINT, SIGUSR1})
    std::signal(number, [](int) { ::_exit(static_cast<int>(ExitStatus::try_later)); });
}

bool is_stopped(pid_t pid) {
  const std::string status = read_or_nothing(fmt::format("/proc/{}/stat", pid));
  const std::size_t end_of_name = status.rfind(')');
  return end_of_name != status.npos && status.substr(end_of_name).starts_with(") T");
}

void allow_many_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // Once there are threads, each doubling of the table of descriptors waits until every core has
  // passed through the kernel, which beside busy workers takes some 40 ms. So grow it now.
  constexpr rlim_t kUsualMost = 1024;
  const FileDescriptor root(::open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor last(
      ::fcntl(root.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kUsualMost) - 1));
}

}  // namespace tessel
