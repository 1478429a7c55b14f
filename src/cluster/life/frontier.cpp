#include "cluster/life/frontier.h"

namespace tessel::life {

void Frontier::raise(const job::Place& shown) {
  if (shown.is_reached_at(synced_)) return;
  const job::Place further = place().after(shown);
  write(further, Durability::synced);
  synced_ = further;
}

void Frontier::lower(const job::Place& standing) {
  synced_ = {};
  write(standing, Durability::synced);
}

}  // namespace tessel::life
