#include "runtime/fetching_sweeper.h"

#include <algorithm>
#include <bit>
#include <unordered_set>

#include "base/scramble.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/queries/route.h"

namespace tessel::runtime {
namespace {

/// With more than this share of the arrays wanted on one worker, copies are no worse.
const double kMostHeld = threshold(0.5, 1.0);

/// Reads that each depend on the one before take a pass each. After some, the search goes on only
/// while it has wasted less than copies would cost, which is reckoned in look-ups.
const int kFreePasses = threshold(10, 3);
const std::int64_t kCostOfCopiedElement = 16, kCostOfRound = threshold<std::int64_t>(1 << 14, 16);
/// Each pass plans its route afresh, and fetches again all that is wanted.
const std::int64_t kCostOfWantedElement = threshold<std::int64_t>(4 * kCostOfCopiedElement, 1);
/// Waste is carried from run to run, or a chain that keeps changing would cost a copy in each,
/// though one copy might serve them all. This many runs write off as much as a copy costs.
constexpr std::int64_t kRunsPerCopy = 64;

/// A pass ends early once a thread has made this many look-ups in vain, for each element.
const double kMostInVain = threshold(4.0, 0.5);

/// A loop may go on after a miss, to find more. It is on false values, so it must be cut short.
std::int64_t trips_after_a_miss(int pass) { return std::int64_t{256} << 3 * std::min(pass, 4); }

}  // namespace

/// Those elements of one array that other workers own, and this one has asked for.
class FetchingSweeper::RemoteElements {
 public:
  /// Brings their values up to date. Collective.
  void refresh(collectives::Team& team, const dense::Array& array) {
    if (array.shared_layout() != layout_) start_afresh(*this);
    layout_ = array.shared_layout();
    source_ = &array;
    if (must_plan_ || (route_ && !route_->serves(array))) {
      seal_of_values_.open();
      route_ = std::make_unique<sparse::RouteToTables>(team, array, [&](int tile, const auto& add) {
        const dense::Box all = array.region().box();
        for (std::size_t i = 0; tile == 0 && i < positions_.size(); ++i)
          add(all.position_at(positions_[i]));
      });
      must_plan_ = false;
      version_ = 0;
    }
    if (!route_) return;
    if (version_ == 0 || version_ != array.version()) {
      seal_of_values_.open();
      values_ = route_->start(array).front();
      route_->finish();
      version_ = array.version();
    }
    seal_of_places_.use("a list of the elements that a function reads",
                        [this](Flat& flat) { flat(positions_, places_); });
    seal_of_values_.use("a copy of the elements that a function reads",
                        [this](Flat& flat) { add_buffer(flat, route_->memory()); });
  }

  const dense::Array& source() const { return *source_; }
  std::int64_t size() const { return positions_.size(); }
  const char* find(std::int64_t position) const {
    const Place& place = places_[entry_for(position)];
    return place.position == position ? values_ + place.number * source_->element_bytes() : nullptr;
  }

  /// Notes what this worker has missed. If it is called on one worker, it must be on all.
  std::unordered_set<std::int64_t> missed;
  void ask_for_missed(bool is_first_pass) {
    seal_of_places_.open();
    // What is read may change from run to run, so now and then all is forgotten.
    if (is_first_pass && size() >= most_kept_) {
      positions_.clear();
      most_kept_ = 0;
    }
    positions_.insert(positions_.end(), missed.begin(), missed.end());
    missed = std::unordered_set<std::int64_t>();
    std::ranges::sort(positions_);
    places_.assign(std::bit_ceil(2 * positions_.size() + 1), {});
    for (std::size_t i = 0; i < positions_.size(); ++i)
      places_[entry_for(positions_[i])] = {positions_[i], i};
    must_plan_ = true;
  }
  void note_complete() {
    if (most_kept_ == 0) most_kept_ = 2 * size();
  }

 private:
  struct Place {
    std::int64_t position = -1;
    std::size_t number = 0;
  };

  /// The entry of `places_` that has this position, or else the empty one where it would go.
  std::size_t entry_for(std::int64_t position) const {
    const std::size_t mask = places_.size() - 1;
    std::size_t entry = scramble(position) & mask;
    while (places_[entry].position != position && places_[entry].position >= 0)
      entry = (entry + 1) & mask;
    return entry;
  }

  const dense::Array* source_ = nullptr;
  dense::SharedLayout layout_;
  std::vector<std::int64_t> positions_;  // Row-major, rising.
  std::vector<Place> places_{1};         // A hash table in one piece, so that it can be sealed.
  std::int64_t most_kept_ = 0;
  bool must_plan_ = false;
  std::unique_ptr<sparse::RouteToTables> route_;
  const char* values_ = nullptr;
  std::uint64_t version_ = 0;
  DerivedSeal seal_of_places_, seal_of_values_;
};

/// What one thread looks up one array through.
struct alignas(64) FetchingSweeper::Finder : kernel::Fetcher {
  Finder(const RemoteElements& remote, std::int64_t pass_trips, std::int64_t most_in_vain)
      : Fetcher{},
        remote(remote),
        all(remote.source().region().box()),
        size(all.size()),
        tile(&remote.source().tiles().front()),
        most_in_vain(most_in_vain),
        zeros(remote.source().element_bytes(), Contents::zeros) {
    find = [](kernel::Fetcher* self, std::int64_t position) {
      return static_cast<Finder*>(self)->element_at(position);
    };
    trips_after_a_miss = pass_trips;
    for (std::int64_t step = 1, d = all.rank; d-- > 0; step *= all.extent(d)) steps[d] = step;
  }

