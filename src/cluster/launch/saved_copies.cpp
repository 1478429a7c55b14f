#include "cluster/launch/saved_copies.h"

#include <fmt/format.h>

#include <future>
#include <limits>
#include <ranges>

#include "base/overloaded.h"
#include "base/show_bytes.h"
#include "cluster/checkpoint/archive.h"
#include "cluster/checkpoint/bulk.h"
#include "cluster/checkpoint/frozen_copy.h"
#include "cluster/checkpoint/piece_decoder.h"
#include "cluster/checkpoint/store.h"
#include "cluster/node/mesh.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using checkpoint::CheckpointId;
using checkpoint::TileRun;
using protocol::Peer;

/// A store or an archived checkpoint: in a folder that this machine sees, or else behind a dock.
struct Source {
  protocol::StoreListing listing;
  fs::path folder;
  bool is_archive = false;

  std::string name() const { return folder.empty() ? listing.dock.address : folder.string(); }

  /// Null if it is damaged, overwritten or out of reach.
  std::unique_ptr<checkpoint::CopyReader> freeze(const CheckpointId& id, TileRun tiles) const try {
    const checkpoint::CopyName copy{id.epoch, tiles};
    const auto reader = folder.empty() ? checkpoint::bulk::fetch_frozen(listing.dock, copy, id)
                                       : checkpoint::read_copy(folder / copy.file_name());
    return checkpoint::freeze(*reader, id);
  } catch (const WorldError&) {
    return nullptr;
  }
};

/// Asks the job's nodes what they hold. One that has failed to answer is not asked again.
class Poll {
 public:
  explicit Poll(const node::JobDirectory& directory)
      : mesh_(loop_, directory, "", {},
              {.on_message = [this](auto& from, auto message) { hear(from, std::move(message)); },
               .on_lost = [this](auto& peer) { give_up(peer); }}) {
    const std::vector<Peer> all = directory.addresses(std::numeric_limits<std::size_t>::max());
    peers_.insert(all.begin(), all.end());
  }

  std::vector<Source> ask() {
    // A coordinator knows the machines that cannot write in the job's directory.
    if (!std::exchange(has_asked_, true)) {
      const std::set<Peer> listed = std::exchange(peers_, {});
      ask(listed, protocol::StatusRequest{});
    }
    ask(std::exchange(peers_, {}), protocol::StoreRequest{});
    return std::exchange(sources_, {});
  }

 private:
  void ask(const std::set<Peer>& peers, const protocol::Message& question) {
    wants_listings_ = std::holds_alternative<protocol::StoreRequest>(question);
    awaited_ = peers;
    for (const Peer& peer : peers) mesh_.send(peer, question);
    if (awaited_.empty()) return;
    wait_longer();
    loop_.run();
  }

  void wait_longer() {
    silence_ = loop_.after(5s, [this] { loop_.stop(); });
  }

  void hear(const Peer& from, protocol::Message message) {
    match(
        message,
        [&](protocol::StoreListing& listing) {
          sources_.push_back({std::move(listing)});
          peers_.insert(from);
          give_up(from);
        },
        [&](protocol::Status& status) {
          for (const auto& machine : status.machines) peers_.insert(machine.address);
          if (!wants_listings_) give_up(from);
        },
        [&](protocol::Redirect& hint) {
          if (wants_listings_) return;
          if (!hint.from_client) peers_.insert(from);
          if (!hint.coordinator.empty() && coordinators_.insert(hint.coordinator).second) {
            awaited_.insert(hint.coordinator);
            mesh_.send(hint.coordinator, protocol::StatusRequest{});
          }
          give_up(from);
        },
        [](auto&) {});
  }

  /// Waits for it no longer.
  void give_up(const Peer& peer) {
    if (awaited_.erase(peer) == 0) return;
    wait_longer();
    if (awaited_.empty()) loop_.stop();
  }

