// Running other programs. All of it is safe to call from several threads at once.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace tessel {

struct Command {
  enum class Life {
    tied,      // Killed when the thread that started it ends.
    detached,  // Leads a session and process group of its own, and outlives its parent.
  };

  std::vector<std::string> words;  // The first is looked for in PATH.
                                   /// As in a shell, a name with a slash is itself a path.
  std::map<std::string, std::string> environment;  // Added to this process's own.
  std::string log;    // `Process` appends the output to this file. By default it is dropped.
  std::string input;  // All of its standard input.
  Life life = Life::tied;
  bool inherits_environment = true;
  int input_descriptor = -1;  // If given, its standard input instead.
};

/// How a process ended.
struct ProcessEnd {
  int status = 0;  // Its exit status, or 128 plus the signal.
  int signal = 0;  // The signal that killed it, if one did.

  static ProcessEnd from_wait_status(int wait_status);
  bool succeeded() const { return status == 0; }
  /// Such as "exited with status 3" or "was killed by SIGKILL".
  std::string describe() const;
};

/// A child process. Destroying it kills and reaps a tied child, and lets a detached one go.
class Process {
 public:
  /// Throws a WorldError if the program cannot be started.
  explicit Process(const Command& command);
  /// As above, with standard output and standard error going to `output`.
  Process(const Command& command, int output) : Process(command, output, output) {}
  Process(const Command& command, int output, int errors);
  Process(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  /// Does nothing once the process has been reaped, so it never hits a stranger.
  void signal(int number);
  ProcessEnd wait();
  /// Nothing while the process lives.
  std::optional<ProcessEnd> poll();

 private:
  std::optional<ProcessEnd> reap(int options);

  pid_t pid_ = -1;
  Command::Life life_;
  std::optional<ProcessEnd> end_;
};

struct CommandResult {
  ProcessEnd end;
  std::string output;  // Standard output and standard error, as they were written.
};

/// Runs a command to its end. Throws a WorldError only if it cannot be started.
CommandResult run_command(const Command& command);
/// The same for an answer that will be parsed: only its standard output, and nothing if it fails.
std::optional<std::string> answer_of(const Command& command);

/// The full path of a program: from PATH, but never from the working directory.
std::optional<std::string> find_program(const std::string& name);

/// The full path of the running program.
std::string own_program();

/// Keeps the working directory out of PATH, LD_LIBRARY_PATH, CPATH and the like, for all that this
/// process starts. A node's may be /tmp, and `export CPATH=$CPATH:/opt/x` leaves an empty entry
/// that means it. A relative entry that names the user's libraries is made absolute instead.
void anchor_search_paths();
/// Names the script that started this program, if it came in a tarball or a wheel. Then
/// /proc/self/exe may be a loader, and only that script can start the program again.
constexpr char kLauncherVariable[] = "TESSEL_COMMAND";

/// From now on, until some other handler is set, SIGINT and SIGUSR1 end the process with a word and
/// `ExitStatus::try_later`.
void exit_when_interrupted();
/// The same for a node that is starting, which SIGTERM ends too. It says nothing.
void exit_when_told_to_leave();

/// Whether a signal has stopped the process. One that a debugger holds does not count.
bool is_stopped(pid_t pid);

/// Raises the limit on open files as far as this user may. Best called before any thread starts.
void allow_many_descriptors();

}  // namespace tessel
