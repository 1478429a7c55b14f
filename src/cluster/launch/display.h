#pragma once

#include "cluster/launch/events.h"
#include "cluster/launch/speedometer.h"

namespace tessel::launch {

/// How many characters fit on a line of standard error. Very many if it is not a terminal.
int terminal_width();

/// Shows a run to a person: printed lines on standard output, and all else on standard error.
/// On a terminal, progress is one line that is redrawn; elsewhere it is a line now and then.
class Display {
 public:
  explicit Display(const Request& request);
  Display(const Display&) = delete;
  ~Display() { erase_progress(); }

  void print(std::string_view text);
  void say(const std::string& sentence);
  void event(const Json& event);
  void progress(std::int64_t iteration, std::int64_t saved);

 private:
  using Clock = std::chrono::steady_clock;

  std::string sentence_for(const Json& event) const;
  std::string progress_line(std::int64_t iteration, std::int64_t saved) const;
  void draw_progress(std::string line);
  /// Returns the line that was shown, if any.
  std::string erase_progress();

  const Request& request_;
  bool terminal_;
  bool is_halted_ = false;  // From a failure or a pause until work goes on, there is no progress.
  std::string progress_shown_;
  Clock::time_point next_progress_;
  // Workers may race ahead and then wait for a save, so the saves show the true rate. Until there
  // have been two, or if there are none, the iterations must do.
  Speedometer saves_, iterations_;
  double rate_ = 0;
};

}  // namespace tessel::launch
