// One worker's way to all the others: shared memory inside its machine, and a Network beyond it.
//
// Starting a job:
//   parent:  SharedMemory::create(workers of this machine), then fork (or exec, and `adopt`)
//   worker:  Endpoint endpoint(memory, placement, rank, options);
//   and only if there are several machines:
//   worker:  gives endpoint.address() to its host, which gathers those of all ranks
//   worker:  endpoint.connect(the address of each rank)
//
// A worker that exits looks to other machines like one that died. So when its work is done it
// should keep calling `progress` until its host ends it, or at least call `flush`.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <memory>
#include <optional>
#include <source_location>
#include <span>
#include <string>

#include "base/ids.h"
#include "comm/transport/buffer.h"
#include "comm/transport/options.h"
#include "comm/transport/placement.h"
#include "comm/transport/shared_memory.h"

namespace tessel::transport {

/// Traffic between different workers, through shared memory too.
struct Counters {
  std::int64_t sent_messages = 0, sent_bytes = 0;
  std::int64_t received_messages = 0, received_bytes = 0;
  std::int64_t network_messages = 0,
               network_bytes = 0;  // The part of those sent to other machines.
  std::int64_t connections = 0;    // To workers on other machines.
  double waited_s = 0;

  void count_sent(std::size_t bytes) {
    ++sent_messages;
    sent_bytes += bytes;
  }
  void count_received(std::size_t bytes) {
    ++received_messages;
    received_bytes += bytes;
  }
};

/// Messages that take several hops, such as a scatter's. While an errand is under way, it advances
/// whenever its worker waits or makes progress, whatever for.
class Errand {
 public:
  /// Does what can be done without waiting, and returns whether there was any.
  virtual bool advance() = 0;
  /// Waits until it has sent something to other machines, if it is going to.
  virtual void reach_network() = 0;

 protected:
  ~Errand() = default;
};

/// For one thread at a time. Sending to or waiting for a dead worker on another machine throws a
/// WorldError. A stopped worker, or a dead one on this machine, is for the host to notice.
/// Sleeping workers wake one another with SIGURG.
class Endpoint {
 public:
  /// `memory` must outlive the endpoint, and serves only one endpoint for each rank.
  Endpoint(const SharedMemory& memory, Placement placement, Rank rank, Options options = {});
  ~Endpoint();

  /// Opaque bytes by which other machines reach this worker. Empty if there is only one machine.
  std::string address() const;
  /// Connections are made at first use, and only then is `address_of` asked.
  void connect(std::function<std::string(Rank rank)> address_of);

  Rank rank() const { return rank_; }
  int size() const { return placement_.workers(); }
  const Placement& placement() const { return placement_; }
  /// This worker's machine, how many workers that has, and where this one comes among them.
  int machine() const { return machine_; }
  int seats() const { return placement_.workers_on(machine_); }
  int seat() const { return seat_of(rank_); }
  bool is_near(Rank rank) const { return seat_of(rank) >= 0 && seat_of(rank) < seats(); }
  /// Whether this host has fewer cores than busy threads.
  bool is_crowded() const;

  /// Workers that ask for tags in the same order get the same ones.
  Tag new_tag(std::source_location where = std::source_location::current()) {
    check_lockstep([] { return std::string(); }, where);
    return ++last_tag_;
  }

  /// Does nothing unless TESSEL_LOCKSTEP is set. Then it stops the job as a bug, where it might
  /// have hung, unless every worker's next such call is from this place and describes the same.
  template <class Describe>
  void check_lockstep(Describe describe,
                      std::source_location where = std::source_location::current()) {
    if (checks_lockstep_) [[unlikely]]
      compare_with_neighbour(describe(), where);
  }

  /// Uninitialised memory for a message to `to`, who may be this worker.
  Buffer allocate(Rank to, std::size_t bytes);
  /// Memory that `to`, on this machine, can use at the same time. There is little under `ulimit
  /// -v`, so whoever can do with messages instead asks `can_share` first.
  Buffer allocate_shared(Rank to, std::size_t bytes);
  bool can_share(std::size_t bytes);
  /// The same memory for all workers of this machine, freed when the last lets go. Collective. With
  /// no `bytes` it gives a null buffer and waits for nobody, so machines may differ in that.
  Buffer allocate_for_machine(std::size_t bytes);
  /// Never waits: the message is kept until it is received.
  void send(Rank to, Tag tag, Buffer message);
  void send(Rank to, Tag tag, std::span<const std::byte> bytes);

