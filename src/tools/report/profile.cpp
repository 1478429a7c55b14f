#include "tools/report/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <numeric>
#include <span>
#include <utility>

namespace tessel::report {
namespace {

constexpr int kCostsWidth = 64, kNumberWidth = 7, kLeastSourceWidth = 30, kMostSourceWidth = 80;

/// Three digits and a metric prefix, or a dash for nothing.
std::string brief(double count) {
  if (count == 0) return "-";
  const char* prefix = " kMGTPE";
  for (; count >= 999.5; count /= 1000) ++prefix;
  return fmt::format("{:.3g}{}", count, std::string_view(prefix, *prefix != ' '));
}

std::string shortened(std::string text, std::size_t width) {
  text.erase(0, text.find_first_not_of(" \t"));
  text.erase(std::min(text.size(), text.find("  //")));
  text.erase(text.find_last_not_of(" \t\r") + 1);
  if (text.size() <= width) return text;
  std::size_t end = width - 3;
  while ((text[end] & 0xc0) == 0x80) --end;  // Not within a character.
  return text.substr(0, end) + "...";
}

/// Where source lines go.
struct Margins {
  explicit Margins(int width)
      : is_beside(width >= kCostsWidth + kNumberWidth + kLeastSourceWidth),
        indent(is_beside ? kCostsWidth : 4),
        source_width(
            std::clamp(width - indent - kNumberWidth, kLeastSourceWidth, kMostSourceWidth)) {}
  bool is_beside;
  int indent, source_width;
};

void add_row(std::string& table, const job::StepProfile& row, double total_s, Margins margins) {
  constexpr std::size_t kMostLines = 8;
  table += fmt::format("{:9.4f} {:5.1f} {:8.2f} {:6.0f}% {:>6} {:>8} {:>6} {:8}", row.mean_s,
                       100 * row.mean_s / total_s, row.mean_s > 0 ? row.max_s / row.mean_s : 1,
                       row.mean_s > 0 ? 100 * row.waiting_s / row.mean_s : 0, brief(row.calls),
                       brief(row.messages), brief(row.sent_bytes), row.kind);
  if (row.lines.empty() || !margins.is_beside) table += "\n";
  for (std::size_t i = 0; i < row.lines.size(); ++i) {
    if (i > 0 || !margins.is_beside) table += std::string(margins.indent, ' ');
    if (i == kMostLines) {
      table +=
          fmt::format("       and {}\n", line_ranges({row.lines.begin() + i, row.lines.end()}));
      break;
    }
    table +=
        fmt::format("{:5} {}{}\n", row.lines[i], i > 0 ? '+' : ' ',
                    shortened(i < row.source.size() ? row.source[i] : "", margins.source_width));
  }
  for (const std::string& line : row.elsewhere)
    table += fmt::format("{:{}}      +{}\n", "", margins.indent, line);
}

bool only_steers(const job::StepProfile& step) {
  return step.kind == "jump" || step.kind == "scalars";
}

std::string balance(const std::vector<double>& busy_s) {
  if (busy_s.size() < 2) return "";
  const auto [least, most] = std::ranges::minmax_element(busy_s);
  return fmt::format(
      "Busy time: {:.3g} s on average, from {:.3g} s (process {}) to {:.3g} s (process {}).\n",
      std::accumulate(busy_s.begin(), busy_s.end(), 0.0) / busy_s.size(), *least,
      least - busy_s.begin(), *most, most - busy_s.begin());
}

std::string evenness(const job::Summary& summary) {
  if (summary.median_iteration_s == 0) return "";
  return fmt::format("The median iteration took {:.3g} ms, and the slowest 1% {:.3g} ms.\n",
                     1e3 * summary.median_iteration_s, 1e3 * summary.slowest_iterations_s);
}

}  // namespace

std::vector<job::StepProfile> by_source_line(const job::Summary& summary) {
  using Lines = std::tuple<std::string, std::vector<int>, std::vector<std::string>>;
  std::map<Lines, std::vector<const job::StepProfile*>> groups;
  for (const auto& step : summary.steps)
    if (step.calls > 0) groups[{step.file, step.lines, step.elsewhere}].push_back(&step);
  std::vector<job::StepProfile> rows;
  for (const auto& [place, steps] : groups) {
    job::StepProfile& row = rows.emplace_back(*steps[0]);
    for (const job::StepProfile* step : std::span(steps).subspan(1)) {
      row.mean_s += step->mean_s;
      row.max_s += step->max_s;
      row.waiting_s += step->waiting_s;
      row.messages += step->messages;
      row.sent_bytes += step->sent_bytes;
    }
    // In `if k % 10 == 0 { write u }` the test runs ten times as often as the work.
    row.kind = std::ranges::max(steps, {}, [](const job::StepProfile* step) {
                 return std::pair(!only_steers(*step), step->mean_s);
               })->kind;
    row.calls = 0;
    for (const job::StepProfile* step : steps)
      if (step->kind == row.kind) row.calls = std::max(row.calls, step->calls);
  }
  return rows;
}

std::string line_ranges(const std::vector<int>& lines) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < lines.size(); first = ++last) {
    while (last + 1 < lines.size() && lines[last + 1] == lines[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::format("{}", lines[first])
                                   : fmt::format("{}-{}", lines[first], lines[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

std::string profile_table(const job::Summary& summary, int width) {
  const Margins margins(width);
  constexpr double kLeastShare = 0.002;
  const std::vector<job::StepProfile> rows = by_source_line(summary);
  double total_s = 1e-12, rest_s = 0;
  for (const auto& row : rows) total_s += row.mean_s;

  std::string table = fmt::format(
      "Profile: {} iterations, {} rounds, {:.3g} s of set-up and {:.3g} s of solving\n"
      "{}  seconds     % max/mean waiting  calls messages  bytes mostly{}\n",
      summary.iterations, summary.rounds, summary.setup_s, summary.solve_s,
      summary.resumed_from > 0
          ? fmt::format("The times are since the job resumed from iteration {}.\n",
                        summary.resumed_from)
          : "",
      margins.is_beside ? "    line  source (+ fused)" : "");
  std::string file;
  for (const auto& row : rows) {
    if (row.mean_s < kLeastShare * total_s && row.messages == 0) {
      rest_s += row.mean_s;
      continue;
    }
    if (row.file != std::exchange(file, row.file))
      table += fmt::format("{:{}}{}:\n", "", margins.indent + kNumberWidth,
                           std::filesystem::path(file).filename().string());
    add_row(table, row, total_s, margins);
  }
  if (rest_s > 0)
    table += fmt::format("{:9.4f} {:5.1f} (all other lines)\n", rest_s, 100 * rest_s / total_s);
  return table + "Seconds are a mean over processes; messages and bytes are totals.\n" +
         evenness(summary) + balance(summary.busy_s);
}

}  // namespace tessel::report
