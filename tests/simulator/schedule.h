// A seeded simulation of one job on the real protocol, with a fake network, disks, workers
// and clock. A seed picks the job's shape and one of three kinds of schedule:
//
//   lasting    one fault that is never undone; the job has a spare and must finish without a pause
//   stormy     many faults, which then stop; the job must finish once they have
//   reckless   the same, but disks are lost faster than copies are made; the job may pause, and
//              must then finish after `--accept-older`
//
// Most seeds then play a second schedule, of a kind that those reach too seldom or
// never:
//
//   divided    the network splits so that either side could go on, if it did not need a majority
//   muted      only the workers' network is cut, for good; a spare must take over without a pause
//   disabled   one machine lacks the input, or takes no copies, for good; the same must happen
//   slow       one machine is slow for good; a spare must take over without a failure
//   shaken     a rack or a third of the machines is lost for good; it must finish without a pause
//   racks      such domains are lost in turn, each once the last is back; it must never pause
//   dusk       machines are lost just as the job ends; no epoch may begin once the user knows
//   late       all restarts with `--accept-older`, some machines late; nothing may be lost
//   moved      the job is stopped and all disks are erased; it must go on from its archive
//   orphaned   the client is lost, and later all machines are replaced; nothing may be lost unasked
//   crammed    the job's directory is full now and then, also at the end and in a power cut
//   unheard    the client is cut off for good, and must learn the end from the job's directory
//   haunted    the coordinator of a stopped run wakes during the next, and leaves its notes
//   edited     the input changes early on; the job must finish or be refused, and never mix the two
//   forsaken   all machines go on out of reach, and new ones come; those may not confirm a stop,
//              and once they have taken over, the old ones may not touch the output
//   rewound    the job saves unheard, and all disks are put back; the shared directory must tell
//   deserted   the job moves to new machines, and the first come back erased or old; those may not
//              confirm a stop
//   succeeded  a stop is unheard, and the client is replaced; only the user may resume the job
//
// And every third seed plays one of these:
//
//   cleaned    all scratch is emptied, and some is full for a time; the job must finish unasked
//   drained    one machine is told to leave; a spare must take over without a failure
//   preempted  all are told to leave, and are gone after 30 s; the archive must have the last save
//   sick       one machine's workers always crash; a spare must take over
//   stuttering one machine stands still most of the time; the same, without a failure
//   harried    workers die every few iterations, for ever; the job must finish all the same
//
// In each, a `Referee` checks the promises at every step.
#pragma once

#include <cstdint>
#include <optional>
#include <ostream>
#include <string>

namespace tessel::simulator {

/// Added up over schedules.
struct Totals {
  std::int64_t failures = 0, resumptions = 0, pauses = 0, stragglers = 0;
  double simulated_s = 0;
};

/// If they are `uneven`, every third disk says that it is slow while it has two shares, and every
/// fourth schedule has saves between iterations too.
enum class Saves { at_iterations, also_between, uneven };

/// From this seed on, new nodes ask an usher first, as those of a large job do.
inline constexpr std::uint64_t kFirstSeedWithUshers = 10'000'000'000;

/// Returns the promise that was broken, if any. What happens is written to `trace`, unless that is
/// null.
std::optional<std::string> run_schedule(std::uint64_t seed, Totals& totals, std::ostream* trace,
                                        Saves saves = Saves::at_iterations);

}  // namespace tessel::simulator
