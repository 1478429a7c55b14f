#include "base/derived_seal.h"

#include <algorithm>
#include <mutex>
#include <unordered_set>

#include "base/hash.h"

namespace tessel {
namespace {

using Clock = std::chrono::steady_clock;
using Entry = DerivedSeal::Entry;

struct List {
  std::mutex mutex;
  std::unordered_set<Entry*> fresh, hashed;
  std::atomic<bool> has_fresh = false;
  std::optional<std::string> damaged;
  Clock::duration cost{};  // Of checking all that is hashed.
  Clock::time_point next_hashing;
};

/// It is never destroyed, since threads may outlive `main`.
List& the_list() {
  static List& list = *std::make_unique<List>().release();
  return list;
}

/// By the size, since other programs may interrupt a hashing that is timed.
Clock::duration cost_of(const Entry& entry) {
  constexpr std::uint64_t kBytesPerNanosecond = 10, kLeastNanoseconds = 200;
  return std::chrono::nanoseconds(kLeastNanoseconds + entry.bytes.size() / kBytesPerNanosecond);
}

std::uint64_t hash_of(const Entry& entry) {
  Hasher hasher;
  entry.bytes.write(0, entry.bytes.size(), [&](auto run) { hasher.add(run); });
  return hasher.value();
}

void verify(List& list, const Entry& entry) {
  if (entry.is_read && hash_of(entry) != entry.hash) list.damaged = entry.name;
}

}  // namespace

void DerivedSeal::enlist() {
  List& list = the_list();
  const std::lock_guard lock(list.mutex);
  list.fresh.insert(entry_.get());
  list.has_fresh = true;
}

void DerivedSeal::strike_off() {
  constexpr int kPeriodsOfWork = 100, kHashings = 2;
  List& list = the_list();
  const std::unique_ptr<Entry> entry = std::move(entry_);
  const std::lock_guard lock(list.mutex);
  if (list.fresh.erase(entry.get()) > 0) return;
  list.hashed.erase(entry.get());
  verify(list, *entry);
  list.cost -= cost_of(*entry);
  const Clock::duration owed = kPeriodsOfWork * kHashings * cost_of(*entry);
  list.next_hashing = std::max(list.next_hashing, entry->hashed_at) + owed;
}

void derived::seal_new() {
  List& list = the_list();
  if (!list.has_fresh) return;
  const std::lock_guard lock(list.mutex);
  const Clock::time_point now = Clock::now();
  if (now < list.next_hashing) return;
  for (Entry* const entry : list.fresh) {
    entry->hash = hash_of(*entry);
    entry->hashed_at = now;
    list.cost += cost_of(*entry);
  }
  list.hashed.merge(list.fresh);
  list.has_fresh = false;
}

std::optional<std::string> derived::check(Readers readers) {
  List& list = the_list();
  const std::lock_guard lock(list.mutex);
  for (Entry* const entry : list.hashed) {
    verify(list, *entry);
    if (readers == Readers::all_done) entry->is_read = false;
  }
  return std::exchange(list.damaged, std::nullopt);
}

bool derived::has_found_damage() {
  List& list = the_list();
  const std::lock_guard lock(list.mutex);
  return list.damaged.has_value();
}

std::chrono::duration<double> derived::cost_of_a_check() {
  List& list = the_list();
  const std::lock_guard lock(list.mutex);
  return list.cost;
}

}  // namespace tessel
