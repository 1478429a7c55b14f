#include "runtime/fetching_sweeper.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/queries/route.h"

namespace tessel::runtime {
namespace {

/// A loop whose every read depends on the one before would need a pass for each trip.
constexpr int kMostPasses = 10;
/// A look-up costs several times as much as one in a copy. With more than this many for each
/// element of the arrays on one worker, or with half of them wanted there, copies are better.
const std::int64_t kMostLookUpsPerElement = threshold<std::int64_t>(4, 100);
const double kMostHeld = threshold(0.5, 1.0);

/// A loop may go on after a miss, to find more. It is on false values, so it must be cut short.
std::int64_t trips_after_a_miss(int pass) { return std::int64_t{256} << std::min(3 * pass, 12); }

}  // namespace

/// Those elements of one array that other workers own, and this one has asked for.
class FetchingSweeper::RemoteElements {
 public:
  /// Brings their values up to date. Collective.
  void refresh(collectives::Team& team, const dense::Array& array) {
    if (array.shared_layout() != layout_) *this = {};
    layout_ = array.shared_layout();
    source_ = &array;
    if (must_plan_ || (route_ && !route_->serves(array))) {
      route_ = std::make_unique<sparse::RouteToTables>(team, array, [&](int tile, const auto& add) {
        const dense::Box all = array.region().box();
        for (std::size_t i = 0; tile == 0 && i < positions_.size(); ++i)
          add(all.position_at(positions_[i]));
      });
      must_plan_ = false;
      version_ = 0;
    }
    if (!route_ || (version_ != 0 && version_ == array.version())) return;
    values_ = route_->start(array).front();
    route_->finish();
    version_ = array.version();
  }

  const dense::Array& source() const { return *source_; }
  std::int64_t size() const { return positions_.size(); }
  const char* find(std::int64_t position) const {
    const auto found = places_.find(position);
    return found == places_.end() ? nullptr : values_ + found->second * source_->element_bytes();
  }

  /// Notes what this worker has missed. If it is called on one worker, it must be on all.
  std::unordered_set<std::int64_t> missed;
  void ask_for_missed(bool is_first_pass) {
    // What is read may change from run to run, so now and then all is forgotten.
    if (is_first_pass && size() >= most_kept_) {
      positions_.clear();
      most_kept_ = 0;
    }
    positions_.insert(positions_.end(), missed.begin(), missed.end());
    missed = std::unordered_set<std::int64_t>();
    std::ranges::sort(positions_);
    places_.clear();
    for (std::size_t i = 0; i < positions_.size(); ++i) places_[positions_[i]] = i;
    must_plan_ = true;
  }
  void note_complete() {
    if (most_kept_ == 0) most_kept_ = 2 * size();
  }

 private:
  const dense::Array* source_ = nullptr;
  dense::SharedLayout layout_;
  std::vector<std::int64_t> positions_;  // Row-major, rising.
  std::unordered_map<std::int64_t, std::size_t> places_;
  std::int64_t most_kept_ = 0;
  bool must_plan_ = false;
  std::unique_ptr<sparse::RouteToTables> route_;
  const char* values_ = nullptr;
  std::uint64_t version_ = 0;
};

/// What one thread looks up one array through.
struct alignas(64) FetchingSweeper::Finder : kernel::Fetcher {
  Finder(const RemoteElements& remote, std::int64_t pass_trips, std::int64_t most_look_ups)
      : remote(remote),
        all(remote.source().region().box()),
        size(all.size()),
        tile(&remote.source().tiles().front()),
        most_look_ups(most_look_ups),
        zeros(remote.source().element_bytes(), Contents::zeros) {
    find = [](kernel::Fetcher* self, std::int64_t position) {
      return static_cast<Finder*>(self)->element_at(position);
    };
    trips_after_a_miss = pass_trips;
    for (std::int64_t step = 1, d = all.rank; d-- > 0; step *= all.extent(d)) steps[d] = step;
  }

