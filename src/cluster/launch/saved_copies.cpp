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
#include "cluster/checkpoint/shortcut.h"
#include "cluster/checkpoint/store.h"
#include "cluster/checkpoint/stripes.h"
#include "cluster/node/mesh.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using checkpoint::CheckpointId;
using checkpoint::OptionalParts;
using checkpoint::TileRun;
using protocol::Peer;

/// Completes a copy's `files` to `disks` with those of the `candidates`, in order, that pass its
/// checksums.
std::unique_ptr<checkpoint::CopyReader> freeze_with_some(std::vector<fs::path> files,
                                                         std::size_t disks,
                                                         std::span<const fs::path> candidates,
                                                         const CheckpointId& id,
                                                         OptionalParts optional) {
  if (files.size() == disks)
    return checkpoint::freeze(*checkpoint::read_stripes(files), id, optional);
  files.emplace_back();
  for (std::size_t i = 0; i < candidates.size(); ++i) {
    files.back() = candidates[i];
    if (auto frozen = freeze_with_some(files, disks, candidates.subspan(i + 1), id, optional))
      return frozen;
  }
  return nullptr;
}

/// A store or an archived checkpoint: in a folder that this machine sees, or else behind a server.
struct Source {
  protocol::StoreListing listing;
  fs::path folder;
  bool is_archive = false;
  /// The job's stores here, which may hold further stripes of its copies.
  std::shared_ptr<const std::vector<fs::path>> other_disks;

  std::string name() const { return folder.empty() ? listing.server.address : folder.string(); }

  /// Null if it is damaged, overwritten or out of reach.
  std::unique_ptr<checkpoint::CopyReader> freeze(const CheckpointId& id, TileRun tiles,
                                                 OptionalParts optional) const try {
    const checkpoint::CopyName copy{id.epoch, tiles};
    if (folder.empty())
      return checkpoint::freeze(*checkpoint::bulk::fetch_frozen(listing.server, copy, id, optional),
                                id, optional);
    const std::vector<fs::path> linked = checkpoint::files_of_copy(folder / copy.file_name());
    if (auto frozen = checkpoint::freeze(*checkpoint::read_stripes(linked), id, optional);
        frozen || linked.size() == 1 || !other_disks)
      return frozen;
    // The disks may have been copied here, while the links lead to where they were.
    std::vector<fs::path> namesakes;
    for (const fs::path& disk : *other_disks)
      if (const fs::path file = disk / copy.file_name();
          status_if_present(file) && checkpoint::files_of_copy(file).size() == 1)
        namesakes.push_back(file);
    return freeze_with_some({linked[0]}, linked.size(), namesakes, id, optional);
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
  std::vector<fs::path> stores;
  for (const Source& source : sources)
    if (std::ranges::count(stores, source.folder) == 0) stores.push_back(source.folder);
  const auto shared = std::make_shared<const std::vector<fs::path>>(std::move(stores));
  for (Source& source : sources) source.other_disks = shared;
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
        (best && best->checkpoint.point() > id.point()))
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
std::optional<SavedCopies> read(const Choice& choice, OptionalParts optional, Failures& failures) {
  std::map<TileRun, std::future<std::unique_ptr<checkpoint::CopyReader>>> reading;
  for (const auto& [run, source] : choice.shares)
    reading[run] =
        std::async(std::launch::async, &Source::freeze, source, choice.checkpoint, run, optional);
  SavedCopies saved{choice.checkpoint};
  for (auto& [run, result] : reading) {
    if (auto copy = result.get())
      saved.copies[run] = std::move(copy);
    else
      failures.emplace(choice.shares.at(run)->name(), choice.checkpoint, run);
  }
  return saved.copies.size() == reading.size() ? std::optional(saved) : std::nullopt;
}

/// The copies of inputs may be most of a checkpoint, so they are read only if a file has gone.
OptionalParts parts_wanted(const Ledger& ledger) {
  for (const auto& [name, input] : ledger.inputs().read())
    if (std::error_code ignored;
        input.kind != job::Input::Kind::library && !fs::exists(input.path, ignored))
      return OptionalParts::kept_if_intact;
  return OptionalParts::dropped;
}

/// It goes by one machine's share.
void require_at_most(std::uint64_t most_bytes, const Choice& choice) {
  const auto& [run, source] = *choice.shares.begin();
  const auto copy = source->freeze(choice.checkpoint, run, OptionalParts::dropped);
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
      if (checkpoint.point().is_shortcut()) checkpoint::narrow_to_later_state(images.back());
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
  if (search.asks_nodes && !directory.addresses(1).empty()) nodes.emplace(directory);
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
      if (auto copies = read(*choice, parts_wanted(ledger), failures)) return std::move(*copies);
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