  /// Like `send` to another machine, but the message may wait for others (see `send_together`), and
  /// go by way of another worker for whom this one has posted the same tag. It may overtake earlier
  /// messages, so no other for `to` may have its tag.
  void post(Rank to, Tag tag, Buffer message);
  /// Runs `work`. The short messages that it posts for one machine leave as one, when it ends or
  /// has to wait. Then waits until each errand is on the network, so that computing can overlap it.
  /// Inside another such call, it leaves all that to the outer one.
  template <class Work>
  void send_together(Work work) {
    const bool was_holding = std::exchange(is_holding_, true);
    work();
    if (!was_holding) set_off();
  }
  /// An errand must be ended before it is destroyed. It may end itself as it advances.
  void begin_errand(Errand& errand);
  void end_errand(Errand& errand);

  /// The next message from `from` with this tag, or a null buffer if `progress` has seen none.
  Buffer try_receive(Rank from, Tag tag);
  Buffer receive(Rank from, Tag tag);
  /// The same for a message whose length is known. One of another length is refused as garbled.
  Buffer receive(Rank from, Tag tag, std::size_t bytes);
  /// The lowest rank from which `try_receive` would give a message.
  std::optional<Rank> any_sender(Tag tag) const;
  /// Drops that message, now or when it comes.
  void discard(Rank from, Tag tag);

  /// Like `send` and `try_receive` inside a machine, but both sides then hold the memory, which is
  /// not counted as traffic.
  void lend(Rank to, Tag tag, const Buffer& memory);
  Buffer try_borrow(Rank from, Tag tag);

  /// For so long from now, a worker that loses its core does not blame other programs (Wariness).
  void excuse_absences(std::chrono::milliseconds time);

  /// Moves messages along, without waiting.
  void progress();
  /// Waits until all that was sent to other machines has left this process.
  void flush();

  /// Makes progress until `done()`: spinning at first, then yielding, then asleep. Whoever makes it
  /// true through shared memory must then call `wake`. `rank` is who is waited for, if known.
  template <class Done>
  void wait_until(Done done, Rank rank = Rank(-1)) {
    if (done()) return;
    wait({[](void* test) -> bool { return (*static_cast<Done*>(test))(); }, &done}, rank);
  }
  /// While the flag is true, another thread of this worker computes on its core. Waits then sleep
  /// at once, and are not reported as such. Null takes the flag away.
  void share_core(const std::atomic<bool>* is_computing) { is_computing_ = is_computing; }
  /// Keeps sleeps short, while an errand looks for news that wakes nobody.
  void sleep_lightly(bool is_light) { sleeps_lightly_ = is_light; }
  /// Treats a long wait of that thread as one of its own. See Options::while_waiting.
  void report_wait(double seconds, Rank rank);
  /// Wakes a worker of this machine, or all of them. Cheap unless they are asleep.
  void wake(Rank rank);
  void wake_machine();

  /// Names for the memory that `allocate_shared` gives, valid in all of its workers.
  std::uint64_t offset_of(const std::byte* shared) const { return shared - shared_; }
  std::byte* at(std::uint64_t offset) const { return shared_ + offset; }

  /// Those who pass data through shared memory by themselves count it here.
  Counters& counters() { return counters_; }

 private:
  struct Parts;
  struct Condition {
    bool (*test)(void*);
    void* argument;
    bool operator()() const { return test(argument); }
  };

  int seat_of(Rank rank) const { return rank - placement_.first_rank_on(machine_); }
  bool lends_core() const { return is_computing_ && *is_computing_; }
  void compare_with_neighbour(const std::string& details, std::source_location where);
  void send_far(Rank to, Buffer message);
  void send_held();
  void set_off();
  void pass_on(const Buffer& bundle);
  /// Returns whether the network or an errand had anything to do.
  bool poll();
  bool advance_errands();
  void wait(Condition done, Rank rank);
  bool wait_awake(Condition done, std::chrono::steady_clock::time_point start);
  void wait_asleep(Condition done, Rank rank, std::chrono::steady_clock::time_point start);

  Placement placement_;
  Rank rank_;
  int machine_;
  std::byte* shared_;
  Tag last_tag_ = 0;
  bool is_holding_ = false;
  const std::atomic<bool>* is_computing_ = nullptr;
  bool sleeps_lightly_ = false;
  /// Turns workers that decide differently into an error at once, instead of a hang. Off, since it
  /// adds a message to every step and collective; neither that cost nor the gain was measured. Turn
  /// it on in tests, and when a job hangs. See journal/what-is-saved-and-when.md.
  bool checks_lockstep_ = std::getenv("TESSEL_LOCKSTEP") != nullptr;
  Counters counters_;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessel::transport
