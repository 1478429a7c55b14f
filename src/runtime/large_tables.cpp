#include "runtime/large_tables.h"

#include <algorithm>

#include "base/errors.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/access.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime {
namespace {

/// With more than this share of a copy wanted on one worker, the copy is no worse.
const double kMostHeld = threshold(0.5, 1.0);

/// Reads that each depend on the one before take a trial each. After some, the search goes on only
/// while it has wasted less than copies would cost, which is reckoned in look-ups.
const int kFreeTrials = threshold(10, 3);
constexpr double kCostOfSentElement = 16, kCostOfLocalElement = 0.5;
const double kCostOfRound = threshold<double>(1 << 14, 16);
/// Each trial plans its route afresh, and fetches again all that is wanted.
const double kCostOfWantedElement = threshold(4 * kCostOfSentElement, 1.0);
/// Waste is carried from run to run, or a chain that keeps changing would cost a copy in each,
/// though one copy might serve them all. This many runs write off as much as a copy costs.
constexpr double kRunsPerCopy = 64;

/// A trial ends early once a thread has made this many look-ups in vain, for each element.
const double kMostInVain = threshold(4.0, 0.5);

/// A loop may go on after a miss, to find more. It is on false values, so it must be cut short.
std::int64_t trips_after_a_miss(int pass) { return std::int64_t{256} << 3 * std::min(pass, 4); }

/// Larger copies are made for each run, since many sweeps may have one, and many run only once.
constexpr double kMostKeptBytes = 0x1p30, kMostKeptAfterOneRun = 0x1p26;

double bytes_of(const TableReach& reach, const Instance& array) {
  return double(reach.box.size()) * double(array.format.element_bytes);
}

}  // namespace

bool LargeTables::bind(std::uint32_t operand, const Instance& array) {
  tables_.erase(operand);
  if (!sweep_.search) return false;
  const std::vector<plan::Search::Table>& all = sweep_.search->tables;
  const auto table = std::ranges::find(all, operand, &plan::Search::Table::operand);
  if (table == all.end()) return false;
  const TableReach reach = reach_of(worker_, sweep_, *table, array);
  if (reach.way == TableReach::Way::by_tile) return false;
  tables_[operand].reach = reach;
  return true;
}

std::size_t LargeTables::copied_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [operand, table] : tables_) bytes += table.copy ? table.copy->bytes() : 0;
  return bytes;
}

void LargeTables::open(std::span<Instance* const> arrays, std::span<kernel::View> views) {
  views_ = views;
  is_searching_ = false;
  bool has_changed = false;
  for (auto& [operand, table] : tables_) {
    table.array = arrays[operand];
    has_changed |= table.is_searched() &&
                   std::exchange(table.version, table.array->version()) != table.array->version();
  }
  if (has_changed) rent_ = 0;
  const bool takes_copies = std::exchange(owes_copies_, false) && !has_changed;
  for (auto& [operand, table] : tables_) {
    if (takes_copies && table.reach.may_rent) table.reach.way = TableReach::Way::shared;
    is_searching_ |= table.is_searched();
  }
  make_ready();
  if (!is_searching_) return;
  if (forms_.empty())
    for (const auto& [usual, other] : sweep_.search.value().kernels)
      forms_.emplace(worker_.kernels.block_kernel(usual), worker_.kernels.block_kernel(other));
  outer_.clear();
  for (const Workspace& workspace : worker_.workspaces) outer_.push_back(workspace.context.search);
  useful_ = 0;
  wasted_ = std::max(0.0, wasted_ - cost_of_copies() / kRunsPerCopy);
  make_finders();
}

