#include "cluster/launch/display.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <limits>

#include "base/wording.h"

#include "base/thresholds.h"
#include "cluster/life/changes.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto kRedrawPeriod = 200ms;
constexpr auto kLogPeriod = 10s;

void write_to(std::FILE* stream, std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

std::string duration_text(double seconds) {
  const auto whole = static_cast<std::int64_t>(seconds);
  if (seconds < 60) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 2 : 0);
  if (seconds < 3600) return fmt::format("{} min {:02} s", whole / 60, whole % 60);
  return fmt::format("{} h {:02} min", whole / 3600, whole / 60 % 60);
}

std::string without_full_stop(std::string text) {
  while (text.ends_with('.') || text.ends_with('\n')) text.pop_back();
  return text;
}

std::string started_sentence(const Json& event, const Request& request) {
  const std::string processes = counted(event["processes"], "process", "processes");
  const Machines& machines = request.machines;
  if (machines.count + machines.spares == 1) {
    return fmt::format("running on {}{}", processes,
                       request.checkpoints == false
                           ? ""
                           : " of one machine, so nothing is saved: a checkpoint needs two");
  }
  return fmt::format("running on {} over {} {}machine{}{}, {} checkpoints", processes,
                     event["machines"].get<int>(), machines.simulated ? "simulated " : "",
                     event["machines"] == 1 ? "" : "s",
                     machines.spares ? " and " + counted(machines.spares, "spare", "spares") : "",
                     request.saves() ? "with" : "without");
}

}  // namespace

int terminal_width() {
  winsize size{};
  ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > 0 ? size.ws_col : std::numeric_limits<int>::max();
}

Display::Display(const Request& request)
    : request_(request),
      terminal_(::isatty(STDERR_FILENO)),
      next_progress_(Clock::now() + (terminal_ ? kRedrawPeriod : kLogPeriod)) {}

void Display::print(std::string_view text) {
  if (text.empty()) return;
  std::string progress = erase_progress();
  write_to(stdout, text);
  draw_progress(std::move(progress));
}

void Display::say(const std::string& sentence) {
  erase_progress();
  write_to(stderr, "tessel: " + without_full_stop(sentence) + "\n");
}

void Display::event(const Json& event) {
  const std::string name = event["event"];
  if (name == "failed" || name == "paused") is_halted_ = true;
  if (name == "started" || name == "resumed" || name == "saved") is_halted_ = false;
  if (name == "resumed") saves_ = iterations_ = {};
  if (const std::string sentence = sentence_for(event); !sentence.empty()) say(sentence);
  constexpr double kMuch = 0.5;
  const double share = event.value("subnormal_share", 0.0);
  if (!request_.quiet && share >= kMuch &&
      event.value("solve_s", 0.0) >= threshold<double>(0.05, 0))
    say(fmt::format(
        "{:.0f}% of the time in passes over arrays went on passes that met subnormal numbers, "
        "which are slow on many "
        "processors. If those may count as zeros, add the line `flush subnormals` to the program",
        100 * share));
}

std::string Display::sentence_for(const Json& event) const {
  const std::string name = event["event"];
  const std::int64_t iteration = event.value("iteration", std::int64_t{0});
  if (name == "notice") return event["text"];
  if (name == "straggler") return event["what"];
  if (name == "paused") return "paused: " + event.value("reason", "");
  if (name == "failed" && request_.saves()) {
    return fmt::format("{} near iteration {}; recovering, so there is nothing to do yet",
                       without_full_stop(event["what"]), iteration);
  }
  if (name == "resumed") {
    return fmt::format("resumed from iteration {} on {}", iteration,
                       counted(event["processes"], "process", "processes"));
  }
  if (name == "tuned")
    return fmt::format("after iteration {}, {}", iteration,
                       life::describe_values(event["values"].get<life::Values>()));
  if (request_.quiet) return "";
  if (name == "started") return started_sentence(event, request_);
  if (name != "finished") return "";
  const std::int64_t iterations = event["iterations"];
  return fmt::format("finished {}in {}",
                     iterations ? counted(iterations, "iteration ", "iterations ") : "",
                     duration_text(event["total_s"]));
}

void Display::progress(std::int64_t iteration, std::int64_t saved) {
  const Clock::time_point now = Clock::now();
  if (request_.quiet || is_halted_ || iteration == 0) return;
  const double time_s = std::chrono::duration<double>(now - request_.start).count();
  saves_.note(time_s, saved);
  iterations_.note(time_s, iteration);
  rate_ = saves_.rate(time_s) > 0 ? saves_.rate(time_s) : iterations_.rate(time_s);
  if (now < next_progress_) return;
  next_progress_ = now + (terminal_ ? kRedrawPeriod : kLogPeriod);
  if (!terminal_) return say(progress_line(iteration, saved));
  draw_progress(progress_line(iteration, saved));
}

std::string Display::progress_line(std::int64_t iteration, std::int64_t saved) const {
  const std::int64_t total = request_.expected_iterations;
  const bool knows_end = iteration <= total;
  std::string line = fmt::format("iteration {}", iteration);
  if (knows_end) line += fmt::format(" of {}", total);
  if (rate_ > 0) line += fmt::format(", {:.{}f}/s", rate_, rate_ < 10 ? 2 : 0);
  if (rate_ > 0 && knows_end)
    line += fmt::format(", {} left", duration_text((total - iteration) / rate_));
  if (request_.saves()) line += fmt::format(", saved {}", saved);
  // The bar has what room the longest line would leave, so that its width is steady.
  const int width = std::min(40, terminal_width() - 53 - 3 * int(std::to_string(total).size()));
  if (!terminal_ || !knows_end || width < 5) return line;
  return fmt::format("[{:-<{}}] {}", std::string(width * iteration / total, '#'), width, line);
}

void Display::draw_progress(std::string line) {
  // Wrapping is off while it is drawn, or a narrow terminal would scroll.
  if (!line.empty()) write_to(stderr, "\r\x1b[K\x1b[?7l" + line + "\x1b[?7h");
  progress_shown_ = std::move(line);
}

std::string Display::erase_progress() {
  if (!progress_shown_.empty()) write_to(stderr, "\r\x1b[K");
  return std::exchange(progress_shown_, "");
}

}  // namespace tessel::launch
