#include "cluster/launch/client_disk.h"

#include <future>
#include <thread>

#include "cluster/checkpoint/archive.h"
#include "cluster/launch/ledger.h"

namespace tessel::launch {
namespace {

/// If the vote is damaged or gone, state.json or else the events may still know what was announced.
protocol::Memory completed(const life::JobState& facts, const node::JobDirectory& directory) {
  protocol::Memory memory = facts.memory;
  if (facts.has_whole_vote) return memory;
  const Ledger ledger(directory.folder());
  const RunState state = ledger.state().value_or(RunState{});
  const std::int64_t announced = state.life.empty() ? ledger.last_told_save() : state.saved;
  if (announced > memory.witnessed.iteration) {
    memory.witnessed.include({announced, 0, std::max(memory.witnessed.generation, 1U)});
    memory.ceiling.reset();
  }
  return memory;
}

/// No node makes it, so one that lacks it does not share the archive.
void make_jobs_folder(const std::string& archive) {
  if (!OwnFolder::find(archive)) sync_ancestors(OwnFolder::make(archive).path());
}

}  // namespace

protocol::Memory recall_memory(const node::JobDirectory& directory) {
  return completed(directory.book().state(), directory);
}

ClientDisk::ClientDisk(net::Loop& loop, const node::JobDirectory& directory, life::Run run,
                       const protocol::JobTerms& job)
    : directory_(directory),
      run_(run),
      saves_(job.saves),
      archive_(job.archive),
      tiles_(job.tiles),
      errands_(loop),
      writer_(loop) {
  if (!saves_) return;
  const life::JobState facts = directory.book().lasting_state();
  vote_ = facts.vote;
  memory_ = completed(facts, directory);
  if (memory_ != (vote_ ? vote_->as<life::Voted>()->memory : protocol::Memory{}))
    directory.book().vote(run_, vote_, memory_);
  if (!archive_.empty()) timer_ = loop.every(std::chrono::seconds(2), [this] { tend_archive(); });
}

/// A user may empty the archive to make room, and the machines must go on using it.
void ClientDisk::tend_archive() {
  if (directory_.is_lost() || std::exchange(is_tending_, true)) return;
  errands_.run([this, path = archive_](const net::Errands::Post& post) {
    try {
      make_jobs_folder(path);
    } catch (const std::exception&) {
      // The machines say so when they come to write there.
    }
    post([this] { is_tending_ = false; });
  });
}

void ClientDisk::remember(const protocol::Memory& memory, std::function<void(std::string)> then) {
  writer_.run([=, this]() -> net::Callback {
    try {
      if (saves_) directory_.book().vote(run_, vote_, memory);
      return [then] { then(""); };
    } catch (const std::runtime_error& error) {
      return [then, text = std::string(error.what())] { then(text); };
    }
  });
}

protocol::Unheard ClientDisk::notes() {
  return saves_ ? directory_.book().state().notes : protocol::Unheard{};
}

bool ClientDisk::archive_may_lack(std::int64_t iteration) const {
  if (archive_.empty() || iteration == 0) return false;
  std::packaged_task look([archive = checkpoint::Archive(archive_, tiles_), iteration] {
    return archive.latest().iteration < iteration;
  });
  std::future<bool> lacks = look.get_future();
  try {
    std::thread(std::move(look)).detach();
    return lacks.wait_for(std::chrono::seconds(5)) != std::future_status::ready || lacks.get();
  } catch (const std::exception&) {
    return true;
  }
}

void ClientDisk::list_archive(
    std::function<void(std::vector<protocol::CheckpointId>, std::string)> then) {
  errands_.run([then, path = archive_, tiles = tiles_](const net::Errands::Post& post) {
    try {
      make_jobs_folder(path);
      post([then, whole = checkpoint::Archive(path, tiles).whole()] { then(whole, ""); });
    } catch (const std::exception& error) {
      post([then, text = std::string(error.what())] { then({}, text); });
    }
  });
}

}  // namespace tessel::launch
