#include "cluster/node/held_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/show_bytes.h"
#include "cluster/checkpoint/reclaim.h"
#include "cluster/checkpoint/store.h"

namespace tessel::node {

using checkpoint::Planner;
using checkpoint::Write;

namespace {

/// That a copy could take, since it is striped evenly.
std::uint64_t free_bytes(const CopyStore& store) {
  const auto free_at = [](const std::filesystem::path& directory) -> std::uint64_t {
    std::error_code error;  // A store's folder on another disk is made only when it is needed.
    const auto space = std::filesystem::space(directory.parent_path(), error);
    return error ? 0 : space.available;
  };
  std::uint64_t least = free_at(store.directory);
  for (const std::filesystem::path& other : store.other_disks)
    least = std::min(least, free_at(other));
  return least * (1 + store.other_disks.size());
}

}  // namespace

std::uint64_t room_for_copies(const CopyStore& store) {
  std::uint64_t held = 0;
  for (const std::filesystem::path& file : paths_in(store.directory))
    if (struct stat status{}; ::stat(file.c_str(), &status) == 0)
      held += status.st_blocks * S_BLKSIZE;
  return free_bytes(store) + held;
}

HeldCopy::HeldCopy(std::shared_ptr<CopyStore> store, checkpoint::CopyName name)
    : store_(std::move(store)),
      name_(name),
      writer_(std::make_shared<checkpoint::CopyWriter>(
          file(), store_->other_disks, std::bind_front(&HeldCopy::reclaim, this))) {}

void HeldCopy::begin(const checkpoint::CheckpointId& from, checkpoint::Origins origins, Use use,
                     const std::function<void()>& after_each_part) {
  from_ = from;
  // The others are of attempts that failed, or of checkpoints that can no longer be chosen.
  store_->open.let_go(
      [&](checkpoint::Epoch epoch) { return epoch < name_.epoch && epoch != from.epoch; });
  store_->open.mend();
  store_->open.keep(name_.epoch, writer_);
  std::optional<Planner> planner = from.is_start() ? Planner(name_.tiles) : adopt();
  std::shared_ptr<checkpoint::Backlog> backlog;
  if (!planner) {
    const auto own = checkpoint::origins_in(store_->directory, from.epoch);
    origins.nearest.insert(origins.nearest.begin(), own.begin(), own.end());
    checkpoint::Gathered gathered = checkpoint::gather(
        from, name_.tiles, origins,
        [this, use](const Write& one) {
          if (optional_bytes_ == 0) gathered_bytes_ += one.bytes.size();
          write({&one, 1}, use);
        },
        [&] {
          expect_open();
          after_each_part();
        },
        [this](std::uint64_t bytes) { return admit_optional(bytes, from_.point()); });
    planner = std::move(gathered.planner);
    backlog = gathered.backlog;
  }
  std::unique_lock lock(planning_);
  planner_ = std::move(planner);
  lock.unlock();
  plan_the_rest(take_over(backlog), std::move(origins.nearest));
  is_beginning_ = false;
  is_beginning_.notify_all();
}

/// Returns this copy's backlog: the one that was `gathered`, or else that of the adopted file.
std::shared_ptr<checkpoint::Backlog> HeldCopy::take_over(
    std::shared_ptr<checkpoint::Backlog> gathered) {
  const std::scoped_lock lock(store_->backlogs_mutex);
  std::erase_if(store_->backlogs,
                [this](const auto& entry) { return entry.first.epoch < from_.epoch; });
  if (!gathered) gathered = store_->backlogs[{from_.epoch, name_.tiles}];
  return store_->backlogs[name_] = gathered;
}

void HeldCopy::plan_the_rest(const std::shared_ptr<checkpoint::Backlog>& backlog,
                             std::vector<checkpoint::Origin> origins) try {
  const auto is_settled = [](const checkpoint::Owed& owed) { return owed.is_settled.load(); };
  if (!backlog || std::ranges::all_of(*backlog, is_settled)) return;
  std::erase_if(origins, [this](const auto& one) { return !one.tiles.overlaps(name_.tiles); });
  the_rest_ =
      checkpoint::fetch_later(backlog, from_, origins, std::bind_front(&HeldCopy::settle, this));
} catch (const WorldError&) {
  expect_open();  // If the disk is broken, the next save says so.
}

void HeldCopy::fetch_the_rest() try {
  if (the_rest_) std::exchange(the_rest_, nullptr)();
} catch (const WorldError&) {
  return;  // Likewise.
}

/// The planner is held during the write, so that it cannot give the place to another part.
void HeldCopy::settle(const checkpoint::Owed& owed, std::span<const std::byte> bytes) {
  const std::shared_lock writing(store_->writing);
  expect_open();
  const Activity::Scope busy(*store_->activity);
  const std::scoped_lock lock(planning_);
  if (!planner_->still_lists(owed.parcel, owed.offset)) return;
  store_->activity->bytes += bytes.size();
  writer_->fill_in({.offset = owed.offset, .bytes = bytes});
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
  is_beginning_.wait(true);
  expect_open();
  const bool is_refused =
      parcel.is_optional() && !admit_optional(parcel.bytes, parcel.checkpoint.point());
  std::unique_lock lock(planning_);
  std::vector<Write> writes = is_refused
                                  ? planner_->add({parcel.checkpoint, parcel.tiles}, {}, nullptr)
                                  : planner_->add(parcel, bytes, owner);
  if (!writes.empty() && writes.back().count > 0) optional_bytes_ = writes.back().optional_bytes;
  lock.unlock();
  queue_.push(std::move(writes));
}

std::optional<job::Point> HeldCopy::write_until_synced() {
  while (true) {
    const std::vector<Write> run = queue_.pop();
    if (run.empty()) return std::nullopt;
    if (write(run)) return run.front().point;
  }
}

bool HeldCopy::write(std::span<const Write> run, Use use) try {
  std::shared_lock writing(store_->writing);
  expect_open();
  Activity::Scope busy(*store_->activity);
  for (const Write& write : run) {
    store_->activity->bytes += write.bytes.size();
    if (write.checkpoint_bytes > 0 && write.point > from_.point()) reserve_for(write);
  }
  return writer_->write(run, use);
} catch (const WorldError& error) {
  throw DiskTrouble(error.what());
}

/// Pieces that never change are stored once, so two checkpoints may take little more than one. But
/// a recovery may have to hold a share that it is handing on beside the one that it takes, and even
/// those pieces are renewed in the end. So no save is announced without room for two whole ones.
/// Optional parts count once.
void HeldCopy::reserve_for(const Write& last) try {
  claimed_bytes_ = 2 * last.checkpoint_bytes;
  writer_->reserve([this] { return wanted_bytes(); }, last.point);
} catch (const WorldError& error) {
  throw WorldError(fmt::format("{}. Each machine needs about {} of scratch for this job",
                               error.what(), show_bytes(4 * last.checkpoint_bytes)));
}

std::uint64_t HeldCopy::wanted_bytes() const {
  return std::max(claimed_bytes(), 2 * gathered_bytes_) +
         (takes_optional_ ? optional_bytes_.load() : 0);
}

/// As much must stay free as both copies would then take. So a recovery has room to move them, and
/// other jobs on the machine are not crowded out.
bool HeldCopy::admit_optional(std::uint64_t bytes, job::Point point) {
  if (!takes_optional_) return false;
  std::shared_lock writing(store_->writing);
  expect_open();
  Activity::Scope busy(*store_->activity);
  optional_bytes_ += bytes;
  try {
    if (free_bytes(*store_) >= 2 * wanted_bytes()) {
      writer_->reserve([this] { return wanted_bytes(); }, point);
      return takes_optional_;
    }
  } catch (const WorldError&) {
    // If the disk is broken, the next write says so.
  }
  give_up_optional();
  return false;
}

/// Its caller must share the store's `writing`.
void HeldCopy::give_up_optional() {
  std::lock_guard lock(planning_);
  takes_optional_ = false;
  if (!planner_ || is_closed_) return;
  optional_bytes_ = 0;
  const checkpoint::Gaps places = planner_->forget_optional();
  if (!places.empty()) has_holes_ = true;
  checkpoint::punch_holes(file(), store_->other_disks, places);
}

/// Later checkpoints fill the holes that optional parts have left, and pass over what was claimed.
bool HeldCopy::holds_too_much() const {
  const auto status = status_if_present(file());
  const std::uint64_t wanted = wanted_bytes() / (1 + store_->other_disks.size());
  return has_holes_ && status &&
         std::cmp_greater(status->st_blocks * S_BLKSIZE, wanted + wanted / 32);
}

/// Its next save claims its room again.
void HeldCopy::give_up_unused() {
  std::lock_guard lock(planning_);
  if (planner_ && !is_closed_)
    checkpoint::punch_holes(file(), store_->other_disks, planner_->unused());
}

/// No worker passes the iteration that it began from until that has been saved again.
void HeldCopy::reclaim(job::Point writing, checkpoint::CopyWriter::Need need) {
  std::lock_guard alone(store_->reclaiming);
  give_up_optional();
  if (other_) other_->give_up_optional();
  if (need == checkpoint::CopyWriter::Need::write) give_up_unused();
  if (other_ && other_->holds_too_much()) other_->give_up_unused();
  // A copy that a cleaner has removed takes room for as long as it is open.

  store_->open.let_go([&](checkpoint::Epoch epoch) { return epoch < name_.epoch; });
  checkpoint::reclaim(store_->directory, store_->other_disks, name_.epoch,
                      writing > from_.point() ? checkpoint::CheckpointId() : from_);
}

void HeldCopy::expect_open() const {
  if (is_closed_) throw WorldError("the epoch has ended");
}

void HeldCopy::close() {
  is_closed_ = true;
  writer_->finish();
  queue_.close();
  is_beginning_ = false;
  is_beginning_.notify_all();
}

void HeldCopy::discard() {
  close();
  writer_->retire();
  claimed_bytes_ = 0;
  checkpoint::remove_copy(file(), store_->other_disks);
}

}  // namespace tessel::node
