// The protocol has no clock. It counts ticks, which a frozen or starved node does not get, so a
// node that wakes does not blame the others for its own silence. No promise rests on these values.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace tessel::protocol {

inline constexpr std::chrono::milliseconds kTickLength{100};

namespace ticks {

inline constexpr int second = 10;
inline constexpr int heartbeat = 3;  // Between heartbeats.
inline constexpr int overdue = 5;    // A peer not heard for this long is probed. See lookout.h.
inline constexpr int recent = 15;    // A peer heard within this is taken to be alive.
inline constexpr int silence = 50;   // A peer not heard for this long is given up.
// The same, at least, for the coordinator of a large job as that starts. See patience.h.
inline constexpr int crowded_silence = 200;
inline constexpr int sleep = 35;  // A node that gets no tick for so long may have been given up.
inline constexpr int settled = 1200;   // A coordinator that lasts so long is not just one of many.
inline constexpr int call = 5;         // Between attempts to find other nodes.
inline constexpr int relay = 3;        // For an acknowledgement by way of a relay. See relays.h.
inline constexpr int usher = 20;       // The same as a large job starts, and for an usher's answer.
inline constexpr int detour = 300;     // A relay that was late is avoided for so long.
inline constexpr int turn = 10;        // For a successor to call, before the next in line stands.
inline constexpr int latecomers = 10;  // For machines that would be welcome but are not needed.
inline constexpr int last_spares = 20;  // The same, for the last few of a new job.
inline constexpr int returns = 30;      // The same, when all the machines have just been restarted.
inline constexpr int absentees =
    70;                              // The same, if one domain would have both copies without them.
inline constexpr int refusals = 70;  // For nodes that follow a dead coordinator to give it up.
inline constexpr int before_pause = 20;  // A shortage that lasts this long is called a pause.
// The same, if machines may be starting or electing. It outlasts one connection that times out.
inline constexpr int before_unsure_pause = 130;
inline constexpr int before_advice = 300;  // A pause that lasts this long may be for good.
inline constexpr int vote = 300;           // For a silent client to accept an epoch.
inline constexpr int retry = 40;           // Before a machine that failed is tried again.
inline constexpr int doubt = 5;            // For the real cause of a broken connection to show.
inline constexpr int echo = 3;             // Then that node tests its links, which takes calls.
inline constexpr int before_probes = 10;   // All workers have waited so long: test the links.
inline constexpr int probe = 40;           // For the answer to such a test.
inline constexpr int stall = 150;          // They have waited so long although the links work.
inline constexpr int reckoning = 5;        // Between looks at the gauges, so that none is missed.
inline constexpr int longest_before_reseating = 3000;  // For newcomers that keep coming and going.
inline constexpr int costly_set_up = 100;              // One that takes so long is saved at once.
inline constexpr int last_save = 50;  // For the workers to come to one more save before stopping.
inline constexpr int longest_last_save = 600;  // The same, if their iterations are long.
// A scheduler gives a machine about 30 s of notice. See draining.cpp.
inline constexpr int more_notices = 10;  // For those of the other machines to come.
inline constexpr int hurried = 100;      // For the end of an iteration, or for a silent archive.
inline constexpr int longest_notice = 3000;  // Then a node leaves, whatever the job is doing.
inline constexpr int linger = 100;        // For a client to hear of an end that a rerun would mend.
inline constexpr int confirmation = 150;  // For some coordinator to be found, and told to stop.
inline constexpr int archive = 1200;  // An archive that takes nothing for so long is done without.
// For a worker to leave its epoch, which it does at a wait or an iteration. If those are further
// apart, what a new process must load costs little beside the iterations that are repeated.
inline constexpr int leaving = 10;
inline constexpr int look_at_copies = 10;  // Between a node's looks at the files of its copies.
inline constexpr int archive_retry = 600;  // At most, before one that failed is tried again.

/// What the successor of a large job needs besides, to shake hands with all its machines. Whoever
/// stood or searched meanwhile would begin as many handshakes, and slow it further.
constexpr int calling_all(int machines) { return machines / 200 * second; }

/// For a new job's spares, which vote only if they come, and for the holders of a checkpoint that
/// is about to be given up. If the others took long, so may they.
constexpr std::int64_t first_arrivals(std::int64_t others_took) {
  return std::clamp<std::int64_t>(4 * others_took, 15 * second, 60 * second);
}

/// Until a new job calls the wait for its machines a pause. A loaded cluster starts them slowly.
constexpr std::int64_t before_first_pause(std::int64_t pause_limit_s) {
  return std::clamp<std::int64_t>(pause_limit_s * second, before_unsure_pause, 60 * second);
}

}  // namespace ticks
}  // namespace tessel::protocol
