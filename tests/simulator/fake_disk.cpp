#include "simulator/fake_disk.h"

#include <algorithm>

namespace tessel::simulator {

checkpoint::HardState DiskContents::read_hard_state() const {
  checkpoint::HardState whole = hard_state;
  if (whole.record) whole.record->advance(committed);
  return whole;
}

Epoch DiskContents::maker_of(const checkpoint::CopyName& name) const {
  const auto found = made_in.find(name);
  return found == made_in.end() ? name.epoch : found->second;
}

void DiskContents::put(const checkpoint::CopyName& name, int slot, const Image& image) {
  copies[name][slot] = image;
  for (auto& [other, images] : copies) {
    if (other.tiles == name.tiles && maker_of(other) == maker_of(name)) images[slot] = image;
  }
}

void Archive::add(TileRun tiles, const Image& image, int all_tiles, const CheckpointId& kept) {
  if (tiles.begin == 0) {
    CheckpointId latest;
    for (const CheckpointId& one : whole(all_tiles))
      latest = std::ranges::max(latest, one, {}, &CheckpointId::point);
    std::erase_if(checkpoints_, [&](auto& old) {
      return old.first < image.checkpoint && old.first != latest && old.first != kept;
    });
  }
  checkpoints_[image.checkpoint][tiles] = image;
}

Archive::Shares Archive::shares_of(const CheckpointId& checkpoint) const {
  return checkpoints_.contains(checkpoint) ? checkpoints_.at(checkpoint) : Shares();
}

std::vector<CheckpointId> Archive::whole(int all_tiles) const {
  std::vector<CheckpointId> found;
  for (const auto& [checkpoint, shares] : checkpoints_) {
    std::vector<TileRun> runs;
    for (const auto& [tiles, image] : shares) runs.push_back(tiles);
    if (!checkpoint::first_gap(runs, all_tiles)) found.push_back(checkpoint);
  }
  return found;
}

void Archive::damage(const CheckpointId& checkpoint) {
  checkpoints_.at(checkpoint).begin()->second.intact = false;
}

FakeDisk::FakeDisk(Clock& clock, Process& process, Drive& drive, Archive& archive, Referee& referee)
    : clock_(clock), process_(process), drive_(drive), archive_(archive), referee_(referee) {}

/// A disk whose stalls come so thick that they cost a swap has been slow, even if only by chance.
Time FakeDisk::draw_duration(Time usual) {
  const Time drawn = clock_.about(usual);
  constexpr int kAllowance = 20;  // The manual lets a machine waste so small a part of the time.
  const Time repaid = (clock_.now() - std::exchange(drive_.last_used, clock_.now())) / kAllowance;
  drive_.stalled = std::max(drive_.stalled - repaid, Time()) + (drawn > usual ? drawn : Time());
  if (drive_.stalled >= std::chrono::seconds(3)) referee_.disk_stalled(process_.host());
  return drawn + (drive_.slowdown - 1) * usual;
}

Time FakeDisk::time_busy() const {
  return time_busy_ + (busy() ? clock_.now() - counted_at_ : Time());
}

void FakeDisk::count_pending(int more) {
  time_busy_ = time_busy();
  counted_at_ = clock_.now();
  pending_ += more;
}

void FakeDisk::in_order(Action write, OnWritten then) {
  // The write lasts a little before the node hears so, and a crash may come between.
  Time lasts = std::max(free_at_, clock_.now()) + draw_duration(drive_.latency) - clock_.now();
  Time heard = lasts + clock_.up_to(drive_.latency);
  free_at_ = clock_.now() + heard;
  // Overwriting needs no room, unless there is nothing to overwrite yet.
  bool fails = drive_.full && (drive_.contents.hard_state.store == 0 || clock_.one_in(2));
  if (!fails) process_.after(lasts, std::move(write));
  count_pending(1);
  process_.after(heard, [this, fails, then = std::move(then)] {
    count_pending(-1);
    Written written{fails ? "the disk is full" : ""};
    for (const auto& [name, images] : drive_.contents.copies) {
      for (const Image& image : images) {
        if (!image.checkpoint.is_start() && image.checkpoint.epoch == name.epoch)
          written.holdings.push_back({image.checkpoint, name.tiles});
      }
    }
    then(std::move(written));
  });
}

void FakeDisk::write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) {
  // An epoch's first record names the checkpoint of an earlier one, which it does not vouch for.
  const auto& record = hard_state.record;
  const bool commits = record && record->checkpoint.epoch == record->epoch;
  if (commits) referee_.record_begun(record->checkpoint);
  in_order(
      [this, hard_state, commits] {
        if (hard_state.record && hard_state.record->epoch == hard_state.promised)
          drive_.old = false;
        drive_.contents.hard_state = hard_state;
        if (commits) referee_.record_synced(hard_state.store, hard_state.record->checkpoint);
      },
      std::move(then));
}

