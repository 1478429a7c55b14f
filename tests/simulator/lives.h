// A seeded simulation of a job's whole life, as its submitter sees it.
//
// The keeper's `step`, the `Book` and `fold` are the real ones. Around them are sketches of the
// commands `run`, `status` and `stop`, of the machines and of the output files. Between any two
// operations on the job's directory, the process at work may be killed, the operation may fail,
// the power may go, or any other process may get ahead. At last all is calm, and the job must
// finish.
//
// It is checked at every step that
//   - a save that was shown is never forgotten;
//   - finished is final, and means logged and published;
//   - a stop is never lost, and never inherited by a later run;
//   - no keeper acts after its end or its successor's start, or disturbs machines that are at work;
//   - the facts stay few.
#pragma once

#include <cstdint>
#include <optional>
#include <ostream>
#include <string>

namespace tessel::simulator {

/// Returns the promise that was broken, if any.
std::optional<std::string> run_life(std::uint64_t seed, std::ostream* trace);

}  // namespace tessel::simulator
