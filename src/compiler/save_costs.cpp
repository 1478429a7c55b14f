#include "compiler/save_costs.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/show_bytes.h"
#include "compiler/slow_paths.h"

namespace tessel::compiler {
namespace {

constexpr double kTripsToASave = 50, kStartNs = 1e8;
constexpr double kSavedByteNs = 5;  // For each process, as its share of two disks and the network.

std::string describe_share(double share) {
  if (share < 0.01) return "the loop takes under 1% longer";
  if (share < 1) return fmt::format("the loop takes {:.0f}% longer", 100 * share);
  return fmt::format("the loop takes {:.0f} times as long", 1 + share);
}

struct Choice {
  Span span;
  bool is_chosen = false;
  double most_bytes = 0, all_bytes = 0, time_ns = 0;
};

SaveCost describe(const Choice& choice) {
  const double all_bytes = std::max(choice.all_bytes, choice.most_bytes);
  return {choice.span,
          fmt::format("{}: {} a save, {} in all; {}",
                      choice.is_chosen ? "each trip is an iteration" : "as an `iterate`",
                      show_bytes(choice.most_bytes), show_bytes(all_bytes),
                      describe_share(kSavedByteNs * all_bytes / (kStartNs + choice.time_ns)))};
}

}  // namespace

std::vector<SaveCost> describe_save_costs(const ir::Program& program, const Settings& settings) {
  const Sizes sizes(program, settings);
  std::vector<Choice> choices;
  for (auto& [loop, span, trips, time_ns, stored_bytes] : price_loops(program, settings)) {
    const auto end = std::ranges::find_if(
        loop->body.rbegin(), loop->body.rend(),
        [](const ir::Statement& statement) { return statement.as<ir::Iteration>() != nullptr; });
    if (end == loop->body.rend() || trips == 0 || (!loop->is_users && !loop->iterate)) continue;
    double bytes = 0;
    for (const ir::ArrayId id : end->as<ir::Iteration>()->changing) {
      const ir::Array& array = program.arrays[id];
      if (array.starts_sparse) continue;
      bytes += std::min(sizes.size(array.region) * double(size_of(array.info.element)),
                        kTripsToASave * stored_bytes[id] / trips);
    }
    // A function's loop is there once for each call.
    auto choice = std::ranges::find(choices, span, &Choice::span);
    if (choice == choices.end()) choice = choices.insert(choice, {span, loop->iterate});
    choice->most_bytes = std::max(choice->most_bytes, bytes);
    choice->all_bytes += bytes * trips / kTripsToASave;
    choice->time_ns += time_ns;
  }
  std::vector<SaveCost> costs(choices.size());
  std::ranges::transform(choices, costs.begin(), describe);
  return costs;
}

}  // namespace tessel::compiler