void LargeTables::make_ready() {
  std::vector<dense::SharedCopy::Use> copies;
  for (auto& [operand, table] : tables_) {
    const Instance& array = *table.array;
    dense::Patch patch = dense::Patch::packed(nullptr, table.reach.box, array.format.element_bytes);
    if (table.is_searched()) {
      table.found.refresh(worker_.team, array);
    } else {
      if (!table.copy) {
        start_afresh(table.found);
        table.copy.emplace(worker_.team, array.dense.value(), table.reach.box,
                           sweep_.operands[operand].name);
      }
      copies.push_back({*table.copy, array.dense.value()});
      patch = table.copy->patch();
    }
    const kernel::View view = view_of(patch, table.reach.positions);
    for (std::size_t i = operand; i < views_.size(); i += sweep_.operands.size()) views_[i] = view;
  }
  dense::SharedCopy::refresh(worker_.team, copies);
}

void LargeTables::make_finders() {
  searchers_ = std::vector<Searcher>(worker_.workspaces.size());
  for (std::size_t thread = 0; Searcher & searcher : searchers_) {
    searcher.fetchers.resize(sweep_.operands.size());
    for (auto& [operand, table] : tables_)
      if (table.is_searched())
        searcher.fetchers[operand] =
            &searcher.finders.try_emplace(operand, *table.array, table.reach.box, table.found)
                 .first->second;
    searcher.search.fetchers = searcher.fetchers.data();
    Workspace& workspace = worker_.workspaces[thread++];
    workspace.context.search = &searcher.search;
    workspace.memo.forget();
  }
}

/// After a trap the values are stand-ins, and may lead anywhere. And a scan's trial goes by other
/// boxes than its run, which may then read more where a mask is false.
void LargeTables::require_no_miss() const {
  const auto* lines = std::get_if<plan::Lines>(sweep_.stages[0].actions.data());
  if ((lines != nullptr && lines->scan) || worker_.traps.first_noted() ||
      std::ranges::any_of(worker_.workspaces, [](auto& own) { return bool(own.first_trap); }))
    return;
  for (const auto& [operand, table] : tables_)
    TESSEL_CHECK(missed_of(operand).empty(),
                 "a sweep read an element that its trial did not, as it may if an `extern fn` "
                 "gives different results for the same arguments");
}

void LargeTables::close() {
  const double most_kept = std::exchange(has_run_, true) ? kMostKeptBytes : kMostKeptAfterOneRun;
  for (auto& [operand, table] : tables_)
    if (table.copy && bytes_of(table.reach, *table.array) > most_kept) table.copy.reset();
  if (!is_searching_) return;
  require_no_miss();
  searchers_.clear();
  for (std::size_t thread = 0; Workspace & workspace : worker_.workspaces)
    workspace.context.search = outer_[thread++];
}

void LargeTables::begin_trial(int pass) {
  const bool stops = sweep_.search.value().has_harmful_steps;
  const auto most_in_vain = std::int64_t(std::min(kMostInVain * searched_elements(), 0x1p62));
  for (std::size_t thread = 0; Searcher & searcher : searchers_) {
    searcher.search.trips_after_a_miss = trips_after_a_miss(pass);
    kernel::Trap* const trap = &worker_.workspaces[thread++].trap;
    for (auto& [operand, finder] : searcher.finders)
      finder.begin_trial(stops ? trap : nullptr, most_in_vain);
  }
}

bool LargeTables::is_in_vain(const Workspace& workspace) const {
  const Searcher& searcher = searchers_[&workspace - worker_.workspaces.data()];
  return double(searcher.in_vain) > kMostInVain * searched_elements();
}

bool LargeTables::has_missed(Workspace& workspace) {
  Searcher& searcher = searchers_[&workspace - worker_.workspaces.data()];
  bool has_missed = false;
  std::int64_t look_ups = 0;
  for (auto& [operand, finder] : searcher.finders) {
    has_missed |= finder.take_miss();
    look_ups += std::exchange(finder.look_ups, 0);
  }
  (has_missed ? searcher.in_vain : searcher.useful) += look_ups;
  searcher.search.has_missed = false;
  if (has_missed) workspace.memo.forget();
  return has_missed;
}

