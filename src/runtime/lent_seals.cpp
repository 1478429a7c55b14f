#include "runtime/lent_seals.h"

#include <utility>

namespace tessel::runtime {

void LentSeals::lend(const dense::Array& array, const HashedBlocks& hashes, const Reads& reads,
                     const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = owed_.try_emplace(&array, Owed{&hashes, reads, name});
  if (is_new) return;
  if (reads.is_all()) entry->second.reads.add_all();
  for (const dense::Box& box : reads.boxes()) entry->second.reads.add(box);
}

std::optional<std::string> LentSeals::check(Threads& threads) {
  const std::lock_guard lock(mutex_);
  for (const auto& [array, owed] : std::exchange(owed_, {}))
    if (!owed.hashes->match(*array, owed.reads, threads)) damaged_ = owed.name;
  return damaged_;
}

}  // namespace tessel::runtime
