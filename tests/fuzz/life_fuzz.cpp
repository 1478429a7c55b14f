// Any names in a job's folder of facts, one on each line, fold to some state. The listings of real
// jobs' folders make a corpus.
#include <sstream>

#include "cluster/life/job_state.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel::life;
  std::vector<Fact> facts;
  std::istringstream names(std::string(data, size));
  for (std::string name; std::getline(names, name);)
    if (const auto fact = name.empty() ? std::nullopt : parse_fact(name)) facts.push_back(*fact);
  fold(std::move(facts), 1);
  return 0;
}