void FakeDisk::write_commit(const CheckpointId& checkpoint, OnWritten then) {
  referee_.record_begun(checkpoint);
  in_order(
      [this, checkpoint] {
        drive_.contents.committed = checkpoint;
        referee_.record_synced(drive_.contents.hard_state.store, checkpoint);
      },
      std::move(then));
}

void FakeDisk::archive(const protocol::JobTerms& job, const CheckpointId& checkpoint, TileRun tiles,
                       const CheckpointId& kept, Watch watch, OnWritten then) {
  // Memory is short at every third iteration. Later saves overtake a copy that is set aside.
  if (const Image* image = read_image(checkpoint, tiles);
      image != nullptr && watch.on_set_aside && checkpoint.iteration % 3 != 0) {
    process_.after(drive_.latency, std::move(watch.on_set_aside));
    if (archive_.hangs) return;
    return process_.after(clock_.about(100 * drive_.latency),
                          [=, this, aside = *image, all_tiles = job.tiles] {
                            archive_.add(tiles, aside, all_tiles, kept);
                            then({});
                          });
  }
  if (archive_.hangs) return;
  process_.after(clock_.about(3 * drive_.latency), [=, this, all_tiles = job.tiles] {
    const Image* image = read_image(checkpoint, tiles);
    if (image) archive_.add(tiles, *image, all_tiles, kept);
    then({image ? "" : "the copy is damaged"});
  });
}

void FakeDisk::prune(Epoch first, Epoch end) {
  process_.after(clock_.about(drive_.latency), [=, this] {
    std::erase_if(drive_.contents.copies, [&](const auto& copy) {
      return first <= copy.first.epoch && copy.first.epoch < end;
    });
  });
}

void FakeDisk::adopt(const CheckpointId& from, const checkpoint::CopyName& name) {
  // A real holder keeps its ward's parcels waiting until now. This one may have begun a new file.
  if (copies().contains(name) || !read_image(from, name.tiles)) return;
  const checkpoint::CopyName old{from.epoch, name.tiles};
  const auto& images = copies()[name] = copies().at(old);
  drive_.contents.made_in[name] = drive_.contents.maker_of(old);
  adopters_[name.tiles] = name.epoch;
  // The other image may be a later one, which was never saved.
  first_slots_[name] = images[0].checkpoint == from;
}

void FakeDisk::write_image(TileRun tiles, Image image, std::function<void(bool)> then) {
  if (drive_.full) return process_.after(drive_.latency, [then] { then(false); });
  checkpoint::CopyName name{image.checkpoint.epoch, tiles};
  auto& images = drive_.contents.copies[name];
  int slot = images[1].checkpoint < images[0].checkpoint;
  if (const auto first = first_slots_.extract(name)) slot = first.mapped();
  // Until the sync, what was there is spoilt, and either superblock may be found.
  Image spoilt = images[slot];
  if (std::exchange(spoilt.intact, false)) referee_.overwritten(spoilt.checkpoint, name.epoch);
  if (clock_.one_in(2)) spoilt.checkpoint = image.checkpoint;
  drive_.contents.put(name, slot, spoilt);
  count_pending(1);
  process_.after(draw_duration(10 * drive_.latency), [=, this] {
    count_pending(-1);
    if (name.epoch < adopters_[tiles]) return;
    referee_.overwritten(copies()[name][slot].checkpoint, name.epoch);
    drive_.contents.put(name, slot, image);
    referee_.copy_synced(process_.host(), image.checkpoint, tiles);
    then(true);
  });
}

const Image* FakeDisk::read_image(const CheckpointId& checkpoint, TileRun tiles) const {
  auto copy = drive_.contents.copies.find({checkpoint.epoch, tiles});
  if (copy == drive_.contents.copies.end()) return nullptr;
  auto image = std::ranges::find(copy->second, checkpoint, &Image::checkpoint);
  return image != copy->second.end() && image->intact ? &*image : nullptr;
}

}  // namespace tessel::simulator
