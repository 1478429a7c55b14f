#include "cluster/protocol/memory.h"

#include <tuple>

#include "base/hash.h"

namespace tessel::protocol {

void Muster::add(const NodeProfile& machine) {
  const std::string host = machine.dock.address.substr(0, machine.dock.address.rfind(':'));
  machines += hash_text(machine.name + '\0' + host + '\0' + machine.scratch);
}

void Unheard::include(const Unheard& other) {
  if (std::tie(other.saved.generation, other.muster.epoch) >
      std::tie(saved.generation, muster.epoch))
    muster = other.muster;
  saved.include(other.saved);
}

void Memory::include(const Unheard& news) {
  shown.include(news.saved);
  if (news.muster.epoch > muster.epoch && news.saved.generation >= witnessed.generation)
    muster = news.muster;
}

bool Memory::is_past(const Outcome& outcome) const {
  if (outcome.saved.generation != witnessed.generation)
    return outcome.saved.generation < witnessed.generation;
  return outcome.epoch < vote.accepted || outcome.epoch.number < witnessed.epoch;
}

void Memory::note_end(const Outcome& outcome) {
  if (is_past(outcome)) return;
  witnessed.include(outcome.saved);
  if (outcome.ceiling) ceiling = CheckpointId{outcome.epoch, *outcome.ceiling};
}

void Memory::note_running(std::uint32_t epoch) {
  if (ceiling && ceiling->epoch.number < epoch) ceiling.reset();
}

}  // namespace tessel::protocol
