#include "cluster/launch/activity.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <deque>
#include <sstream>

#include "cluster/life/changes.h"

namespace tessel::launch {
namespace {

Json running_line(const Ledger& ledger, job::SourceSpot spot) {
  const std::optional<Json> description = ledger.description();
  if (!description || spot.file == 0) return {};
  const Sources sources{ledger.kept_sources(*description)};
  const Span span{FileId(spot.file - 1), spot.offset, spot.offset};
  if (spot.file > sources.size() || spot.offset >= sources[span.file].text.size()) return {};
  const std::string_view text = line_text(sources, span);
  return {{"file", std::filesystem::path(sources[span.file].name).filename().string()},
          {"line", line_of(sources, span)},
          {"text", text.substr(std::min(text.size(), text.find_first_not_of(" \t")))}};
}

Json members_of(const Ledger& ledger, const job::MembersProgress& members) {
  if (members.count == 0) return {};
  Json running = Json::array();
  for (const auto& [index, iteration, spot] : members.running) {
    Json& member = running.emplace_back(running_line(ledger, spot));
    member["index"] = index;
    member["iteration"] = iteration;
  }
  return {{"count", members.count}, {"finished", members.finished}, {"running", running}};
}

std::string text_of_line(const Json& line) {
  return fmt::format("at {}:{}  {}\n", line.value("file", ""), line.value("line", 0),
                     line.value("text", ""));
}

std::string members_text(const Json& members) {
  std::string text = fmt::format("{} of {} members have finished\n", members["finished"].dump(),
                                 members["count"].dump());
  for (const Json& member : members["running"])
    text += fmt::format(
        "  member {}{} {}", member["index"].dump(),
        member["iteration"] == 0 ? "" : ", after its iteration " + member["iteration"].dump() + ",",
        text_of_line(member));
  return text;
}

Json last_lines(const Ledger& ledger) {
  constexpr std::int64_t kMostBytes = 2000;
  constexpr std::size_t kMostLines = 5;
  const auto file = ledger.folder()->open_if_present(Ledger::kPrinted, O_RDONLY);
  if (!file) return {};
  const std::int64_t size = file->size();
  std::string tail(std::min(size, kMostBytes), 0);
  file->read_at(size - std::ssize(tail), std::as_writable_bytes(std::span(tail)));
  std::istringstream text((size > kMostBytes ? "..." : "") + tail.substr(0, tail.rfind('\n') + 1));
  std::deque<std::string> lines;
  for (std::string line; std::getline(text, line);) {
    lines.push_back(line);
    if (lines.size() > kMostLines) lines.pop_front();
  }
  return lines;
}

Json changes_of(const Ledger& ledger) {
  Json changes;
  for (const job::Change& change : life::changes_in(ledger.book()))
    changes.push_back({{"iteration", change.applied ? Json(*change.applied) : Json()},
                       {"values", change.values}});
  return changes;
}

}  // namespace

Json activity_of(const Ledger& ledger, const protocol::Status& status) {
  Json activity = Json::object();
  const auto add = [&](const char* key, Json value) {
    if (!value.empty()) activity[key] = std::move(value);
  };
  try {
    add("last_lines", last_lines(ledger));
    add("tunables", changes_of(ledger));
    if (status.state != JobState::running) return activity;
    const RunState run = ledger.state().value_or(RunState{});
    if (run.rate > 0 && ledger.has_keeper()) add("rate", run.rate);
    add("running", running_line(ledger, status.spot.file != 0 ? status.spot : run.spot));
    add("members", members_of(ledger, status.members.count > 0 ? status.members : run.members));
  } catch (const WorldError&) {
    return activity;  // The job's state matters most when its directory is in trouble.
  }
  return activity;
}

std::string activity_text(const Json& activity) {
  std::string text;
  if (const auto line = activity.find("running"); line != activity.end())
    text += text_of_line(*line);
  if (activity.contains("members")) text += members_text(activity["members"]);
  if (const double rate = activity.value("rate", 0.0); rate > 0)
    text += rate < 1 ? fmt::format("{:.1f} s an iteration\n", 1 / rate)
                     : fmt::format("{:.1f} iterations a second\n", rate);
  for (const Json& change : activity.value("tunables", Json()))
    text += fmt::format("{} {}\n", life::describe_values(change["values"].get<life::Values>()),
                        change["iteration"].is_null()
                            ? "is asked for"
                            : "after iteration " + change["iteration"].dump());
  for (const Json& line : activity.value("last_lines", Json()))
    text += fmt::format("| {}\n", line.get<std::string>());
  return text;
}

}  // namespace tessel::launch
