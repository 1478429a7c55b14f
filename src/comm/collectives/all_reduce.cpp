#include "comm/collectives/all_reduce.h"

#include <algorithm>

namespace tessel::collectives {
namespace {

/// Sending this much takes about as long as one more dependent step between machines: 45 us at
/// 3 GB/s. Slower networks have more in flight, not less. See journal/across-machines.md.
constexpr std::size_t kStepBytes = 128 << 10;
/// From here on, a field is too much for one leader to carry for its whole machine.
constexpr std::size_t kLongBytes = 512 << 10;
/// A long field goes in strips of this size, which bounds the memory that messages take.
constexpr std::size_t kStripBytes = 2 << 20;
constexpr std::size_t kLeastLaneBytes = 2048, kMostLanes = 16;

Forest forest_of_machines(const transport::Placement& placement, const Ownership& ownership,
                          Run machines) {
  const Run ranks{placement.first_rank_on(machines.begin), placement.first_rank_on(machines.end)};
  return cover(ownership.tiles_of(ranks), ownership.tiles());
}

/// The largest state for which a swap beats `scatter_and_gather`, which has twice the
/// steps. All must agree, so all judge by one typical machine.
std::size_t most_bytes_to_swap(const transport::Placement& placement, const Ownership& ownership) {
  if (placement.machines() <= 2) return SIZE_MAX;
  const Routes routes = Routes::between_machines(placement, placement.machines() / 2);
  std::size_t nodes = 0;
  for (const RouteStage& stage : routes.stages())
    for (const Run subgroup : stage.subgroups)
      if (!subgroup.contains(stage.member))
        nodes += forest_of_machines(placement, ownership, subgroup).size();
  return kStepBytes * routes.stages().size() / nodes;
}

int fewest_seats(const transport::Placement& placement) {
  int seats = placement.workers();
  for (int machine = 0; machine < placement.machines(); ++machine)
    seats = std::min(seats, placement.workers_on(machine));
  return seats;
}

/// Every machine must have a seat for each lane. Lanes share out the work of two machines that talk
/// only to each other. Among many they add packets, and a step lasts until the latest has come.
int most_lanes(const transport::Placement& placement, int first_seat) {
  std::size_t peers = 1;
  const Routes routes = Routes::between_machines(placement, placement.machines() / 2);
  for (const RouteStage& stage : routes.stages())
    peers = std::max(peers, stage.subgroups.size() - 1);
  return std::clamp<int>(kMostLanes / (peers * peers), 1, fewest_seats(placement) - first_seat);
}

/// Where each field of each node of a packed forest is.
std::vector<const std::byte*> states_in(const Packing& packing, const std::byte* forest,
                                        std::size_t nodes) {
  std::vector<const std::byte*> states;
  for (std::size_t node = 0; node < nodes; ++node)
    for (std::size_t f = 0; f < packing.count(); ++f)
      states.push_back(forest + node * packing.bytes() + packing.offset(f));
  return states;
}

}  // namespace

AllReduce::AllReduce(transport::Endpoint& endpoint, const Ownership& ownership, Seats seats)
    : endpoint_(endpoint),
      most_bytes_to_swap_(most_bytes_to_swap(endpoint.placement(), ownership)),
      first_lane_seat_(
          seats == Seats::all_but_the_first && fewest_seats(endpoint.placement()) > 1 ? 1 : 0),
      most_lanes_(most_lanes(endpoint.placement(), first_lane_seat_)),
      has_one_tile_(ownership.tiles_of(endpoint.rank()).size() == 1),
      own_fold_(TreeFold::of_tiles(ownership.tiles_of(endpoint.rank()), ownership.tiles())),
      local_(endpoint, ownership, own_fold_),
      machines_(endpoint,
                Routes::between_machines(endpoint.placement(), endpoint.machine(), endpoint.seat()),
                ownership.tiles(),
                [&](Run machines) {
                  return forest_of_machines(endpoint.placement(), ownership, machines);
                }),
      workers_(endpoint, Routes::between_workers(endpoint.placement(), endpoint.rank()),
               ownership.tiles(),
               [&](Run ranks) { return cover(ownership.tiles_of(ranks), ownership.tiles()); }) {}

bool AllReduce::gains_by_starting_early(const Field& field) {
  return field.parts > 1 && field.bytes() >= kLeastBytesToSlice && field.bytes() < kLongBytes;
}

void AllReduce::start(std::span<const Field> fields) {
  endpoint_.check_lockstep([&] {
    std::string sizes;
    for (const Field& field : fields) sizes += std::to_string(field.bytes()) + " bytes ";
    return sizes;
  });
  short_.clear();
  long_.clear();
  for (const Field& field : fields) {
    if (field.parts > 1 && field.bytes() >= kLongBytes && endpoint_.size() > 1) {
      long_.push_back(&field);
    } else if (field.bytes() > 0) {
      short_.add(field);
    }
  }
  if (short_.count() == 0) return;
  lanes_.clear();
  if (endpoint_.placement().machines() > 1)
    cut_into_slices(short_, is_worth_slicing(short_) ? most_lanes_ : 1, kLeastLaneBytes, lanes_);
  for (Slice& slice : lanes_) slice.seat += first_lane_seat_;
  own_lane_ = slices_of(lanes_, endpoint_.seat());
  if (local_.arrive(short_, lanes_))
    duty_ = Duty::help;
  else if (!own_lane_.empty() && swaps())
    duty_ = Duty::start_lane;
  if (duty_ != Duty::none) endpoint_.begin_errand(*this);
}

void AllReduce::finish() {
  if (short_.count() > 0) finish_short_fields();
  for (const Field* field : long_) combine_long_field(*field);
}

bool AllReduce::advance() {
  const Duty before = duty_;
  if (duty_ == Duty::help && local_.try_to_help(short_))
    duty_ = !own_lane_.empty() && swaps() ? Duty::start_lane : Duty::none;
  if (duty_ == Duty::start_lane && local_.has_forest()) {
    machines_.start_swap(lane_, open_lane());
    duty_ = Duty::swap;
  }
  if (duty_ == Duty::swap) {
    if (const std::byte* const result = machines_.advance_swap(lane_)) {
      lane_.unpack_results(result);
      local_.announce_results();
      duty_ = Duty::none;
    }
  }
  if (duty_ == before) return false;
  if (duty_ == Duty::none) endpoint_.end_errand(*this);
  return true;
}

void AllReduce::finish_short_fields() {
  // A wait names the worker on another machine whose death would end it.
  const auto awaited = [this] { return duty_ == Duty::swap ? machines_.awaited() : Rank(-1); };
  while (duty_ != Duty::none) {
    const Rank rank = awaited();
    endpoint_.wait_until(
        [&] {
          advance();
          return duty_ == Duty::none || awaited() != rank;
        },
        rank);
  }
  if (lanes_.empty()) return local_.take_results(short_);
  if (!own_lane_.empty() && !swaps()) {
    const std::byte* const forest = open_lane();
    machines_.scatter_and_gather(lane_, states_in(lane_, forest, local_.nodes()));
    local_.announce_results();
  }
  if (!own_lane_.empty()) endpoint_.flush();
  local_.take_results(short_, lanes_);
}

const std::byte* AllReduce::open_lane() {
  const std::span<const Slice> lane = own_lane_;
  lane_fields_.clear();
  for (const Slice& slice : lane) {
    const Field& field = short_.field(slice.field);
    lane_fields_.push_back({.parts = slice.parts.size(),
                            .part_bytes = field.part_bytes,
                            .combine = std::cref(field.combine)});
  }
  lane_.clear();
  for (const Field& field : lane_fields_) lane_.add(field);

  const std::byte* const forest = local_.forest(short_, lane, lane_);
  std::byte* const results = local_.room_for_results(short_);
  for (std::size_t i = 0; i < lane.size(); ++i) lane_fields_[i].result = results + lane[i].offset;
  return forest;
}

void AllReduce::combine_long_field(const Field& field) {
  const std::size_t strips = std::min(field.parts, (field.bytes() + kStripBytes - 1) / kStripBytes);
  std::vector<std::byte> forest;
  for (std::size_t number = 0; number < strips; ++number) {
    const Share parts =
        share_of({0, static_cast<int>(strips)}, static_cast<int>(number), field.parts);
    Field strip = field;
    strip.parts = parts.size();
    strip.states += parts.begin * field.part_bytes;
    strip.result += parts.begin * field.part_bytes;
    Packing packing;
    packing.add(strip);
    if (has_one_tile_) {
      workers_.scatter_and_gather(packing, {strip.states});
      continue;
    }
    forest.resize(own_fold_.registers() * packing.bytes());
    packing.fold_tiles(own_fold_, forest.data());
    workers_.scatter_and_gather(packing,
                                states_in(packing, forest.data(), own_fold_.outputs().size()));
  }
  endpoint_.flush();
}

}  // namespace tessel::collectives
