#include "cluster/launch/restart/tiles.h"

#include <sys/mman.h>

#include "base/errors.h"
#include "comm/collectives/team.h"

namespace tessel::launch {
namespace {

using checkpoint::Stager;

FileDescriptor staging_memory() {
  FileDescriptor file(::memfd_create("tessel-restart", MFD_CLOEXEC), "a restart point's memory");
  if (!file) throw_errno("cannot make shared memory");
  file.resize(Stager::kRingBytes);
  return file;
}

}  // namespace

checkpoint::TileRun tiles_of_worker(int rank, int processes, int tiles) {
  const TileRun own = collectives::Ownership(tiles, processes).tiles_of(Rank(rank));
  return {own.begin, own.end};
}

std::vector<job::SavedImage> load_tiles(const std::filesystem::path& folder,
                                        const checkpoint::CheckpointId& point,
                                        checkpoint::TileRun tiles) {
  std::vector<job::SavedImage> images;
  for (const checkpoint::CopyName& name : checkpoint::copies_in(folder)) {
    if (name.epoch != point.epoch || !name.tiles.overlaps(tiles)) continue;
    const checkpoint::TileRun common{std::max(name.tiles.begin, tiles.begin),
                                     std::min(name.tiles.end, tiles.end)};
    Stager reader(point.epoch, /*file=*/-1, /*offset=*/0);
    std::ranges::move(reader.load(checkpoint::read_copy(folder / name.file_name()), point, common),
                      std::back_inserter(images));
  }
  if (std::ssize(images) != tiles.end - tiles.begin)
    throw WorldError("a file has been removed from " + folder.string());
  return images;
}

TileWriter::TileWriter(const std::filesystem::path& folder, checkpoint::CopyName name, int workers)
    : file_(folder / name.file_name()),
      epoch_(name.epoch),
      workers_(workers),
      memory_(staging_memory()),
      mapping_(memory_.get(), 0, Stager::kRingBytes),
      stager_(name.epoch, memory_.get(), 0),
      planner_(name.tiles) {}

void TileWriter::write(job::Point point, const job::Snapshot& snapshot) {
  copy_.emplace(file_);
  copy_->retire();  // Or it would make the job's directory again after its user has removed that.
  stager_.stage(point, snapshot, *this);
  copy_.reset();
}

void TileWriter::post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) {
  const auto bytes = mapping_.bytes().subspan(shelf.offset, parcel.bytes);
  for (const checkpoint::Write& write : planner_.add(parcel, bytes, nullptr)) {
    expect_room_for(write);
    copy_->write({&write, 1});
  }
}

/// The job's outputs may need the same disk. So as much must stay free as the copies take.
void TileWriter::expect_room_for(const checkpoint::Write& write) {
  if (write.end() <= file_bytes_) return;
  file_bytes_ = write.end();
  std::error_code error;
  const auto space = std::filesystem::space(file_.parent_path(), error);
  if (!error && space.available < file_bytes_ * workers_)
    throw WorldError("it would take over half of the free space in " +
                     file_.parent_path().string());
}

}  // namespace tessel::launch