  const char* element_at(std::int64_t position) {
    if (position < 0 || position >= size) return zeros.data();  // A check has failed.
    if (++look_ups > most_look_ups) return nullptr;
    const dense::Point at = all.rank == 1 ? dense::Point{position} : all.position_at(position);
    if (tile->box.contains(at)) return tile->patch.at(at);
    if (const char* value = remote.find(position)) return value;
    const dense::Array& array = remote.source();
    if (const TileId owner = array.layout().owner(at); array.owned().contains(owner))
      return (tile = &array.tile(owner))->patch.at(at);
    missed.insert(position);
    return nullptr;
  }

  const RemoteElements& remote;
  const dense::Box all;
  const std::int64_t size;
  const dense::Tile* tile;  // The last that had what was wanted.
  std::int64_t look_ups = 0, most_look_ups;
  Buffer zeros;
  std::unordered_set<std::int64_t> missed;
};

FetchingSweeper::FetchingSweeper(Worker& worker, const plan::Sweep& sweep)
    : worker_(worker), step_(*sweep.fetching), sweeper_(worker, sweep) {}
FetchingSweeper::~FetchingSweeper() = default;

bool FetchingSweeper::run() {
  std::int64_t elements = 0;
  for (const plan::ArrayId id : step_.arrays) {
    const std::int64_t size = worker_.instances[id].region.size();
    if (size / worker_.team.tiles() > INT32_MAX) return false;  // No route could number them.
    elements += size;
  }
  if (worker_.team.size() == 1 || elements == given_up_on_) return false;
  while (arrays_.size() < step_.arrays.size())
    arrays_.push_back(std::make_unique<RemoteElements>());

  for (int pass = 0; pass < kMostPasses; ++pass) {
    for (std::size_t i = 0; i < arrays_.size(); ++i)
      arrays_[i]->refresh(worker_.team,
                          worker_.instances.dense(worker_.instances[step_.arrays[i]]));
    const Trap earlier = worker_.traps.first_noted();
    const std::vector<std::int64_t> lacks = run_once(pass, elements);
    if (std::ranges::max(lacks) == 0) {
      for (const auto& array : arrays_) array->note_complete();
      return true;
    }
    // An index that has missed something may yet fail, and come before one that has failed now.
    worker_.traps.go_back_to(earlier);
    if (lacks.back()) break;
    for (std::size_t i = 0; i < arrays_.size(); ++i)
      if (lacks[i]) arrays_[i]->ask_for_missed(pass == 0);
  }
  arrays_.clear();
  given_up_on_ = elements;
  return false;
}

std::vector<std::int64_t> FetchingSweeper::run_once(int pass, std::int64_t elements) {
  const std::int64_t most_look_ups = kMostLookUpsPerElement * elements;
  std::vector<std::unique_ptr<Finder>> finders;
  std::vector<kernel::Fetcher*> fetchers;  // By thread, then array.
  for (std::size_t thread = 0; thread < worker_.workspaces.size(); ++thread)
    for (const auto& array : arrays_) {
      finders.push_back(std::make_unique<Finder>(*array, trips_after_a_miss(pass), most_look_ups));
      fetchers.push_back(finders.back().get());
    }
  for (std::size_t thread = 0; Workspace & workspace : worker_.workspaces)
    workspace.context.fetchers = &fetchers[thread++ * arrays_.size()];
  sweeper_.run({});
  for (Workspace& workspace : worker_.workspaces) workspace.context.fetchers = nullptr;

  std::int64_t look_ups = 0, wanted = 0;
  for (std::size_t i = 0; i < finders.size(); ++i) {
    look_ups += finders[i]->look_ups;
    arrays_[i % arrays_.size()]->missed.merge(finders[i]->missed);
  }
  std::vector<std::int64_t> lacks;
  for (const auto& array : arrays_) {
    lacks.push_back(!array->missed.empty());
    wanted += array->size() + array->missed.size();
  }
  lacks.push_back(look_ups > most_look_ups || wanted > kMostHeld * elements);
  worker_.team.count_round();
  collectives::combine_each(worker_.team, std::span(lacks), std::bit_or());
  return lacks;
}

}  // namespace tessel::runtime
