#include "cluster/node/drafts.h"

#include "base/files/temporary.h"

namespace tessel::node {

std::set<std::string> output_directories(const job::Job& job) {
  std::set<std::string> places{job.output_directory};
  for (const auto& [name, path] : job.bindings) places.insert(directory_of(path));
  return places;
}

void remove_drafts(const job::Job& job, const std::string& mark) {
  for (const std::string& place : output_directories(job))
    files::Temporary::remove_marked(place, mark);
}

}  // namespace tessel::node
