#include "cluster/launch/events.h"

namespace tessel::launch {
namespace {

Json make_event(const char* name, const Json& fields) {
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  Json event = {{"event", name}, {"time", now.count()}};
  event.update(fields);
  return event;
}

}  // namespace

Json to_event(const protocol::Event& event, int tiles) {
  using enum protocol::Event::Kind;
  switch (event.kind) {
    case started:
      return make_event(
          "started",
          {{"processes", event.processes}, {"tiles", tiles}, {"machines", event.machines}});
    case saved:
      return make_event("saved", {{"iteration", event.iteration}});
    case failed:
      return make_event("failed", {{"what", event.text}, {"iteration", event.iteration}});
    case resumed:
      return make_event("resumed",
                        {{"iteration", event.iteration}, {"processes", event.processes}});
    case paused:
      return make_event("paused", {{"reason", event.text}});
    case straggler:
      return make_event("straggler", {{"machine", event.machine},
                                      {"resource", name_of(event.resource)},
                                      {"what", event.text}});
    default:
      return notice_event(event.text);
  }
}

Json notice_event(const std::string& text) { return make_event("notice", {{"text", text}}); }

Json tuned_event(const job::Change& change) {
  return make_event("tuned", {{"iteration", change.applied.value()}, {"values", change.values}});
}

Json restart_point_event(std::int64_t iteration) {
  return make_event("restart_point", {{"iteration", iteration}});
}

Json finished_event(const job::Summary& summary, std::chrono::duration<double> total) {
  return make_event("finished", {{"iterations", summary.iterations},
                                 {"setup_s", summary.setup_s},
                                 {"solve_s", summary.solve_s},
                                 {"total_s", total.count()},
                                 {"rounds", summary.rounds},
                                 {"sent_bytes", summary.sent_bytes},
                                 {"max_received_bytes", summary.max_received_bytes},
                                 {"peak_memory_bytes", summary.peak_memory_bytes},
                                 {"nonzero_imbalance", summary.nonzero_imbalance},
                                 {"work_imbalance", summary.work_imbalance},
                                 {"subnormal_share", summary.subnormal_share}});
}

Json ended_event(const Outcome& outcome) {
  return make_event("ended", {{"status", static_cast<int>(outcome.status)},
                              {"stopped", outcome.stopped},
                              {"message", outcome.message}});
}

Outcome outcome_of(const Json& ended) {
  return {.status = static_cast<ExitStatus>(ended.at("status").get<int>()),
          .message = ended.at("message"),
          .stopped = ended.at("stopped")};
}

bool is_public(const Json& event) {
  return event.at("event") != "notice" && event.at("event") != "ended";
}

std::string to_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace tessel::launch