  net::Loop loop_;
  node::Mesh mesh_;
  net::Wait silence_;
  std::set<Peer> peers_, awaited_, coordinators_;
  std::vector<Source> sources_;
  bool has_asked_ = false, wants_listings_ = false;
};

void add_store(std::vector<Source>& sources, const fs::path& folder) try {
  if (std::error_code error; !fs::is_directory(folder, error)) return;
  const checkpoint::Store store(folder);
  sources.push_back({{{}, store.hard_state().record, store.holdings()}, folder});
} catch (const WorldError&) {
  // Every tile has another copy.
}

std::vector<Source> sources_here(const CopySearch& search, const std::string& job) {
  std::vector<Source> sources;
  for (const fs::path& scratch : search.scratch) {
    add_store(sources, checkpoint::Store::directory_of(scratch, job));
    for (std::error_code error; const auto& machine : fs::directory_iterator(scratch, error))
      add_store(sources, checkpoint::Store::directory_of(machine, job));
  }
  for (const fs::path& folder : search.archives) {
    const checkpoint::Archive archive(checkpoint::Store::directory_of(folder, job), search.tiles);
    for (const CheckpointId& id : archive.whole()) {
      Source& source = sources.emplace_back(Source{{}, archive.directory_of(id), true});
      for (const checkpoint::CopyName& copy : checkpoint::copies_in(source.folder))
        source.listing.holdings.push_back({id, copy.tiles});
    }
  }
  return sources;
}

/// A source for each share of one checkpoint.
struct Choice {
  CheckpointId checkpoint;
  std::map<TileRun, const Source*> shares;
};
using Failures = std::set<std::tuple<std::string, CheckpointId, TileRun>>;

/// The furthest iteration that is known to be saved. What an earlier generation saved is given up.
protocol::Witness last_saved(const std::vector<Source>& sources, protocol::Witness saved) {
  for (const Source& source : sources)
    if (const auto& record = source.listing.record)
      saved.include(
          {record->checkpoint.iteration, record->checkpoint.epoch.number, record->generation});
  return saved;
}

/// The furthest of which every tile seems to be at hand. A copy may also hold one that is not
/// saved. An archive may be ahead of all that is known, but what an earlier epoch put there beyond
/// the last save was given up.
std::optional<Choice> choose(const std::vector<Source>& sources, const protocol::Witness& saved,
                             int tiles, const Failures& failures) {
  std::map<CheckpointId, std::map<TileRun, std::vector<const Source*>>> holders;
  for (const Source& source : sources)
    for (const auto& [id, run] : source.listing.holdings)
      if ((id.iteration <= saved.iteration ||
           (source.is_archive && id.epoch.number >= saved.epoch)) &&
          !failures.contains({source.name(), id, run}))
        holders[id][run].push_back(&source);

  std::optional<Choice> best;
  for (const auto& [id, by_run] : holders) {
    const auto runs = by_run | std::views::keys;
    if (checkpoint::first_gap({runs.begin(), runs.end()}, tiles) ||
        (best && best->checkpoint.iteration > id.iteration))
      continue;
    best = {id};
    std::map<const Source*, int> frozen;  // So many shares take a node's memory.
    for (const auto& [run, candidates] : by_run) {
      const Source* source = best->shares[run] =
          std::ranges::min(candidates, {}, [&](const Source* one) { return frozen[one]; });
      if (source->folder.empty()) ++frozen[source];
    }
  }
  return best;
}

/// All at once, since a running job keeps a checkpoint only until the next but one.
std::optional<SavedCopies> read(const Choice& choice, Failures& failures) {
  std::map<TileRun, std::future<std::unique_ptr<checkpoint::CopyReader>>> reading;
  for (const auto& [run, source] : choice.shares)
    reading[run] = std::async(std::launch::async, &Source::freeze, source, choice.checkpoint, run);
  SavedCopies saved{choice.checkpoint};
  for (auto& [run, result] : reading) {
    if (auto copy = result.get())
      saved.copies[run] = std::move(copy);
    else
      failures.emplace(choice.shares.at(run)->name(), choice.checkpoint, run);
  }
  return saved.copies.size() == reading.size() ? std::optional(saved) : std::nullopt;
}