  const char* element_at(std::int64_t position) {
    if (position < 0 || position >= size) return zeros.data();  // A check has failed.
    if (first_miss && look_ups - *first_miss > most_in_vain) return nullptr;
    const dense::Point at = all.rank == 1 ? dense::Point{position} : all.position_at(position);
    if (tile->box.contains(at)) return in_own_row(position, at);
    if (const char* value = remote.find(position)) return value;
    const dense::Array& array = remote.source();
    if (const TileId owner = array.layout().owner(at); array.owned().contains(owner)) {
      tile = &array.tile(owner);
      return in_own_row(position, at);
    }
    missed.insert(position);
    if (!first_miss) first_miss = look_ups;
    return nullptr;
  }

  const char* in_own_row(std::int64_t position, const dense::Point& at) {
    const int last = all.rank - 1;
    const std::int64_t before = at[last] - tile->box.low[last];
    const char* const element = tile->patch.at(at);
    first_at_hand = position - before;
    count_at_hand = tile->box.extent(last);
    at_hand = element - before * remote.source().element_bytes();
    return element;
  }

  const RemoteElements& remote;
  const dense::Box all;
  const std::int64_t size;
  const dense::Tile* tile;  // The last that had what was wanted.
  const std::int64_t most_in_vain;
  std::optional<std::int64_t> first_miss;  // Which of this block's look-ups that was.
  Buffer zeros;
  std::unordered_set<std::int64_t> missed;
};

/// One thread, during one pass.
struct alignas(64) FetchingSweeper::Searcher {
  std::vector<std::unique_ptr<Finder>> finders;  // By array,
  std::vector<kernel::Fetcher*> fetchers;        // and the same for the kernel.
  std::vector<BlockName> finished;
  std::int64_t useful = 0, in_vain = 0;
};

FetchingSweeper::FetchingSweeper(Worker& worker, const plan::Sweep& sweep)
    : worker_(worker),
      step_(*sweep.fetching),
      sweeper_(worker, sweep,
               [this](Workspace& workspace, TileId tile, std::int64_t number, const auto& run) {
                 try_block(workspace, {tile, number}, run);
               }) {}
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

  finished_.clear();
  useful_ = 0;
  wasted_ = std::max<std::int64_t>(0, wasted_ - kCostOfCopiedElement * elements / kRunsPerCopy);
  for (int pass = 0;; ++pass) {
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

void FetchingSweeper::try_block(Workspace& workspace, BlockName name,
                                const std::function<void()>& run) {
  Searcher& searcher = searchers_[&workspace - worker_.workspaces.data()];
  if (finished_.contains(name) || searcher.in_vain > searcher.finders[0]->most_in_vain) return;
  run();
  bool has_missed = false;
  std::int64_t look_ups = 0;
  for (const auto& finder : searcher.finders) {
    has_missed |= std::exchange(finder->first_miss, std::nullopt).has_value();
    look_ups += std::exchange(finder->look_ups, 0);
  }
  if (has_missed) searcher.in_vain += look_ups;
  if (has_missed || workspace.first_trap) return;  // A trap is forgotten, so it must be met again.
  searcher.useful += look_ups;
  searcher.finished.push_back(name);
}

std::vector<std::int64_t> FetchingSweeper::run_once(int pass, std::int64_t elements) {
  searchers_ = std::vector<Searcher>(worker_.workspaces.size());
  for (std::size_t thread = 0; Searcher & searcher : searchers_) {
    for (const auto& array : arrays_) {
      searcher.finders.push_back(
          std::make_unique<Finder>(*array, trips_after_a_miss(pass), kMostInVain * elements));
      searcher.fetchers.push_back(searcher.finders.back().get());
    }
    worker_.workspaces[thread++].context.fetchers = searcher.fetchers.data();
  }
  sweeper_.run({});
  for (Workspace& workspace : worker_.workspaces) workspace.context.fetchers = nullptr;

  for (const Searcher& searcher : std::exchange(searchers_, {})) {
    useful_ += searcher.useful;
    wasted_ += searcher.in_vain;
    finished_.insert(searcher.finished.begin(), searcher.finished.end());
    for (std::size_t i = 0; i < arrays_.size(); ++i)
      arrays_[i]->missed.merge(searcher.finders[i]->missed);
  }
  std::int64_t wanted = 0;
  std::vector<std::int64_t> lacks;
  for (const auto& array : arrays_) {
    lacks.push_back(!array->missed.empty());
    wanted += array->size() + array->missed.size();
  }
  const bool has_missed = std::ranges::count(lacks, 1);
  if (has_missed) wasted_ += kCostOfRound + kCostOfWantedElement * wanted;
  const bool is_too_dear =
      pass + 1 >= kFreePasses && wasted_ > kCostOfCopiedElement * elements + 2 * useful_;
  lacks.push_back(has_missed && (is_too_dear || wanted > kMostHeld * elements));
  worker_.team.count_round();
  collectives::combine_each(worker_.team, std::span(lacks), std::bit_or());
  return lacks;
}

}  // namespace tessel::runtime
