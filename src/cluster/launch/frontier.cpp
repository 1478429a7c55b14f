#include "cluster/launch/frontier.h"

#include <fcntl.h>

#include "base/sealed.h"

namespace tessel::launch {

job::Place Frontier::place() const {
  return decode_sealed<job::Place>(folder_->read(kName).value_or("")).value_or(job::Place{});
}

/// In place, since it may be written for each line, and on a full disk.
void Frontier::write(const job::Place& place, Durability durability) {
  if (!file_) {
    file_ = folder_->open(kName, O_WRONLY | O_CREAT);
    folder_->sync();
  }
  const std::string bytes = encode_sealed(place);
  file_.write_at(0, std::as_bytes(std::span(bytes)));
  if (durability == Durability::synced) file_.sync();
}

}  // namespace tessel::launch
