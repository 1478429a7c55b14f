// What each machine has cost the job, and so who works and who is a spare.
//
// A swap restarts the workers, and nobody knows how long a machine's trouble would have lasted.
// That is the ski-rental problem: swap once the time already lost equals the price of the swap, and
// the total is at most twice the best in hindsight. If a swap cures nothing, the next is dearer.
// Debts halve every five minutes, so trouble that comes and goes adds up, and a mended machine
// returns. See journal/sick-machines.md.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "cluster/protocol/health.h"

namespace tessel::protocol {

/// No swap is taken to cost less, since healthy machines stall for a moment too.
inline constexpr double kLeastPriceS = 3;

/// In seconds of the job's time.
struct Account {
  std::array<double, 3> slow_by{};   // For each `Resource`.
  double kills_s = 0, losses_s = 0;  // Of its workers, and of the whole machine.
  Slowness slowness;                 // The last that was found in its costliest resource.

  double slow_s() const { return slow_by[0] + slow_by[1] + slow_by[2]; }
  double total_s() const { return slow_s() + kills_s + losses_s; }
  TESSEL_FIELDS(slow_by[0], slow_by[1], slow_by[2], kills_s, losses_s, slowness)
};

/// A machine is known by its name, which outlasts its node. A coordinator hands these to its
/// deputies.
class Accounts {
 public:
  /// An empty one if it owes nothing.
  const Account& of(const std::string& machine) const;
  /// Adds what another coordinator knew.
  void include(const Accounts& other);
  void pass_a_second();

  /// How long the workers last took to start and complete an iteration.
  void note_restart(double seconds) { restart_s_ = seconds; }
  void charge(const std::string& machine, const Slowness& slowness, double seconds);
  /// It has worked well for so long, which repays a little.
  void credit(const std::string& machine, double seconds);
  void charge_kill(const std::string& machine);
  void charge_loss(const std::string& machine);
  /// Its slowness has proved to be its tiles'.
  void acquit(const std::string& machine);

  bool is_slow(const std::string& machine) const { return of(machine).slow_s() >= kLeastPriceS; }
  /// 0 if it may work. Otherwise it is a spare if others can be found, and the rank grows by one
  /// as its debt doubles.
  int rank_of(const std::string& machine) const;
  static constexpr int kRanks = 16;
  /// It is to work only if the copies are safer so. Machines are often lost with their whole rack,
  /// and the job needs that rack again to survive the loss of the next.
  bool is_last_resort(const std::string& machine) const;

  /// How long a probe waits. It grows with the price of a recovery, and with each false alarm.
  double patience_s() const;
  /// A machine that was given up after a probe has proved to be alive.
  void note_false_alarm() { ++false_alarms_; }

  /// The debt at which it is swapped out, if a swap takes `swap_s`.
  double price_for(const std::string& machine, double swap_s) const;
  /// It is being swapped out, and pays for that too.
  void note_swap(const std::string& machine, double swap_s);
  /// The job computes, so it will now show whether a swap has helped.
  void note_computing() { is_swapping_ = false; }

  TESSEL_FIELDS(accounts_, suspects_of_relapse_, restart_s_, false_alarms_, markup_, since_swap_s_,
                is_swapping_)

 private:
  double recovery_s() const;
  int markup_for(const std::string& machine) const;

  std::map<std::string, Account> accounts_;
  std::set<std::string> suspects_of_relapse_;  // They were charged soon after the last swap.
  double restart_s_ = 0, false_alarms_ = 0;
  int markup_ = 1;
  int since_swap_s_ = 1 << 20;
  bool is_swapping_ = false;
};

}  // namespace tessel::protocol
