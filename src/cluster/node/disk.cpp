#include "cluster/node/disk.h"

#include "base/errors.h"
#include "base/own_folder.h"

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

void Disk::mend(std::function<void()> mend_copies) {
  if (std::exchange(is_mending_, true)) return;
  writer_.run([this, mend_copies]() -> net::Callback {
    try {
      if (store_.needs_mending()) {
        mend_copies();
        store_.mend();
      }
    } catch (const WorldError&) {
    }
    return [this] { is_mending_ = false; };
  });
}

void Disk::archive(const protocol::JobTerms& job, const checkpoint::CheckpointId& checkpoint,
                   checkpoint::TileRun tiles, const checkpoint::CheckpointId& kept,
                   std::function<void()> on_progress, OnWritten then) {
  const auto file = store_.directory() / checkpoint::CopyName{checkpoint.epoch, tiles}.file_name();
  archivers_.run([=, path = job.archive, all_tiles = job.tiles](const net::Errands::Post& post) {
    Written written;
    try {
      // Only the submitter makes it, and its name is this job's alone.
      if (!OwnFolder::find(path)) {
        throw WorldError("some machine does not see " + path +
                         "; give --archive a directory that all of them share with the submitter");
      }
      checkpoint::Archive(path, all_tiles)
          .add(
              checkpoint, file, [&] { post(on_progress); }, kept);
    } catch (const std::exception& error) {
      written.error = error.what();
    }
    post([then, written] { then(written); });
  });
}

void Disk::prune(checkpoint::Epoch first, checkpoint::Epoch end) {
  sweeper_.run([=, this]() -> net::Callback {
    checkpoint::prune(store_.directory(), other_disks_, first, end);
    return nullptr;
  });
}

}  // namespace tessel::node
