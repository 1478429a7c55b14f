#include "cluster/node/held_copy.h"

#include <fmt/format.h>

#include "base/show_bytes.h"
#include "cluster/checkpoint/reclaim.h"

#include "cluster/checkpoint/trace.h"
namespace tessel::node {

using checkpoint::Planner;
using checkpoint::Write;

HeldCopy::HeldCopy(std::shared_ptr<CopyStore> store, checkpoint::CopyName name)
    : store_(std::move(store)),
      name_(name),
      writer_(std::make_shared<checkpoint::CopyWriter>(store_->directory / name.file_name(),
                                                       store_->other_disks,
                                                       std::bind_front(&HeldCopy::reclaim, this))) {
}

void HeldCopy::begin(const checkpoint::CheckpointId& from, checkpoint::Origins origins,
                     const std::function<void()>& after_each_part) {
  from_ = from;
  // The others are of attempts that failed, or of checkpoints that can no longer be chosen.
  store_->open.let_go(
      [&](checkpoint::Epoch epoch) { return epoch < name_.epoch && epoch != from.epoch; });
  store_->open.mend();
  store_->open.keep(name_.epoch, writer_);
  std::optional<Planner> planner = from.iteration == 0 ? Planner(name_.tiles) : adopt();
  if (!planner) {
    const auto own = checkpoint::origins_in(store_->directory, from.epoch);
    origins.nearest.insert(origins.nearest.begin(), own.begin(), own.end());
    planner = checkpoint::gather(
        from, name_.tiles, origins,
        [this](const Write& one) {
          write({&one, 1});
        },
        [&] {
          expect_open();
          after_each_part();
        });
  }
  std::lock_guard lock(planning_);
  planner_ = std::move(planner);
  begun_.notify_all();
}

std::optional<Planner> HeldCopy::adopt() try {
  { std::lock_guard earlier_writes_have_ended(store_->writing); }
  const auto file = store_->directory / checkpoint::CopyName{from_.epoch, name_.tiles}.file_name();
  const auto found = checkpoint::find_intact(file, from_, [this](const auto& read) {
    expect_open();
    Activity::Scope busy(*store_->activity);
    read();
  });
  if (!found) return std::nullopt;
  std::shared_lock writing(store_->writing);
  std::lock_guard alone(store_->reclaiming);
  expect_open();
  if (!checkpoint::link_copy(file, name_.file_name(), store_->other_disks)) return std::nullopt;
  writer_->take_over(file);
  return Planner(*found);
} catch (const WorldError& error) {
  throw DiskTrouble(error.what());
}

void HeldCopy::add(const checkpoint::Parcel& parcel, std::span<const std::byte> bytes,
                   const std::shared_ptr<const void>& owner) {
  std::unique_lock lock(planning_);
  begun_.wait(lock, [this] { return planner_ || is_closed_; });
  expect_open();
  waiting_.push_back({parcel, bytes, owner});
  std::vector<Write> writes = plan_waiting();
  lock.unlock();
  queue_.push(std::move(writes));
}

void HeldCopy::note_saved(std::int64_t iteration) {
  std::unique_lock lock(planning_);
  if (unsaved_ != iteration) return;
  unsaved_.reset();
  std::vector<Write> writes = plan_waiting();
  lock.unlock();
  queue_.push(std::move(writes));
}

/// Each worker's parcels come in order, so the first that waits is of the earliest checkpoint.
std::vector<Write> HeldCopy::plan_waiting() {
  std::vector<Write> writes;
  if (!waiting_.empty() && knob("GATHER", waiting_[0].parcel.checkpoint.iteration)) {
    int tiles = 0;
    for (auto& one : waiting_) tiles += one.parcel.checkpoint == waiting_[0].parcel.checkpoint ? one.parcel.tiles : 0;
    if (tiles < name_.tiles.end - name_.tiles.begin) return {};
  }
  for (checkpoint::bulk::Delivery& one : std::exchange(waiting_, {})) {
    if (!unsaved_) unsaved_ = one.parcel.checkpoint.iteration;
    if (unsaved_ == one.parcel.checkpoint.iteration)
      std::ranges::move(planner_->add(one.parcel, one.bytes, one.owner),
                        std::back_inserter(writes));
    else
      waiting_.push_back(std::move(one));
  }
  return writes;
}

std::optional<std::int64_t> HeldCopy::write_until_synced() {
  while (true) {
    const std::vector<Write> run = queue_.pop();
    if (run.empty()) return std::nullopt;
    if (!write(run)) continue;
    control_knobs(run.front().iteration);
    trace("synced", run.front().iteration);
    if (knob("THIRD", run.front().iteration)) note_saved(run.front().iteration);
    return run.front().iteration;
  }
}

bool HeldCopy::write(std::span<const Write> run) try {
  std::shared_lock writing(store_->writing);
  expect_open();
  Activity::Scope busy(*store_->activity);
  for (const Write& write : run) {
    store_->activity->bytes += write.bytes.size();
    if (write.checkpoint_bytes > 0 && write.iteration > from_.iteration) reserve_for(write);
  }
  return writer_->write(run);
} catch (const WorldError& error) {
  throw DiskTrouble(error.what());
}

/// Pieces that never change are stored once, so two checkpoints may take little more than one. But
/// a recovery may have to hold a share that it is handing on beside the one that it takes, and even
/// those pieces are renewed in the end. So no save is announced without room for two whole ones.
void HeldCopy::reserve_for(const Write& last) try {
  writer_->reserve(claimed_bytes_ = 2 * last.checkpoint_bytes, last.iteration);
} catch (const WorldError& error) {
  throw WorldError(fmt::format("{}. Each machine needs about {} of scratch for this job",
                               error.what(), show_bytes(4 * last.checkpoint_bytes)));
}

/// No worker passes the iteration that it began from until that has been saved again.
void HeldCopy::reclaim(std::int64_t writing) {
  std::lock_guard alone(store_->reclaiming);
  // A copy that a cleaner has removed takes room for as long as it is open.

  store_->open.let_go([&](checkpoint::Epoch epoch) { return epoch < name_.epoch; });
  checkpoint::reclaim(store_->directory, store_->other_disks, name_.epoch,
                      writing > from_.iteration ? checkpoint::CheckpointId() : from_);
}

void HeldCopy::expect_open() const {
  if (is_closed_) throw WorldError("the epoch has ended");
}

void HeldCopy::close() {
  is_closed_ = true;
  writer_->finish();
  queue_.close();
  std::lock_guard lock(planning_);
  begun_.notify_all();
}

}  // namespace tessel::node
