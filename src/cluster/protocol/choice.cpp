#include "cluster/protocol/choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/protocol/seating.h"

namespace tessel::protocol {
namespace {

using Candidates = std::span<const Candidate>;
using checkpoint::Council;

/// The latest record, passing over those of a side that fell behind during an even split.
std::optional<Record> latest_record(Candidates candidates, const Circumstances& now) {
  auto worth = [&](const Record& record) {
    return std::pair(record.checkpoint.iteration >= now.witnessed.iteration, record.order());
  };
  const Record* latest = nullptr;
  for (const Candidate& candidate : candidates) {
    const auto& record = candidate.promise->record;
    if (record && (!latest || worth(*record) > worth(*latest))) latest = &*record;
  }
  return latest ? std::optional(*latest) : std::nullopt;
}

/// Empty if `fit` may speak for `council`, and otherwise why not.
///
/// A node that has been restarted may have an old disk and not know it. It counts only beside a
/// client, which knows what was announced, or when all are there and one has run throughout. An
/// even split is decided by the client, which follows one side at a time.
std::string quorum_lacking(const Council& council, Candidates fit, const Circumstances& now) {
  std::size_t present = 0, current = 0;
  for (const auto& [profile, promise, unfit, suspicion] : fit) {
    bool votes = council.contains(profile->store);
    present += votes;
    current += votes && promise->current;
  }
  if (present == council.size() && (current > 0 || now.watched)) return {};
  std::size_t counted = now.watched && now.all_have_arrived ? present : current;
  if (2 * counted + now.watched > council.size()) return {};
  return fmt::format(
      "only {} of the {} machines that hold the job's record can vote, and a majority is needed; "
      "bring the others back{}",
      counted, council.size(), now.watched ? "" : ", or attach with the same `tessel run`");
}

std::string quorum_lacking(const Record& record, Candidates fit, Circumstances now) {
  // A client that has seen a later epoch save does not side with this one.
  now.watched &= record.epoch.number >= now.witnessed.epoch;
  for (const Council& council : record.councils) {
    if (std::string lack = quorum_lacking(council, fit, now); !lack.empty()) return lack;
  }
  return {};
}

std::vector<Source> sources_of(const CheckpointId& checkpoint, Candidates candidates) {
  std::vector<Source> sources;
  std::vector<Candidate> fit_first(candidates.begin(), candidates.end());
  std::ranges::stable_sort(fit_first, {}, [](auto& one) { return !one.unfit.empty(); });
  for (const auto& [profile, promise, unfit, suspicion] : fit_first) {
    for (const Holding& holding : promise->holdings) {
      if (holding.checkpoint != checkpoint) continue;
      sources.push_back({profile->peer, profile->dock, holding.tiles});
    }
  }
  return sources;
}

/// Empty if every tile of `checkpoint` is within reach, and otherwise why not.
std::string tiles_lacking(const JobTerms& job, const CheckpointId& checkpoint,
                          Candidates candidates, const Circumstances& now) {
  if (checkpoint.iteration == 0) return {};
  if (now.damaged.contains(checkpoint)) {
    return fmt::format(
        "every copy within reach of some tile of iteration {} is damaged; bring back a machine "
        "with a good one, or allow an older start with --accept-older",
        checkpoint.iteration);
  }
  if (checkpoint == job.archived) return {};
  std::vector<TileRun> runs;
  for (const Source& source : sources_of(checkpoint, candidates)) runs.push_back(source.tiles);
  std::optional<int> gap = checkpoint::first_gap(std::move(runs), job.tiles);
  if (!gap) return {};
  return fmt::format(
      "both copies of tile {} of iteration {} are out of reach; bring back one of its holders, or "
      "allow an older start with --accept-older",
      *gap, checkpoint.iteration);
}

std::string record_lacking(const JobTerms& job, const std::optional<Record>& record,
                           Candidates candidates, Candidates fit, const Circumstances& now) {
  CheckpointId checkpoint = record ? record->checkpoint : CheckpointId{};
  if (checkpoint.iteration < now.witnessed.iteration) {
    return fmt::format(
        "iteration {} was saved, but the machines within reach know only of iteration {}; bring "
        "back the others, or allow an older start with --accept-older",
        now.witnessed.iteration, checkpoint.iteration);
  }
  if (!record) return now.watched ? "" : "no client has said whether the job has run before";
  if (std::string lack = tiles_lacking(job, checkpoint, candidates, now); !lack.empty())
    return lack;
  return quorum_lacking(*record, fit, now);
}

/// Where to start without the consent of the record's machines, if that is allowed: from the
/// archive if it loses nothing, and from the best there is if the user has asked for that.
std::optional<CheckpointId> fallback(const JobTerms& job, const std::optional<Record>& record,
                                     Candidates candidates, const Circumstances& now) {
  if (!now.watched || !now.all_have_arrived) return std::nullopt;
  CheckpointId best = now.damaged.contains(job.archived) ? CheckpointId{} : job.archived;
  if (!now.accept_older) {
    bool moved = std::ranges::none_of(candidates, [](auto& one) { return one.promise->current; });
    std::int64_t needed =
        std::max(now.witnessed.iteration, record ? record->checkpoint.iteration : 0);
    if (moved && best.iteration > 0 && best.iteration >= needed) return best;
    return std::nullopt;
  }
  std::set<CheckpointId> held;
  for (const Candidate& candidate : candidates) {
    for (const Holding& holding : candidate.promise->holdings) held.insert(holding.checkpoint);
  }
  for (const CheckpointId& one : held) {
    if (one.iteration > best.iteration && tiles_lacking(job, one, candidates, now).empty()) {
      best = one;
    }
  }
  return best;
}

/// The candidates that may take part. Two nodes on one kernel, or with copies of one store, are one
/// machine, so only the first `holders` may hold tiles. The rest only vote: they are such
/// twins, or suspects that can be done without.
struct Fit {
  std::vector<Candidate> all;
  std::size_t holders = 0;
  std::string excuse;  // Why some other was left out.
};

Fit fit_ones(const JobTerms& job, Candidates candidates, const std::optional<Record>& record) {
  std::vector<Candidate> latest_first(candidates.begin(), candidates.end()), twins;
  std::ranges::stable_sort(latest_first, std::greater{}, [](const Candidate& one) {
    return one.promise->record ? one.promise->record->epoch : Epoch{};
  });
  auto votes = [&](StoreId store) {
    return record && std::ranges::any_of(record->councils, [&](const Council& council) {
             return council.contains(store);
           });
  };
  Fit fit;
  std::set<std::string> kernels;
  std::set<StoreId> stores;
  for (const Candidate& one : latest_first) {
    if (!one.unfit.empty()) {
      fit.excuse = one.unfit;
    } else if (!stores.insert(one.profile->store).second) {
      fit.excuse = one.profile->name + " has a copy of another node's scratch directory";
    } else if (kernels.insert(one.profile->kernel).second) {
      fit.all.push_back(one);
    } else {
      if (fit.excuse.empty())
        fit.excuse = one.profile->name + " is the same machine as another node";
      if (votes(one.profile->store)) twins.push_back(one);
    }
  }
  std::ranges::stable_sort(fit.all, {}, &Candidate::suspicion);
  const auto trusted = std::ranges::count(fit.all, 0, &Candidate::suspicion);
  fit.holders = std::min(fit.all.size(), std::max<std::size_t>(trusted, machines_needed(job)));
  fit.all.insert(fit.all.end(), twins.begin(), twins.end());
  return fit;
}

void add_council(Record& record, Candidates seated) {
  std::vector<StoreId> voters;
  for (const Candidate& one : seated) voters.push_back(one.profile->store);
  Council council(std::move(voters));
  std::erase(record.councils, council);
  record.councils.push_back(std::move(council));
}

}  // namespace

std::variant<Choice, Shortage> choose(const JobTerms& job, Candidates candidates,
                                      const Circumstances& now) {
  const std::optional<Record> record = job.saves ? latest_record(candidates, now) : std::nullopt;
  const Fit fit = fit_ones(job, candidates, record);
  auto shortage = [&](const std::string& lack, bool minority = false) {
    return Shortage{fit.excuse.empty() ? lack : fit.excuse + ", so " + lack, minority};
  };

  Choice choice{.record = {.epoch = now.epoch}, .accept_older = now.accept_older};
  if (job.saves) {
    std::string lack = record_lacking(job, record, candidates, fit.all, now);
    bool archive_is_ahead = job.archived.iteration > (record ? record->checkpoint.iteration : 0);
    std::optional<CheckpointId> start;
    if (!lack.empty() || archive_is_ahead) start = fallback(job, record, candidates, now);
    if (start) {
      choice.record.checkpoint = *start;
    } else if (!lack.empty()) {
      return shortage(lack, record && !quorum_lacking(*record, fit.all, now).empty());
    } else if (record) {
      choice.record.checkpoint = record->checkpoint;
      choice.record.councils = record->councils;
    }
    choice.resumes = record || start;
    choice.sources = sources_of(choice.record.checkpoint, candidates);
  }

  std::vector<const Profile*> profiles;
  for (const Candidate& one : Candidates(fit.all).first(fit.holders))
    profiles.push_back(one.profile);
  std::optional<Roster> roster = seat_machines(job, now.epoch, profiles, choice.sources);
  if (!roster) {
    return shortage(fmt::format(
        "{} processes need {} machines and only {} can be used; add one with `tessel node --join`",
        job.processes, machines_needed(job), fit.holders));
  }
  for (const auto& [voter, promise, unfit, suspicion] : Candidates(fit.all).subspan(fit.holders)) {
    roster->add({voter->peer, voter->name, voter->dock}, 0);
  }
  choice.roster = std::move(*roster);
  add_council(choice.record, fit.all);
  return choice;
}

}  // namespace tessel::protocol
