// Every decision of a job's keeper, as a function with no clock and no I/O. launch/keeper.cpp feeds
// it real events and carries out its actions, and so does the simulator in pretence.
#pragma once

#include <map>

#include "cluster/life/absentees.h"
#include "cluster/life/job_state.h"
#include "cluster/life/launcher.h"

namespace tessel::life {

using protocol::Outcome;
using Time = Absentees::Time;

/// Why the keeper asks the machines for their status.
enum class Question {
  revival,      // Is the job paused for machines that could be started?
  refill,       // Which machines are missing?
  leaving,      // Is any alive? Another command offers to take over.
  being_alone,  // Is any alive, or anybody watching?
};

namespace hears {

/// The first event. The facts are as they were before its `Begun`.
struct Start {
  JobState facts;
  bool has_found_nodes = false;
  std::set<std::string> machines;  // Those that it can start by name.
};
/// Ten times a second. There are no facts if they cannot be read just now.
struct Tick {
  std::optional<JobState> facts;
  bool has_lost_directory = false;
};
struct Answer {
  Question question{};
  std::optional<protocol::Status> status;  // Nothing if no node answers.
  bool has_pulse = false, has_viewers = false;
};
struct News {
  protocol::Event::Kind kind{};
};
struct Progress {};
/// The commands that `StartNodes` has started. One may stand for many machines.
struct Launched {
  std::vector<std::string> commands;
};
struct Exit {
  std::string command;
  std::string failure;  // How it ended, unless that was well.
  bool is_mistake = false;
};
struct CannotStart {
  Outcome outcome;
};
struct CommandGone {};  // Of a job without a name.
struct Terminate {};    // SIGTERM.
/// The machines run the job with other settings.
struct OtherTerms {
  std::string advice;
};
struct OutputRefused {};
/// The machines wait to hear that this end is recorded, which it is if all the actions succeed.
struct End {
  Outcome outcome;
};
/// They have heard that, or are out of reach.
struct Over {
  Outcome outcome;
  bool has_pulse = false;
};
/// The answer to `Conclude`: the end as the user is to hear it.
struct Concluded {
  Outcome outcome;
};

}  // namespace hears

/// How things stand with the keeper's client (protocol/watcher.h).
struct Contact {
  bool has_coordinator = false, has_worked = false, expects_end = false;
  int followers = 0;
};

struct Event {
  using What = std::variant<hears::Start, hears::Tick, hears::Answer, hears::News, hears::Progress,
                            hears::Launched, hears::Exit, hears::CannotStart, hears::CommandGone,
                            hears::Terminate, hears::OtherTerms, hears::OutputRefused, hears::End,
                            hears::Over, hears::Concluded>;
  What what;
  Time now;
  Contact contact;
};

namespace does {

/// Any command that still runs under one of these names is killed first.
struct StartNodes {
  std::set<std::string> machines;  // All, if it is empty.
};
struct InviteNodes {};  // Tells the user how to start them.
struct SendNodesAway {};
struct KillNodes {};
struct LetNodesGo {};
struct Ask {
  Question question{};
};
struct StopJob {};
struct AcceptOlder {};
struct AllowResize {};
struct Say {
  std::string text;
};
struct Stay {
  std::int64_t serial = 0;  // Of the wish that it declines.
};
struct SyncLogSoon {};
struct SyncLog {};
/// Adds the fact `Ended` or `Finished`.
struct RecordEnd {
  Outcome outcome;
};
struct RestoreTerms {};  // Puts back the job.json that this keeper's command replaced.
struct LeaveSigns {};    // So that the job can go on writing without this keeper.
struct ShutOut {};       // Machines that have missed the end are to leave, and write nothing.
/// Publishes what that end calls for.
struct Conclude {
  Outcome outcome;
};
/// Tells the viewers.
struct Announce {
  Outcome outcome;
};
struct Quit {};
struct Vanish {};  // At once, as if killed. The job goes on.

}  // namespace does

using Action =
    std::variant<does::StartNodes, does::InviteNodes, does::SendNodesAway, does::KillNodes,
                 does::LetNodesGo, does::Ask, does::StopJob, does::AcceptOlder, does::AllowResize,
                 does::Say, does::Stay, does::SyncLogSoon, does::SyncLog, does::RecordEnd,
                 does::RestoreTerms, does::LeaveSigns, does::ShutOut, does::Conclude,
                 does::Announce, does::Quit, does::Vanish>;
/// To be done in order. If `SyncLog` or `RecordEnd` fails, the rest are left undone.
using Actions = std::vector<Action>;

struct KeeperState {
  // These never change.
  Run run = 0;
  std::optional<Begun> begun;
  Launcher launcher = Launcher::simulated;
  int machines = 0, spares = 0;
  bool saves = false;
  bool is_resumed = false;  // Nodes of an earlier run may still be at work.

  enum class Phase { keeping, stopping, concluding, leaving } phase = Phase::keeping;
  std::int64_t ticks = 0;
  bool is_attached = false;  // It found nodes, and so did not start them.
  std::optional<Time> last_heard;
  std::set<Question> questions;  // Not yet answered.
  std::int64_t last_wish = 0, wish_to_leave = 0;

  std::multimap<std::string, Time> commands;  // That run, and since when.
  Time last_launch;
  std::optional<std::string> mistake;  // The first for which a node did not start.
  std::optional<Time> revival_asked;   // Until the job is seen to run, or its machines are started.
  Absentees absentees;
  std::set<std::string> names;
  bool seemed_whole = false, was_whole = false;  // When it last asked, and last was answered.

  bool is_cut_short = false;
  std::optional<Time> vanish_at, kill_at, quit_at;

  bool has_ended() const { return phase >= Phase::concluding; }
};

Actions step(KeeperState& state, const Event& event);

}  // namespace tessel::life
