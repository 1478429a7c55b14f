#include "runtime/input_pages.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/thresholds.h"

namespace tessel::runtime {

SavedInputs InputPages::seal(const dense::InputFiles& inputs,
                             const dense::WrittenFiles::Inputs& read) {
  const auto& [paths, identities, first_paths, stamps, intakes] = read;
  InputPage rest{.intakes = {intakes.begin() + intakes_, intakes.end()}};
  for (const job::Input* input : std::span(inputs.in_order_of_reading()).subspan(inputs_))
    rest.inputs.emplace(input->name(), *input);
  std::ranges::set_difference(paths, paths_, std::inserter(rest.paths, rest.paths.end()));
  if (rest.inputs.size() + rest.paths.size() + rest.intakes.size() >=
      threshold<std::size_t>(256, 2)) {
    inputs_ += std::ssize(rest.inputs);
    intakes_ += std::ssize(rest.intakes);
    paths_.insert(rest.paths.begin(), rest.paths.end());
    pages_.push_back(encoding::encode(std::exchange(rest, {})));
  }
  return {std::move(rest.inputs),
          dense::WrittenFiles::Inputs{std::move(rest.paths), identities, first_paths, stamps,
                                      std::move(rest.intakes)}};
}

void add_pages(const std::map<std::uint64_t, InputPage>& pages, job::Inputs& inputs,
               dense::WrittenFiles::Inputs& read) {
  const auto latest = std::exchange(read.intakes, {});
  for (const auto& [key, page] : pages) {
    inputs.insert(page.inputs.begin(), page.inputs.end());
    read.paths.insert(page.paths.begin(), page.paths.end());
    read.intakes.insert(read.intakes.end(), page.intakes.begin(), page.intakes.end());
  }
  read.intakes.insert(read.intakes.end(), latest.begin(), latest.end());
}

}  // namespace tessel::runtime
