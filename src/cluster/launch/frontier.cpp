#include "cluster/launch/frontier.h"

#include <fcntl.h>

#include "base/sealed.h"

namespace tessel::launch {

Frontier::Frontier(node::JobFolder folder)
    : folder_(std::move(folder)),
      place_(decode_sealed<job::Place>(folder_->read(kName).value_or("")).value_or(job::Place{})) {}

void Frontier::raise(const job::Place& place, Durability durability) {
  if (!place.is_reached_at(place_)) write(place_.after(place), durability);
}

void Frontier::lower(const job::Place& place) { write(place, Durability::synced); }

/// In place, since it may be written for each line, and on a full disk.
void Frontier::write(const job::Place& place, Durability durability) {
  if (!file_) {
    file_ = folder_->open(kName, O_WRONLY | O_CREAT);
    folder_->sync();
  }
  const std::string bytes = encode_sealed(place);
  file_.write_at(0, std::as_bytes(std::span(bytes)));
  if (durability == Durability::synced) file_.sync();
  place_ = place;
}

}  // namespace tessel::launch
