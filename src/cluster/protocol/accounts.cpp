#include "cluster/protocol/accounts.h"

#include <algorithm>
#include <cmath>

namespace tessel::protocol {
namespace {

constexpr double kHalfLifeS = 300;
constexpr double kNegligibleS = 0.01;
/// If another machine is charged so soon after a swap, the swap did not help.
constexpr int kRelapseS = 8;

}  // namespace

const Account& Accounts::of(const std::string& machine) const {
  static const Account kEmpty;
  const auto found = accounts_.find(machine);
  return found == accounts_.end() ? kEmpty : found->second;
}

void Accounts::include(const Accounts& other) {
  for (const auto& [machine, account] : other.accounts_) {
    if (account.total_s() > of(machine).total_s()) accounts_[machine] = account;
  }
  if (!other.is_swapping_) return;
  markup_ = other.markup_;
  since_swap_s_ = 0;
  is_swapping_ = true;
}

void Accounts::pass_a_second() {
  const double kept = std::exp2(-1 / kHalfLifeS);
  false_alarms_ *= kept;
  for (auto& [machine, account] : accounts_) {
    for (double& slow_s : account.slow_by) slow_s *= kept;
    account.kills_s *= kept;
    account.losses_s *= kept;
  }
  std::erase_if(accounts_, [](const auto& one) { return one.second.total_s() < kNegligibleS; });
  std::erase_if(suspects_of_relapse_, [&](auto& one) { return of(one).slow_s() < kNegligibleS; });
  if (!is_swapping_ && since_swap_s_ < kRelapseS) ++since_swap_s_;
}

void Accounts::charge(const std::string& machine, const Slowness& slowness, double seconds) {
  Account& account = accounts_[machine];
  double& slow_s = account.slow_by[std::size_t(slowness.resource)];
  slow_s += seconds;
  if (slow_s == std::ranges::max(account.slow_by)) account.slowness = slowness;
  if (since_swap_s_ < kRelapseS) suspects_of_relapse_.insert(machine);
}

/// So a machine that costs less than a twentieth of the job's time is never swapped.
void Accounts::credit(const std::string& machine, double seconds) {
  constexpr double kAllowance = 0.05;
  const double slow_s = of(machine).slow_s();
  if (slow_s == 0) return;
  const double kept = std::max(0.0, 1 - kAllowance * seconds / slow_s);
  for (double& part_s : accounts_[machine].slow_by) part_s *= kept;
}

double Accounts::recovery_s() const { return std::max(restart_s_, kLeastPriceS); }

/// The program or its user may be to blame, so the machine bears only part: the third kill counts.
void Accounts::charge_kill(const std::string& machine) {
  accounts_[machine].kills_s += 0.4 * recovery_s();
}

/// Likewise the second loss.
void Accounts::charge_loss(const std::string& machine) {
  accounts_[machine].losses_s += 0.8 * recovery_s();
}

void Accounts::acquit(const std::string& machine) { accounts_[machine].slow_by = {}; }

int Accounts::rank_of(const std::string& machine) const {
  const Account& account = of(machine);
  if (!is_slow(machine) && account.slow_s() + account.kills_s < recovery_s()) return 0;
  return std::clamp(1 + std::ilogb(account.total_s() / kLeastPriceS), 1, kRanks - 1);
}

bool Accounts::is_last_resort(const std::string& machine) const {
  return of(machine).total_s() >= recovery_s();
}

/// A machine that stands still for 0.7 s at a time is slow, and not dead.
double Accounts::patience_s() const {
  constexpr double kLeastS = 0.9, kMostS = 5;
  return std::min(std::max(kLeastS, restart_s_ / 4) * std::exp2(false_alarms_), kMostS);
}

int Accounts::markup_for(const std::string& machine) const {
  constexpr int kGreatest = 1 << 10;
  return suspects_of_relapse_.contains(machine) ? std::min(2 * markup_, kGreatest) : 1;
}

double Accounts::price_for(const std::string& machine, double swap_s) const {
  return markup_for(machine) * std::max(swap_s, kLeastPriceS);
}

void Accounts::note_swap(const std::string& machine, double swap_s) {
  markup_ = markup_for(machine);
  charge(machine, of(machine).slowness, std::max(swap_s, kLeastPriceS));
  suspects_of_relapse_.erase(machine);
  since_swap_s_ = 0;
  is_swapping_ = true;
}

}  // namespace tessel::protocol
