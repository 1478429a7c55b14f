#include "cluster/node/disk.h"

#include <future>

#include "base/errors.h"
#include "base/own_folder.h"
#include "cluster/checkpoint/frozen_copy.h"
#include "runtime/memory_limit.h"

namespace tessel::node {
namespace {

/// Null if memory is short, or the copy is damaged.
std::unique_ptr<checkpoint::CopyReader> set_aside(checkpoint::CopyReader& copy,
                                                  const checkpoint::CheckpointId& checkpoint,
                                                  std::int64_t workers_bytes) try {
  std::int64_t bytes = 0;
  const checkpoint::Manifest manifest = copy.manifest(checkpoint).value_or(checkpoint::Manifest());
  for (const checkpoint::Part& part : manifest.parts)
    bytes += part.is_optional() ? 0 : std::int64_t(part.bytes);
  if (!runtime::has_memory_beside(workers_bytes, bytes)) return nullptr;
  return checkpoint::freeze(copy, checkpoint, checkpoint::OptionalParts::dropped);
} catch (const std::bad_alloc&) {
  return nullptr;
}

}  // namespace

/// The job may wait long for other machines before it uses them, and they are old already.
void Disk::open_earlier_copies() try {
  for (const checkpoint::CopyName& name : checkpoint::copies_in(store_.directory()))
    if (auto copy = checkpoint::CopyWriter::for_mending(store_.directory() / name.file_name(),
                                                        copies_->other_disks))
      copies_->open.keep(name.epoch, std::move(copy));
} catch (const WorldError&) {
  return;  // The first write tells of a broken disk.
}

void Disk::run(std::function<void(Written&)> write, OnWritten then) {
  writer_.run([this, write = std::move(write), then = std::move(then)]() -> net::Callback {
    Activity::Scope busy(*copies_->activity);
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
        copies_->open.mend();  // The next epoch is chosen by these holdings.
        store_.write(hard_state);
        written.holdings = store_.holdings();
      },
      std::move(then));
}

void Disk::write_commit(const checkpoint::CheckpointId& checkpoint, OnWritten then) {
  run([this, checkpoint](Written&) { store_.commit(checkpoint); }, std::move(then));
}

/// The copies come first, so that no record names what is not there.
void Disk::mend_now() try {
  const bool lacks_records = store_.needs_mending();
  copies_->open.mend();
  if (lacks_records) store_.mend();
} catch (const WorldError&) {
}

void Disk::mend() {
  if (std::exchange(is_mending_, true)) return;
  writer_.run([this]() -> net::Callback {
    mend_now();
    return [this] { is_mending_ = false; };
  });
}

void Disk::mend_before_leaving() {
  const auto task = std::make_shared<std::packaged_task<void()>>([this] { mend_now(); });
  const std::future<void> done = task->get_future();
  writer_.run([task]() -> net::Callback {
    (*task)();
    return nullptr;
  });
  done.wait();
}

void Disk::archive(const protocol::JobTerms& job, const checkpoint::CheckpointId& checkpoint,
                   checkpoint::TileRun tiles, const checkpoint::CheckpointId& kept, Watch watch,
                   OnWritten then) {
  if (!watch.on_set_aside) *std::exchange(gives_way_, std::make_shared<std::atomic<bool>>()) = true;
  const auto gives_way = watch.on_set_aside ? gives_way_ : nullptr;
  const auto file = store_.directory() / checkpoint::CopyName{checkpoint.epoch, tiles}.file_name();
  archivers_.run([=, path = job.archive, all_tiles = job.tiles](const net::Errands::Post& post) {
    Written written;
    try {
      std::unique_ptr<checkpoint::CopyReader> copy = checkpoint::read_copy(file);
      if (auto frozen = gives_way ? set_aside(*copy, checkpoint, watch.workers_bytes) : nullptr) {
        copy = std::move(frozen);
        post(watch.on_set_aside);
      }
      // Only the submitter makes it, and its name is this job's alone.
      if (!OwnFolder::find(path)) {
        throw WorldError("some machine does not see " + path +
                         "; give --archive a directory that all of them share with the submitter");
      }
      const auto after_each_part = [&] {
        if (gives_way && *gives_way) throw WorldError("a later checkpoint has taken its turn");
        post(watch.on_progress);
      };
      checkpoint::Archive(path, all_tiles).add(checkpoint, *copy, after_each_part, kept);
    } catch (const std::exception& error) {
      written.error = error.what();
    }
    post([then, written] { then(written); });
  });
}

void Disk::prune(checkpoint::Epoch first, checkpoint::Epoch end) {
  sweeper_.run([=, this]() -> net::Callback {
    copies_->open.let_go([&](checkpoint::Epoch epoch) { return first <= epoch && epoch < end; });
    checkpoint::prune(store_.directory(), copies_->other_disks, first, end);
    return nullptr;
  });
}

}  // namespace tessel::node
