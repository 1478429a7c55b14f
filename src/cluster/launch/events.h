// What happens to a job, as the JSON objects that `--events` writes.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/launch/request.h"
#include "cluster/protocol/reports.h"

namespace tessel::protocol {

NLOHMANN_JSON_SERIALIZE_ENUM(JobState, {{JobState::starting, "starting"},
                                        {JobState::waiting, "waiting"},
                                        {JobState::running, "running"},
                                        {JobState::recovering, "recovering"},
                                        {JobState::paused, "paused"},
                                        {JobState::ending, "ending"},
                                        {JobState::finished, "finished"},
                                        {JobState::stopped, "stopped"},
                                        {JobState::failed, "failed"}})

}  // namespace tessel::protocol

namespace tessel::launch {

using Json = nlohmann::ordered_json;
using protocol::JobState;

Json to_event(const protocol::Event& event, int tiles);
Json notice_event(const std::string& text);
Json restart_point_event(std::int64_t iteration);
Json tuned_event(const job::Change& change);
Json finished_event(const job::Summary& summary, std::chrono::duration<double> total);
Json ended_event(const Outcome& outcome);

/// Without its summary.
Outcome outcome_of(const Json& ended);

/// Notices and endings are for Tessel's own clients, and stay in the job's directory.
bool is_public(const Json& event);

/// On one line that ends in a newline, whatever bytes its strings hold.
std::string to_line(const Json& value);

}  // namespace tessel::launch
