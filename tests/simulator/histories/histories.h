// A seeded simulation of the commands that a user gives one job, on one machine or on many.
//
// `life::take_up`, the changes, the frontier, `job::kinship`, the `Book` and the
// publisher are the real ones. The user changes tunables, removes outputs, cleans the stores, and
// puts copies of the directory, the stores or the outputs in their places. The program may fail or
// be stopped. Between any two steps on a disk the command may be killed, or the power may go.
//
// The rules are the same on one machine as on many:
//   - status 0 means that the log and the outputs are those of the history that is recorded, which
//     has every value that was given, and began with the first input;
//   - a line that was shown stands, unless an end takes it back, and no earlier write replaces a
//   result;
//   - no write is published before a save or the finish covers it;
//   - no save is thrown away, and no result is computed again, unasked;
//   - a refusal changes nothing, and has one of the manual's reasons;
//   - once all is calm, the job finishes, or names results that it cannot make again.
#pragma once

#include <cstdint>
#include <optional>
#include <ostream>
#include <string>

namespace tessel::simulator {

/// Returns the rule that was broken, if any.
std::optional<std::string> run_history(std::uint64_t seed, std::ostream* trace);

}  // namespace tessel::simulator