/// It goes by one machine's share.
void require_at_most(std::uint64_t most_bytes, const Choice& choice) {
  const auto& [run, source] = *choice.shares.begin();
  const auto copy = source->freeze(choice.checkpoint, run);
  if (!copy) return;
  const checkpoint::Manifest manifest = copy->manifest(choice.checkpoint).value();
  std::uint64_t bytes = 0;
  for (const checkpoint::Part& part : manifest.parts) bytes += part.bytes * choice.shares.size();
  if (bytes > most_bytes)
    throw Refusal(fmt::format("the checkpoint has about {}; read it with `tessel export`",
                              show_bytes(bytes)));
}

[[noreturn]] void refuse(const Ledger& ledger, std::int64_t saved,
                         const std::optional<Choice>& older) {
  if (ledger.finished_as() && !older)
    throw Refusal("the job has finished, and has left no checkpoint. Its results are its outputs");
  if (saved == 0) throw Refusal("the job has saved no iteration yet");
  throw Refusal(fmt::format(
      "iteration {} is saved, but not all of it can be read from here. Resume the job; or start "
      "`tessel node --join {}` on its machines, with their --scratch; or name copies of their "
      "disks "
      "with --scratch{}",
      saved, ledger.directory().string(),
      older ? fmt::format(". Add --accept-older for iteration {}", older->checkpoint.iteration)
            : ""));
}

}  // namespace

std::vector<job::SavedImage> SavedCopies::images_of(TileRun tiles) const {
  std::vector<job::SavedImage> images;
  for (const auto& [run, copy] : copies) {
    if (!run.overlaps(tiles)) continue;
    const checkpoint::Manifest manifest = copy->manifest(checkpoint).value();
    for (int tile = std::max(run.begin, tiles.begin); tile < std::min(run.end, tiles.end); ++tile) {
      images.push_back({TileId(tile)});
      for (const auto& parts : checkpoint::by_piece(manifest.parts_of(tile)))
        images.back().pieces.push_back(checkpoint::saved_piece(copy, parts));
    }
  }
  return images;
}

SavedCopies read_last_save(const Ledger& ledger, const CopySearch& search) {
  constexpr int kLeastTries = 5;
  const auto deadline = net::Clock::now() + 5min;
  const node::JobDirectory directory(ledger.folder());
  const protocol::Witness witnessed = directory.book().state().last_save();
  std::optional<Poll> nodes;  // Only asking them needs the job's key.
  if (!directory.addresses(1).empty()) nodes.emplace(directory);
  Failures failures;
  std::int64_t wanted = 0, seen_in_vain = -1;
  for (int tries = 0; tries < kLeastTries || net::Clock::now() < deadline; ++tries) {
    const std::vector<Source> remote = nodes ? nodes->ask() : std::vector<Source>();
    std::vector<Source> sources = sources_here(search, directory.job_name());
    sources.insert(sources.end(), remote.begin(), remote.end());
    const protocol::Witness last = last_saved(sources, witnessed);
    const std::int64_t saved = last.iteration;
    if (tries == 0) wanted = saved;
    const std::optional<Choice> choice = choose(sources, last, search.tiles, failures);
    // The machines of a job that goes on may have answered at different saves.
    const bool is_final = saved == seen_in_vain;
    if (choice && (choice->checkpoint.iteration >= wanted || (is_final && search.accepts_older))) {
      if (search.most_bytes) require_at_most(*search.most_bytes, *choice);
      if (auto copies = read(*choice, failures)) return std::move(*copies);
    } else if (is_final) {
      refuse(ledger, saved, choice);
    } else {
      seen_in_vain = saved;
    }
  }
  throw Refusal(
      "the job replaces each checkpoint before its machines have read it. Stop the job first");
}

}  // namespace tessel::launch
