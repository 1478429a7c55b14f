#include "cluster/protocol/choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/protocol/seating.h"

namespace tessel::protocol {
namespace {

using Candidates = std::span<const Candidate>;
using checkpoint::Configuration;

/// Twice as many epochs as a rival gets through in a day, if it begins one every 2 s.
constexpr std::uint32_t kLeap = 100'000;

/// The latest record, passing over those of a side that fell behind during an even split. It is
/// behind too if the other side has saved the same iteration again, and removed the older copies.
/// Those of a generation that was given up count for nothing.
std::optional<Record> latest_record(Candidates candidates, const Circumstances& now) {
  auto worth = [&](const Record& record) {
    const Epoch epoch = record.checkpoint.epoch;
    const std::int64_t iteration = record.checkpoint.iteration;
    const bool is_superseded = !record.checkpoint.is_start() &&
                               iteration == now.witnessed.iteration &&
                               epoch.number < now.witnessed.epoch;
    return std::tuple(record.checkpoint.point() >= now.witnessed.point(), !is_superseded,
                      record.version());
  };
  const Record* latest = nullptr;
  for (const Candidate& candidate : candidates) {
    const auto& record = candidate.promise->record;
    if (!record || record->generation < now.witnessed.generation) continue;
    if (!latest || worth(*record) > worth(*latest)) latest = &*record;
  }
  return latest ? std::optional(*latest) : std::nullopt;
}

/// Empty if `fit` may speak for `configuration`, and otherwise why not.
///
/// A node that has been restarted may have an old disk and not know it. It counts only beside a
/// client, which knows what was announced, or when all are there and one that cannot have missed a
/// save has run throughout. An even split is decided by the client's vote.
std::string quorum_lacking(const Configuration& configuration, Candidates fit,
                           const Circumstances& now) {
  std::size_t present = 0, current = 0;
  bool informed = false;
  for (const auto& [profile, promise, unfit, suspicion] : fit) {
    bool votes = configuration.contains(profile->store);
    present += votes;
    current += votes && promise->current;
    informed |= votes && promise->holder;
  }
  informed |= 2 * current >= configuration.size();
  const bool vouched = now.watched && !now.is_contested;
  if (present == configuration.size() && (informed || vouched)) return {};
  std::size_t counted =
      vouched && now.all_have_arrived && !now.has_missed_saves ? present : current;
  if (2 * counted + now.watched > configuration.size()) return {};
  return fmt::format(
      "only {} of the {} machines that hold the job's record can vote, and a majority is needed; "
      "bring the others back{}",
      counted, configuration.size(), now.watched ? "" : ", or attach with the same `tessel run`");
}

std::string quorum_lacking(const Record& record, Candidates fit, Circumstances now) {
  // A client that has accepted a later epoch, or seen one save, does not side with this one.
  now.watched &=
      record.epoch >= now.accepted_by_client && record.epoch.number >= now.witnessed.epoch;
  if (record.awaits_client && !now.watched) {
    return now.accepted_by_client > record.epoch
               ? "the job has gone on without these machines; bring back the others"
               : "the job was starting when its client was lost; attach with the same `tessel run`";
  }
  for (const Configuration& configuration : record.configurations) {
    if (std::string lack = quorum_lacking(configuration, fit, now); !lack.empty()) return lack;
  }
  return {};
}

/// Whether other machines may have gone on, with a node that has since got an old disk. They need
/// not be missing voters: old disks may have forgotten newcomers too.
bool may_have_a_rival(const Record& record, Candidates fit, Circumstances now) {
  now.is_contested = true;  // So the client vouches for no restarted node.
  return !quorum_lacking(record, fit, now).empty();
}

std::vector<CopySource> sources_of(const CheckpointId& checkpoint, Candidates candidates) {
  std::vector<CopySource> sources;
  std::vector<Candidate> fit_first(candidates.begin(), candidates.end());
  std::ranges::stable_sort(fit_first, {},
                           [](auto& one) { return std::pair(!one.unfit.empty(), one.suspicion); });
  for (const auto& [profile, promise, unfit, suspicion] : fit_first) {
    for (const Holding& holding : promise->holdings) {
      if (holding.checkpoint != checkpoint) continue;
      sources.push_back({profile->peer, profile->server, holding.tiles});
    }
  }
  return sources;
}

/// Empty if every tile of `checkpoint` is within reach, and otherwise why not.
std::string tiles_lacking(const JobTerms& job, const CheckpointId& checkpoint,
                          Candidates candidates, const Circumstances& now) {
  if (checkpoint.is_start()) return {};
  if (now.damaged.contains(checkpoint)) {
    return fmt::format(
        "every copy within reach of some tile of iteration {} is damaged; bring back a machine "
        "with a good one",
        checkpoint.iteration);
  }
  if (job.has_archived(checkpoint)) return {};
  std::vector<TileRun> runs;
  for (const CopySource& source : sources_of(checkpoint, candidates)) runs.push_back(source.tiles);
  std::optional<int> gap = checkpoint::first_gap(std::move(runs), job.tiles);
  if (!gap) return {};
  return fmt::format(
      "both copies of tile {} of iteration {} are out of reach; bring back one of its holders",
      *gap, checkpoint.iteration);
}

/// The checkpoint that is known to be the job's last, if it needs no machine's disk: the job's
/// start, or one in the archive. The client's ceiling is the proof, unless its disk is an old one.
std::optional<CheckpointId> proven_start(const JobTerms& job, const Circumstances& now) {
  if (!now.watched || !now.ceiling || now.ceiling->iteration < now.witnessed.iteration)
    return std::nullopt;
  std::optional<CheckpointId> start;
  if (now.ceiling->iteration == 0) start.emplace();
  for (const CheckpointId& archived : job.archived) {
    if (archived.epoch > now.ceiling->epoch && archived.iteration > now.ceiling->iteration)
      return std::nullopt;
    if (archived.iteration == now.ceiling->iteration && !now.damaged.contains(archived))
      start = archived;
  }
  return start;
}

/// The changes to tunables in the record's epoch, if any node remembers them.
std::optional<job::Changes> changes_of(const Record& record, Candidates candidates) {
  for (const auto& [profile, promise, unfit, suspicion] : candidates)
    if (promise->changes && promise->record && promise->record->epoch == record.epoch)
      return promise->changes;
  return std::nullopt;
}

std::string record_lacking(const JobTerms& job, const std::optional<Record>& record,
                           Candidates candidates, Candidates fit, const Circumstances& now) {
  CheckpointId checkpoint = record ? record->checkpoint : CheckpointId{};
  if (checkpoint.point() < now.witnessed.point()) {
    return fmt::format(
        "iteration {} was saved, but the machines within reach do not know of it; bring back the "
        "others",
        now.witnessed.iteration);
  }
  if (!record && !now.watched) return "no client has said whether the job has run before";
  if (!record && proven_start(job, now) == CheckpointId{}) return {};
  if (!record) {
    return "the job has begun on other machines, which may have saved it; bring them back";
  }
  const auto is_halted = [&](const Candidate& one) { return one.promise->halted >= record->epoch; };
  if (!now.watched && std::ranges::any_of(candidates, is_halted))
    return "the job was ending when its coordinator was lost; attach with the same `tessel run`";
  // A minority's record may be stale, so nothing is said of its checkpoint.
  if (std::string lack = quorum_lacking(*record, fit, now); !lack.empty()) return lack;
  // Whoever has heard of a leap would outrank the epoch that made it, whose saves a client knows.
  if (!now.watched && now.epoch.number > record->epoch.number + kLeap / 2)
    return "the job may have gone on without these machines; attach with the same `tessel run`";
  if (!now.watched && job.is_tunable && !changes_of(*record, candidates))
    return "only the job's directory has its tunables' values; attach with the same `tessel run`";
  return tiles_lacking(job, checkpoint, candidates, now);
}

/// The latest checkpoint that is whole within reach, whether or not it was ever called saved.
CheckpointId best_within_reach(const JobTerms& job, Candidates candidates,
                               const Circumstances& now) {
  CheckpointId best;
  std::set<CheckpointId> held(job.archived.begin(), job.archived.end());
  for (const Candidate& candidate : candidates) {
    for (const Holding& holding : candidate.promise->holdings) held.insert(holding.checkpoint);
  }
  for (const CheckpointId& one : held) {
    if (one.point() > best.point() && tiles_lacking(job, one, candidates, now).empty()) {
      best = one;
    }
  }
  return best;
}

bool nobody_is_missing(const JobTerms& job, Candidates candidates) {
  std::set<std::string_view> kernels;
  for (const Candidate& one : candidates) kernels.insert(one.profile->kernel);
  return std::ssize(kernels) >= job.machines + job.spares;
}

/// Where to start without the votes of the record's machines, if that is allowed: from the last
/// checkpoint if that is proven, and from the best there is if the user has agreed. `latest` is the
/// last iteration that is known to have been saved. Neither is done while a holder may only be
/// late.
std::optional<CheckpointId> fallback(const JobTerms& job, std::int64_t latest,
                                     Candidates candidates, const Circumstances& now) {
  if (now.is_contested) return std::nullopt;
  const bool complete = nobody_is_missing(job, candidates);
  if (!now.watched || !now.all_have_arrived || !(complete || now.absentees_are_overdue))
    return std::nullopt;
  if ((now.consent.given && complete) || now.consent.named >= latest)
    return best_within_reach(job, candidates, now);
  const std::optional<CheckpointId> proven = proven_start(job, now);
  return proven && proven->iteration >= latest && proven->point() >= now.witnessed.point()
             ? proven
             : std::nullopt;
}

/// Where the record's own voters go on from. If all have been restarted, their disks may be old,
/// and the archive may show that the job has saved more since.
CheckpointId origin_of(const JobTerms& job, const Record& record, Candidates candidates,
                       const Circumstances& now) {
  CheckpointId origin = record.checkpoint;
  const auto is_current = [](auto& one) { return one.promise->current && one.promise->record; };
  if (std::ranges::any_of(candidates, is_current)) return origin;
  for (const CheckpointId& one : job.archived) {
    if (one.epoch >= record.epoch && one.point() > origin.point() && !now.damaged.contains(one))
      origin = one;
  }
  return origin;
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
    return record &&
           std::ranges::any_of(record->configurations, [&](const Configuration& configuration) {
             return configuration.contains(store);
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

std::string way_out(std::int64_t latest, const CheckpointId& best) {
  return fmt::format(
      ". If that cannot be done, run the command again with --accept-older, which gives up {} and "
      "goes on from iteration {}",
      best.iteration < latest ? fmt::format("iteration {}", latest)
                              : "anything that they saved later",
      best.iteration);
}

void add_configuration(Choice& choice, Candidates seated) {
  std::map<Peer, Voter> voters;
  for (const Candidate& one : seated)
    voters[one.profile->peer] = {one.profile->store, one.promise->current};
  std::vector<StoreId> stores;
  for (const auto& [number, seat] : choice.roster.seats)
    stores.push_back(choice.voters.emplace_back(voters[seat.peer]).store);
  Record& record = choice.record;
  Configuration configuration(std::move(stores));
  std::erase(record.configurations, configuration);
  record.configurations.push_back(std::move(configuration));
}

}  // namespace

std::variant<Choice, Shortage> choose(const JobTerms& job, Candidates candidates,
                                      const Circumstances& now) {
  const std::optional<Record> record = job.saves ? latest_record(candidates, now) : std::nullopt;
  const Fit fit = fit_ones(job, candidates, record);
  const std::string excuse = fit.excuse.empty() ? "" : fit.excuse + ", so ";

  Choice choice{.record = {.epoch = now.epoch, .first_attempt = now.epoch},
                .accept_older = now.consent.given};
  if (job.saves) {
    const std::string lack = record_lacking(job, record, candidates, fit.all, now);
    const std::int64_t recorded = record ? record->checkpoint.iteration : 0;
    const std::int64_t latest = std::max(recorded, now.witnessed.iteration);
    std::optional<CheckpointId> start;
    if (!lack.empty()) start = fallback(job, latest, candidates, now);
    if (start) {
      choice.record.checkpoint = *start;
    } else if (!lack.empty()) {
      return Shortage{.reason = excuse + lack,
                      .minority = record && !quorum_lacking(*record, fit.all, now).empty(),
                      .at_stake = latest,
                      .way_out = way_out(latest, best_within_reach(job, candidates, now)),
                      .final = excuse.empty() && nobody_is_missing(job, candidates)};
    } else if (record) {
      choice.record.checkpoint = origin_of(job, *record, candidates, now);
      if (choice.record.checkpoint == record->checkpoint &&
          record->checkpoint.epoch != record->epoch)
        choice.record.first_attempt = record->first_attempt;
      choice.record.configurations = record->configurations;
      choice.changes = changes_of(*record, candidates).value_or(job::Changes());
      const bool changes_sides = now.watched && now.accepted_by_client > record->epoch;
      if (changes_sides || may_have_a_rival(*record, fit.all, now))
        choice.least_number = std::max(record->epoch, now.accepted_by_client).number + kLeap;
    }
    choice.record.generation =
        record && !start ? record->generation
                         : std::max(now.witnessed.generation, record ? record->generation : 0) + 1;
    Circumstances alone = now;
    alone.watched = false;
    choice.record.awaits_client =
        start || !record_lacking(job, record, candidates, fit.all, alone).empty();
    choice.resumes = record || start;
    choice.sources = sources_of(choice.record.checkpoint, candidates);
  }

  Machines usable;
  for (const Candidate& one : Candidates(fit.all).first(fit.holders)) usable.push_back(one.profile);
  Machines suspects;
  for (const Candidate& one : Candidates(fit.all).subspan(fit.holders))
    suspects.push_back(one.profile);
  auto seating = seat_machines(job, now.epoch, usable, choice.sources, now.coordinator,
                               now.last_resorts, suspects);
  if (!seating && now.may_shrink && std::ssize(usable) >= 2) {
    JobTerms smaller = job;
    smaller.machines = std::ssize(usable);
    smaller.processes = std::min(
        job.processes, (job.processes + job.machines - 1) / job.machines * smaller.machines);
    seating = seat_machines(smaller, now.epoch, usable, choice.sources, now.coordinator);
  }
  if (!seating) {
    return Shortage{
        fmt::format("{}{} processes need {} machines and only {} can be used; add one with `tessel "
                    "node --join`",
                    excuse, job.processes, machines_needed(job), fit.holders)};
  }
  choice.roster = std::move(seating->roster);
  choice.caveat = std::move(seating->caveat);
  for (const Candidate& voter : Candidates(fit.all).subspan(fit.holders))
    choice.roster.add(*voter.profile, 0);
  add_configuration(choice, fit.all);
  return choice;
}

}  // namespace tessel::protocol
