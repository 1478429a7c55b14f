#include "tools/report/page.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <deque>
#include <fstream>

#include "base/embedded.h"
#include "base/errors.h"
#include "cluster/launch/ledger.h"
#include "tools/report/printed_series.h"
#include "tools/report/profile.h"
#include "tools/report/samples.h"

namespace tessel {
std::span<const EmbeddedFile> report_page_files();
}

namespace tessel::report {
namespace {

using nlohmann::json;

/// One of the ledger's files, which may be too long to hold in memory.
std::ifstream stream_of(const launch::Ledger& ledger, const char* name) {
  const auto file = ledger.folder()->open_if_present(name, O_RDONLY);
  return file ? std::ifstream(fmt::format("/proc/self/fd/{}", file->get())) : std::ifstream();
}

/// A long job saves millions of times, so of a run of saves only every so many is kept.
json events_of(const launch::Ledger& ledger) {
  constexpr std::uintmax_t kBytesKept = 200'000;
  std::ifstream file = stream_of(ledger, launch::Ledger::kEvents);
  const std::uintmax_t step =
      file.is_open() ? 1 + file.seekg(0, std::ios::end).tellg() / kBytesKept : 1;
  file.seekg(0);
  json events = json::array();
  std::uintmax_t saves = 0;
  for (std::string line; std::getline(file, line);) {
    const json event = json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("event") || !event.contains("time")) continue;  // Torn by a crash.
    saves = event["event"] == "saved" ? saves + 1 : 0;
    if (saves > 2 && saves % step != 0 && step > 1) events.erase(events.size() - 1);
    events.push_back(event);
  }
  return events;
}

json last_lines(std::ifstream file) {
  constexpr std::size_t kLines = 200;
  std::deque<std::string> lines;
  std::int64_t count = 0;
  for (std::string line; std::getline(file, line); ++count) {
    lines.push_back(line.substr(0, 1000));
    if (lines.size() > kLines) lines.pop_front();
  }
  return {{"count", count}, {"last", lines}};
}

/// Of many outputs, such as a run of snapshots, the last ones.
json outputs_of(const job::Summary& summary, const files::Bindings& bindings) {
  constexpr std::size_t kMostFiles = 12;
  json samples = json::array();
  for (const std::string& path :
       std::span(summary.outputs).last(std::min(kMostFiles, summary.outputs.size()))) {
    std::vector<files::Location> arrays;  // An HDF5 file may hold several.
    for (const auto& [name, text] : bindings)
      if (auto bound = files::place_output(name.substr(name.find(':') + 1), "", bindings);
          bound.path == path)
        arrays.push_back(bound);
    if (arrays.empty()) arrays.push_back({path});
    for (const files::Location& array : arrays)
      for (json& sample : sample_output(array)) samples.push_back(std::move(sample));
  }
  return samples;
}

json facts_of(const launch::Ledger& ledger) {
  const auto description = ledger.description();
  if (!description)
    throw UserError(fmt::format("{} holds no job; give the directory of `tessel run --job DIR`",
                                ledger.directory().string()));
  const job::Summary summary = ledger.summary().value_or(job::Summary{});
  const launch::RunState state = ledger.state().value_or(launch::RunState{});
  std::ifstream log = stream_of(ledger, launch::Ledger::kLog);
  return {{"job", *description},
          {"state", state.ended || ledger.has_keeper() ? launch::Json(state.state) : "interrupted"},
          {"reason", state.reason},
          {"iteration", std::max(state.iteration, summary.iterations)},
          {"events", events_of(ledger)},
          {"series", printed_series(log)},
          {"printed", last_lines(stream_of(ledger, launch::Ledger::kLog))},
          {"outputs", outputs_of(summary, description->value("bindings", files::Bindings{}))},
          {"output_count", summary.outputs.size()},
          {"profile", by_source_line(summary)},
          {"resumed_from", summary.resumed_from},
          {"busy_s", summary.busy_s}};
}

/// Within a script element, `<` could end the element. In JSON it occurs only in strings.
std::string for_a_script(const json& value) {
  std::string text;
  for (const char letter : value.dump(-1, ' ', false, json::error_handler_t::replace))
    text += letter == '<' ? std::string_view("\\u003c") : std::string_view(&letter, 1);
  return text;
}

void fill_in(std::string& page, std::string_view name, std::string_view text) {
  const std::string mark = fmt::format("/* {} */", name);
  if (const auto at = page.find(mark); at != page.npos) page.replace(at, mark.size(), text);
}

}  // namespace

SavedArrays sample_export(const std::filesystem::path& folder, std::int64_t iteration) {
  constexpr std::size_t kMostArrays = 24;
  SavedArrays saved{fmt::format("As they were saved at iteration {}.", iteration)};
  for (const auto& path : std::set<std::filesystem::path>(
           std::filesystem::directory_iterator(folder), std::filesystem::directory_iterator()))
    for (json& sample : sample_output({path.string()}))
      if (sample.value("shape", json()) != json::array({1}) && saved.samples.size() < kMostArrays)
        saved.samples.push_back(std::move(sample));
  return saved;
}

std::string page_of(const std::filesystem::path& job_directory, const SavedArrays& saved) {
  json facts = facts_of(launch::Ledger::find(job_directory));
  facts["saved"] = {{"note", saved.note}, {"samples", saved.samples}};
  const auto parts = report_page_files();
  std::string page(std::ranges::find(parts, "page.html", &EmbeddedFile::name)->text);
  for (const EmbeddedFile& part : parts) fill_in(page, part.name, part.text);
  fill_in(page, "facts", for_a_script(facts));
  return page;
}

}  // namespace tessel::report