std::vector<std::int64_t> LargeTables::missed_of(std::uint32_t operand) const {
  std::vector<std::int64_t> all;
  for (const Searcher& searcher : searchers_)
    if (const auto finder = searcher.finders.find(operand); finder != searcher.finders.end())
      all.insert(all.end(), finder->second.missed().begin(), finder->second.missed().end());
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  return all;
}

void LargeTables::search(std::uint32_t stage, const std::function<void(bool)>& trial) {
  const auto is_searched_in_stage = [&](const auto& one) {
    return one.second.is_searched() && sweep_.operands[one.first].stage == stage;
  };
  worker_.note_trap();
  bool has_forgotten = false;
  for (int pass = 0; std::ranges::any_of(tables_, is_searched_in_stage); ++pass) {
    require_no_miss();
    make_finders();
    begin_trial(pass);
    const Trap first = worker_.traps.first_noted();
    trial(std::exchange(has_forgotten, false));
    worker_.traps.go_back_to(first);

    // For each table, whether anybody has missed an element; and then three more votes.
    std::vector<std::vector<std::int64_t>> missed;
    std::vector<std::int64_t> votes;
    std::int64_t wanted = 0;
    double bytes = 0;
    for (const auto& [operand, table] : tables_) {
      votes.push_back(missed.emplace_back(missed_of(operand)).empty() ? 0 : 1);
      wanted += table.found.size() + std::ssize(missed.back());
      if (table.is_searched() && table.reach.may_copy) bytes += bytes_of(table.reach, *table.array);
    }
    static const double room = double(memory_limit()) / 2;
    const bool has_missed = std::ranges::count(votes, 1) > 0;
    const bool are_better = are_copies_better(pass, has_missed, wanted);
    votes.insert(votes.end(), {are_better, rent_ > cost_of_copies(), bytes > room});
    worker_.team.count_round();
    collectives::combine_each(worker_.team, std::span(votes), std::bit_or());
    const auto verdicts = std::span(votes).last(3);
    const bool wants_copies = verdicts[0], has_paid_enough = verdicts[1], lacks_room = verdicts[2];

    if (std::ranges::count(std::span(votes).first(tables_.size()), 1) == 0) {
      for (auto& [operand, table] : tables_) table.found.note_complete();
      owes_copies_ |= has_paid_enough;
      make_finders();
      return;
    }
    for (std::size_t i = 0; auto& [operand, table] : tables_) {
      if (wants_copies && !lacks_room && table.reach.may_copy)
        table.reach.way = TableReach::Way::shared;
      else if (votes[i] != 0)
        has_forgotten |= table.found.ask_for(missed[i], pass == 0);
      ++i;
    }
    make_ready();
    make_finders();
  }
}

double LargeTables::searched_elements() const {
  double elements = 0;
  for (const auto& [operand, table] : tables_)
    if (table.is_searched()) elements += double(table.reach.box.size());
  return elements;
}

/// For each worker.
double LargeTables::cost_of_copies() const {
  return (are_copies_local(worker_.team) ? kCostOfLocalElement : kCostOfSentElement) *
         searched_elements() / worker_.team.endpoint().seats();
}

/// Also enters the trial in the accounts.
bool LargeTables::are_copies_better(int pass, bool has_missed, std::int64_t wanted) {
  double useful = 0, wasted = 0;
  for (Workspace& workspace : worker_.workspaces) this->has_missed(workspace);
  for (const Searcher& searcher : searchers_) {
    useful += double(searcher.useful);
    wasted += double(searcher.in_vain);
  }
  if (has_missed) wasted += kCostOfRound + kCostOfWantedElement * double(wanted);
  useful_ += useful;
  wasted_ += wasted;
  rent_ += useful + wasted + kCostOfRound;
  const bool is_too_dear =
      are_copies_local(worker_.team)
          ? useful_ + wasted_ > cost_of_copies()
          : pass + 1 >= kFreeTrials && wasted_ > cost_of_copies() + 2 * useful_;
  const double held = searched_elements() / worker_.team.endpoint().seats();
  return has_missed && (is_too_dear || double(wanted) > kMostHeld * held);
}

}  // namespace tessel::runtime
