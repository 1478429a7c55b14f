#include "cluster/node/output_places.h"

#include <sstream>

#include "cluster/node/moves.h"

namespace tessel::node {

void OutputPlaces::add(const std::string& directory) try {
  if (!listed_) listed_ = all({});
  if (listed_->contains(directory)) return;
  list_.append('\0' + directory + '\0');
  listed_->insert(directory);
} catch (const WorldError&) {
}

std::set<std::string> OutputPlaces::all(const job::Job& job) const {
  std::set<std::string> places{job.output_directory};
  for (const auto& [name, path] : job.bindings) places.insert(directory_of(path));
  try {
    const files::Relocation moved = relocation_in(list_.folder());
    std::istringstream list(list_.read());
    for (std::string place; std::getline(list, place, '\0');) places.insert(moved(place));
  } catch (const WorldError&) {
  }
  places.erase("");
  return places;
}

}  // namespace tessel::node
