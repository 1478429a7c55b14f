#include "cluster/node/disk.h"

#include "base/errors.h"

namespace tessel::node {

void Disk::run(std::function<void(Written&)> write, OnWritten then) {
  writer_.run([this, write = std::move(write), then = std::move(then)]() -> net::Callback {
    Activity::Scope busy(*activity_);
    Written written;
    try {
      write(written);
    } catch (const WorldError& error) {
      written.error = error.what();
    }
    return [then, written] { then(written); };
  });
}

void Disk::write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) {
  run(
      [this, hard_state](Written& written) {
        store_.write(hard_state);
        written.holdings = store_.holdings();
      },
      std::move(then));
}

void Disk::write_commit(const checkpoint::CheckpointId& checkpoint, OnWritten then) {
  run([this, checkpoint](Written&) { store_.commit(checkpoint); }, std::move(then));
}

void Disk::archive(const protocol::JobTerms& job, const checkpoint::CheckpointId& checkpoint,
                   checkpoint::TileRun tiles, OnWritten then) {
  checkpoint::Archive archive(job.archive, job.tiles);
  auto file = store_.directory() / checkpoint::CopyName{checkpoint.epoch, tiles}.file_name();
  auto note_progress = [this] { Activity::Scope step(*activity_); };
  run([=](Written&) { archive.add(checkpoint, file, note_progress); }, std::move(then));
}

void Disk::prune(checkpoint::Epoch kept, checkpoint::Epoch current) {
  sweeper_.run([=, this]() -> net::Callback {
    checkpoint::prune(store_.directory(), kept, current);
    return nullptr;
  });
}

}  // namespace tessel::node
