#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/process.h"

namespace tessel::files {

/// A process that answers requests, for a library that a damaged file can crash, send into an
/// endless loop, or make read beyond its buffers. It is this program, started afresh: so it has
/// none of this process's memory, open files or libraries, and of the environment only what finds
/// libraries and files. It ends with this object, or with the thread that made it.
class Sandbox {
 public:
  using Server = std::function<std::string(std::string_view request)>;

  /// `library` is its name, for messages. The program gets `word` as its only argument, and must
  /// then call `serve`.
  Sandbox(std::string library, const char* word);

  /// Returns the server's answer, which lasts until the next call, or throws its Malformed or
  /// WorldError. A crash, or a minute of processor time without progress, is Malformed too.
  /// Meanwhile `helper` answers the server's own questions.
  std::string_view ask(std::string_view request, const Server& helper = {});
  /// Likewise, for a request after which the server calls `take_file`.
  std::string_view ask_about(const FileDescriptor& file, std::string_view request);

  /// These are for the child.
  [[noreturn]] static void serve(const Server& server) noexcept;
  static void note_progress();
  static FileDescriptor take_file();
  static std::string ask_parent(std::string_view question);

 private:
  bool start(const char* word);
  std::string_view await_answer(const Server& helper);
  [[noreturn]] void report_death();

  std::string library_, answer_;
  FileDescriptor socket_;
  std::optional<Process> child_;
};

}  // namespace tessel::files
