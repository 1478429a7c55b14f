#include "cluster/node/drafts.h"

#include <set>

#include "base/files/temporary.h"

namespace tessel::node {

void remove_drafts(const job::Job& job, const std::string& mark) {
  std::set<std::string> places{job.output_directory};
  for (const auto& [name, path] : job.bindings) places.insert(directory_of(path));
  for (const std::string& place : places) files::Temporary::remove_marked(place, mark);
}

}  // namespace tessel::node
