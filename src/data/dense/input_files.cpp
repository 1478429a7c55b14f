#include "data/dense/input_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

using Kind = job::Input::Kind;

/// A file is hashed again once this share of it has been read, so one that holds a single array is
/// hashed for each reading. Until then a change is noticed by its stamp.
constexpr double kShareReadPerHash = 0.25;

/// The part of an input that can be hashed as it is read.
files::HeldFile::Hashed hashed_part_of(const job::Input& input) {
  using Hashed = files::HeldFile::Hashed;
  return input.kind == Kind::file      ? Hashed::bytes
         : input.kind == Kind::dataset ? Hashed::values
                                       : Hashed::nothing;
}

void watch_mappings(collectives::Team& team, const std::string& path) {
  together(team, [&] {
    if (team.endpoint().seat() == 0) files::watch_mappings(path);
  });
}

/// The hash that most machines have, and of those the first.
std::uint64_t commonest(const std::vector<std::uint64_t>& hashes) {
  std::map<std::uint64_t, int> counts;
  for (const std::uint64_t hash : hashes) counts[hash] += hash != 0;
  return std::ranges::max(hashes, {}, [&](std::uint64_t hash) { return counts[hash]; });
}

}  // namespace

/// What the workers see of a file.
struct InputFiles::Stamps {
  std::uint64_t common = 0;  // 0 unless all see the same file.
  std::uint64_t sum = 0;     // 0 if no worker finds it.
  std::int64_t bytes = 0;
  bool is_in_memory = false;  // On any machine.
  bool has_looked = true;
};

/// Rank 0 asks the server about every folder on the path. A machine whose cached names lead to the
/// same file need not.
InputFiles::Stamps InputFiles::stamps_of(const std::function<std::string()>& path,
                                         files::Glance how) {
  if (team_.endpoint().placement().machines() > 1 && !borrowers_.speaker()) {
    const Stamps stamps = look_at(path, {team_.rank() != 0, how.dates_mapped_writes});
    if (stamps.common != 0) return stamps;
  }
  return look_at(path, how);
}

InputFiles::Stamps InputFiles::look_at(const std::function<std::string()>& path,
                                       files::Glance how) {
  const auto stamp_here = [&](const std::string& where) {
    try {
      return files::stamp_of(where, how);
    } catch (const WorldError&) {
      if (!how.trusts_cached_names) throw;
      return files::Stamp{};
    }
  };
  const auto look = [&] {
    files::Stamp own;
    const std::string where = path();
    if (team_.endpoint().seat() != 0 && !borrowers_.lender_if_speaker()) {
      if (held_) held_->note_stamp(0);
      return Stamps{.has_looked = false};
    }
    if (files::Lender* lender = borrowers_.lender_if_speaker())
      own = lender->stamp_of(where);
    else if (!borrowers_.includes_this_worker())
      own = stamp_here(where);
    if (held_) held_->note_stamp(own.value);
    return Stamps{borrowers_.speaker() ? 0 : own.value, own.value, own.bytes, own.is_in_memory};
  };
  return combine_together(team_, look, [](Stamps a, Stamps b) {
    if (!a.has_looked || !b.has_looked) return a.has_looked ? a : b;
    return Stamps{a.common == b.common ? a.common : 0, a.sum + b.sum, std::max(a.bytes, b.bytes),
                  a.is_in_memory || b.is_in_memory};
  });
}

void InputFiles::start(job::Inputs saved, Libraries libraries) {
  libraries_ = std::move(libraries);
  if (!host_.saves()) {
    if (team_.endpoint().placement().machines() > 1 || borrowers_.has_lender()) check_libraries();
    if (!host_.lists_inputs() || team_.rank() != 0) return;
    for (const auto& [name, input] : host_.known_inputs())
      if (input.kind == Kind::listing) add(input);
    for (const auto& [name, path] : libraries_.paths)
      if (const std::uint64_t hash = files::hash_of(path))
        host_.read_input({.kind = Kind::library, .path = path, .called = name, .hash = hash});
    return;
  }
  learn(std::move(saved), [&] { return host_.known_inputs(); });
  check_libraries();
}

void InputFiles::resume(job::Inputs saved, Libraries libraries) {
  libraries_ = std::move(libraries);
  learn(std::move(saved), [&] { return submitters_; });
  check_libraries();
  is_behind_ = true;
}

void InputFiles::catch_up() {
  job::Inputs saved;
  for (const job::Input* input : order_) saved.emplace(input->name(), *input);
  learn(std::move(saved), [&] { return host_.known_inputs(); });
  is_behind_ = false;
}

void InputFiles::learn(job::Inputs saved, const std::function<job::Inputs()>& known_inputs) {
  const std::string bytes = from_rank_0(team_, [&] {
    job::Inputs known = known_inputs();
    for (const auto& [name, input] : saved) {
      if (!job::contradiction(known, input)) continue;
      host_.lacks(input.path);
      throw files::Changed(fmt::format(
          "the job cannot resume, because {} had changed when its checkpoint was made. Put the "
          "first file back and add --accept-older, or start afresh with another --job",
          input.description()));
    }
    std::set<std::string> later;
    for (const auto& [name, input] : known)
      if (!saved.contains(name)) later.insert(name);
    known.merge(saved);
    host_.read_inputs(known);
    return encoding::encode(std::pair(std::move(known), std::move(later)));
  });
  auto [known, later] =
      encoding::decode<std::pair<job::Inputs, std::set<std::string>>>(bytes).value();
  for (const auto& [name, input] : known) {
    if (!later.contains(name))
      add(input);
    else if (inputs_.emplace(name, input).second)
      to_come_.insert(name);
  }
}

bool InputFiles::add(const job::Input& input) {
  const auto [entry, is_new] = inputs_.emplace(input.name(), input);
  if (is_new || to_come_.erase(entry->first) > 0) order_.push_back(&entry->second);
  return is_new;
}

void InputFiles::check_libraries() {
  const std::string bytes = from_rank_0(team_, [&] { return encoding::encode(libraries_.paths); });
  const auto first_paths = encoding::decode<decltype(Libraries::paths)>(bytes).value();
  for (const auto& [name, path] : first_paths) {
    const job::Input library{.kind = Kind::library, .path = path, .called = name};
    const auto loaded = libraries_.hashes.find(name);
    const bool was_loaded = loaded != libraries_.hashes.end();
    const auto is_the_jobs = [&] {
      const auto known = inputs_.find(library.name());
      return was_loaded && known != inputs_.end() && known->second.hash == loaded->second;
    };
    if (collectives::max_of_all(team_, std::int64_t{!is_the_jobs()}) == 0) continue;
    check(library, 0);
    together(team_, [&] {
      if (was_loaded && inputs_.contains(library.name()) && !is_the_jobs())
        throw WorldError(library.description() + " was another when this worker loaded it");
    });
  }
}

files::Location InputFiles::open(const files::Location& location, const std::string& called,
                                 double bytes) {
  held_.reset();
  owes_hash_ = false;
  if (!guests_.empty())
    together(team_, [&] {
      if (team_.endpoint().seat() == 0) files::expect_known_guests(guests_, location.path);
    });
  files::Location chosen = location;
  const auto hold = [&] {
    if (location.memory < 0 && !chosen.loan)
      chosen.held = std::make_shared<files::HeldFile>(location.path,
                                                      files::Share{team_.rank(), team_.size()});
  };
  if (!host_.lists_inputs() && team_.endpoint().placement().machines() == 1) {
    hold();
    return chosen;
  }
  chosen.loan = borrowers_.find(location);
  job::Input input = identify(location, chosen.path);
  if (const auto speaker = borrowers_.speaker(); speaker && input.kind == Kind::linked_dataset)
    throw SharedMistake(
        fmt::format("the input {} is missing on {}, and the submitter cannot send a dataset that "
                    "lies in other files. Copy them to every machine, or use a shared directory",
                    input.name(), machine_of(*speaker)),
        *speaker);
  if (!called.empty()) input.called = called;
  if (host_.saves()) {
    together(team_, [&] {
      if (team_.rank() == 0 && opened_.insert(location.path).second) files::expect_same_file(input);
    });
    if (input.is_part_of_file()) chosen.name_dataset(input.chosen);
  }
  hold();
  held_ = chosen.held;
  check(input, bytes);
  if (held_ && bytes > 0 && (owes_hash_ || (!host_.saves() && !inputs_.contains(input.name()))))
    held_->hash_in_passing(hashed_part_of(input));
  open_ = input;
  open_path_ = chosen.path;
  return chosen;
}

void InputFiles::report() {
  if (!open_ || inputs_.contains(open_->name())) return;
  const Stamps stamps = stamps_of([&] { return open_path_; });
  if (stamps.sum == 0) return;
  open_->hash =
      stamps.common ? hash_as_one(*open_, open_path_) : hash_each_copy(*open_, open_path_);
  add(*open_);
  together(team_, [&] {
    if (team_.rank() == 0) host_.read_input(*open_);
  });
}

void InputFiles::adopt(const job::Input& input) {
  if (const job::Input* earlier = job::contradiction(inputs_, input); earlier && host_.saves())
    throw files::Changed(*earlier);
  const bool is_reported = reported_early_.erase({input.name(), input.hash}) > 0;
  if (add(input) && team_.rank() == 0 && !is_reported) host_.read_input(input);
}

void InputFiles::report_early(const job::Input& input) {
  if (!inputs_.contains(input.name()) && reported_early_.emplace(input.name(), input.hash).second)
    host_.read_input(input);
}

/// A member sees only its own machine's copy, so the copies meet here for the first time.
void InputFiles::adopt_from(Rank reader, const job::Input& input) {
  if (!host_.saves() && team_.endpoint().placement().machines() > 1 &&
      job::contradiction(inputs_, input))
    throw SharedMistake(
        fmt::format("{} has changed since the job read it, or differs from the other machines' "
                    "copies on {}. Copy it again, or remove the copies that you do not mean",
                    input.description(), machine_of(reader)),
        reader);
  adopt(input);
}

bool InputFiles::was_disturbed() {
  const bool was_trusted = let_go();
  // The hash tells a changed input from a mistake, and waits for a writer. Then it is read again.
  if (std::exchange(owes_hash_, false)) {
    const Stamps stamps = stamps_of([&] { return open_path_; });
    if (stamps.sum == 0) return false;
    compare(*open_, open_path_, stamps);
    checks_[open_->name()] = {stamps.sum};
    return true;
  }
  if (!open_ || !host_.saves() || !open_->is_part_of_file()) return false;
  const Stamps stamps = stamps_of([&] { return open_path_; });
  const bool has_new_stamp = stamps.sum != checks_[open_->name()].stamps;
  if (was_trusted) checks_.erase(open_->name());
  // A change that its stamp misses is no mistake of the program's, but a first damage is.
  if (was_trusted && !has_new_stamp && !never_tested_.contains(open_->name()))
    compare(*open_, open_path_, stamps);
  return has_new_stamp;
}

bool InputFiles::let_go() {
  const std::shared_ptr<files::HeldFile> held = std::exchange(held_, nullptr);
  if (held) held->close();
  return held && held->is_on_trust();
}

void InputFiles::close_for_now(std::function<void()> again) {
  if (!std::exchange(owes_hash_, false)) return close();
  let_go();
  checks_.erase(open_->name());
  postponed_.emplace(std::exchange(open_, std::nullopt)->name(), std::move(again));
}

void InputFiles::hash_postponed() {
  while (!postponed_.empty()) postponed_.extract(postponed_.begin()).mapped()();
}

void InputFiles::close() {
  std::optional<job::Input> seen = std::exchange(owes_hash_, false) ? open_ : std::nullopt;
  if (seen && checks_[seen->name()].bytes_read_since == 0) watch_mappings(team_, open_path_);
  if (seen) seen->hash = hash_as_one(*seen, open_path_);
  const bool is_on_trust = let_go();
  const std::optional<job::Input> input = std::exchange(open_, std::nullopt);
  if (!input || !host_.saves()) return;
  const Stamps stamps = stamps_of([&] { return open_path_; }, {.dates_mapped_writes = true});
  const bool has_new_stamp = stamps.sum != checks_[input->name()].stamps;
  // After only its shape was read, the next reading is to test the checksums.
  if (is_on_trust)
    checks_.erase(input->name());
  else
    never_tested_.erase(input->name());
  if (has_new_stamp) {
    if (!input->is_part_of_file() || stamps.sum == 0)
      throw WorldError(open_path_ + " was changed while the job read it");
    compare(*input, open_path_, stamps);
  }
  if (seen) accept(*seen);
  if (has_new_stamp || !stamps.is_in_memory) return;
  const bool is_doubted = input->kind == Kind::linked_dataset ||
                          borrowers_.includes_this_worker() ||
                          (team_.endpoint().seat() == 0 && !writers_.has_had_none(open_path_));
  if (collectives::max_of_all(team_, std::int64_t{is_doubted}) > 0)
    compare(*input, open_path_, stamps);
}

std::string InputFiles::machine_of(Rank rank) {
  return from_rank(team_, rank, [&] { return host_.machine(); });
}

std::string InputFiles::path_here(const job::Input& input) const {
  if (input.kind != Kind::library) return input.path;
  const auto found = libraries_.paths.find(input.name());
  return found == libraries_.paths.end() ? "" : found->second;
}

/// As the job first found it, if it has been read.
job::Input InputFiles::identify(const files::Location& location, const std::string& path) {
  const job::Input whole{.path = location.path};
  const job::Input part{Kind::dataset, location.path, location.dataset, location.name};
  for (const std::string& name : {part.name(), whole.name()})
    if (host_.saves() && inputs_.contains(name)) return inputs_.at(name);
  if (location.memory >= 0) return whole;
  const std::string bytes = from_rank(team_, borrowers_.speaker().value_or(Rank(0)), [&] {
    if (files::Lender* lender = borrowers_.lender_if_speaker())
      return encoding::encode(lender->input_at(location, acquaintance_with(part)));
    return encoding::encode(files::input_at(location, path, acquaintance_with(part)));
  });
  return encoding::decode<job::Input>(bytes).value();
}

files::Acquaintance InputFiles::acquaintance_with(const job::Input& input) const {
  if (!host_.saves()) return files::Acquaintance::none;
  if (inputs_.contains(input.name())) return files::Acquaintance::itself;
  const auto next = inputs_.lower_bound(input.path + ":");
  return next != inputs_.end() && next->second.path == input.path ? files::Acquaintance::its_file
                                                                  : files::Acquaintance::none;
}

void InputFiles::check(const job::Input& input, double bytes) {
  std::string path;
  const Stamps stamps = stamps_of([&] { return path = path_here(input); });
  if (held_ && stamps.common != 0 && team_.endpoint().placement().machines() > 1) {
    held_->note_served();
    // A dataset is opened by its library.
    if (bytes > 0 && (input.kind == Kind::file || input.kind == Kind::members)) hand_round();
  }
  // A reading tests the shape that was measured.
  if (bytes > 0) postponed_.erase(input.name());
  Check& last = checks_[input.name()];
  // One in memory is hashed after a reading instead, unless it can have had no writer.
  const bool is_due = host_.saves() && last.bytes_read_since > 0 && !stamps.is_in_memory &&
                      (input.kind == Kind::linked_dataset ||
                       last.bytes_read_since >= kShareReadPerHash * stamps.bytes);
  last.bytes_read_since += bytes;
  if (last.stamps == stamps.sum && !is_due) return;
  last = {stamps.sum, bytes};
  if (stamps.sum == 0) return;  // Whoever needs a file that is gone will say so.
  const Against against =
      submitter_has_other_copy(input) ? Against::submitter_too : Against::machines;
  owes_hash_ = host_.saves() && held_ && stamps.common != 0 && !stamps.is_in_memory &&
               against == Against::machines &&
               hashed_part_of(input) != files::HeldFile::Hashed::nothing;
  if (owes_hash_) {
    if (bytes > 0) watch_mappings(team_, path);
  } else if (host_.saves() || stamps.common == 0 || against == Against::submitter_too) {
    compare(input, path, stamps, against);
  }
}

void InputFiles::hand_round() {
  if (team_.size() == team_.endpoint().placement().machines()) return;
  if (!siblings_) siblings_.emplace(team_);
  // Whoever reads it will say what is wrong.
  if (team_.endpoint().seat() == 0) failure_of([&] { held_->open(); });
  if (FileDescriptor copy = siblings_->hand_round(held_->descriptor()))
    held_->adopt(std::move(copy));
}

/// Hashes the input, which must be as the job first found it.
void InputFiles::compare(const job::Input& input, const std::string& path, const Stamps& stamps,
                         Against against) {
  if (host_.saves()) watch_mappings(team_, path);
  job::Input seen = input;
  seen.hash = stamps.common ? hash_as_one(input, path) : hash_each_copy(input, path);
  if (against == Against::submitter_too) compare_with_submitters(seen);
  if (host_.saves()) accept(seen);
}

void InputFiles::accept(const job::Input& seen) {
  if (const job::Input* earlier = job::contradiction(inputs_, seen)) throw files::Changed(*earlier);
  if (!add(seen)) return;
  if (held_ && held_->is_on_trust()) never_tested_.insert(seen.name());
  if (team_.rank() == 0) host_.read_input(seen);
}

/// What all the machines see may be old, as when the last job's output went to the submitter. An
/// input that is lent to some machine is compared by `hash_each_copy`.
bool InputFiles::submitter_has_other_copy(const job::Input& input) {
  if (input.is_system_library() || !borrowers_.has_lender() || borrowers_.speaker() ||
      inputs_.contains(input.name()))
    return false;
  const auto has_one = [&] { return team_.rank() == 0 && host_.lender()->has_other_copy(input); };
  return combine_together(team_, has_one, std::logical_or());
}

void InputFiles::compare_with_submitters(const job::Input& seen) {
  together(team_, [&] {
    if (team_.rank() == 0 && !host_.lender()->is_alike(seen, acquaintance_with(seen)))
      throw UserError(fmt::format(
          "{} differs from the submitter's on every machine. Copy it again, or remove the copies "
          "that you do not mean",
          seen.description()));
  });
}

std::uint64_t InputFiles::hash_as_one(const job::Input& input, const std::string& path) {
  const bool trusts = held_ && files::lists_checksums(input);
  if (trusts) held_->set_on_trust(true);
  const std::int64_t chunks =
      held_ ? collectives::max_of_all(team_, held_->hash().all_chunks()) : 0;
  const files::ChunkHashes known = chunks > 0 ? hashes_in_own_share(chunks) : files::ChunkHashes();
  const auto share = [&]() -> std::uint64_t {
    if (trusts)
      return team_.rank() == 0 ? files::hash_if_intact(input, path, acquaintance_with(input)) : 0;
    const files::Share own{team_.rank(), team_.size()};
    // Rank 0 adds a dataset's shape.
    if (chunks > 0 && own.index > 0 && std::ssize(known) == own.end(chunks) - own.begin(chunks)) {
      std::uint64_t sum = 0;
      for (const auto& [chunk, hash] : known) sum += hash;
      return sum;
    }
    if (const auto file = held_ && !input.is_part_of_file() ? held_->open() : std::nullopt) {
      const std::int64_t all = files::hashed_chunks_in(file->size());
      return files::hash_chunks(*file, own.begin(all), own.end(all), known);
    }
    return files::hash_share(input, path, acquaintance_with(input), own, known);
  };
  return combine_together(team_, share, std::bind_front(files::join_shares, input));
}

/// Several workers may have read a chunk, or none. So each hash goes to the one whose share it is.
files::ChunkHashes InputFiles::hashes_in_own_share(std::int64_t chunks) {
  struct Entry {
    std::int64_t chunk;
    std::uint64_t hash;
  };
  std::map<int, std::vector<Entry>> lists;
  for (const auto& [chunk, hash] : held_->hash().hashes()) {
    const auto is_before = [&, chunk = chunk](int rank) {
      return files::Share{rank, team_.size()}.end(chunks) <= chunk;
    };
    const auto ranks = std::views::iota(0, team_.size() - 1);
    lists[std::ranges::partition_point(ranks, is_before) - ranks.begin()].push_back({chunk, hash});
  }
  std::vector<collectives::Parcel> parcels;
  parcels.reserve(lists.size());
  for (const auto& [rank, list] : lists)
    parcels.push_back(collectives::Parcel::of(Rank(rank), list));
  files::ChunkHashes known;
  for (const collectives::Parcel& parcel : collectives::all_to_all(team_, std::move(parcels)))
    for (const Entry& entry : parcel.as<Entry>()) known.emplace(entry.chunk, entry.hash);
  return known;
}

/// Throws unless all the copies are alike. A machine without one counts only at the first reading.
std::uint64_t InputFiles::hash_each_copy(const job::Input& input, const std::string& path) {
  const transport::Placement& placement = team_.endpoint().placement();
  const files::Share share{team_.endpoint().seat(), team_.endpoint().seats()};
  std::vector<std::uint64_t> hashes(placement.machines() + 1);  // The last is the submitter's.
  together(team_, [&] {
    if (files::Lender* lender = borrowers_.lender_if_speaker())
      hashes.back() = lender->hash_of(input, acquaintance_with(input));
    if (!borrowers_.includes_this_worker() && files::stamp_of(path).value != 0)
      hashes[team_.endpoint().machine()] =
          files::hash_share(input, path, acquaintance_with(input), share);
  });
  collectives::combine_each(team_, std::span(hashes), std::bind_front(files::join_shares, input));

  const auto before = inputs_.find(input.name());
  const bool is_known = before != inputs_.end();
  const bool is_lent = borrowers_.speaker().has_value();
  const std::uint64_t found = is_lent ? hashes.back() : commonest(hashes);
  hashes.pop_back();
  const std::uint64_t expected = is_known ? before->second.hash : found;
  if (is_lent && found != expected) throw files::Changed(input, " on the submitter's machine");
  const auto differs = [&](std::uint64_t hash) {
    return hash != expected && (hash || !(is_known || is_lent));
  };
  const auto count = std::ranges::count_if(hashes, differs);
  if (count == 0 || (is_known && count == std::ssize(hashes))) return found;

  const int first = std::ranges::find_if(hashes, differs) - hashes.begin();
  const std::string where = fmt::format(" on {}{}", machine_of(placement.first_rank_on(first)),
                                        count > 1 ? fmt::format(" and {} more", count - 1) : "");
  if (is_known) throw files::Changed(input, where);
  throw SharedMistake(
      fmt::format("{} {}{}. Every machine needs the same file at that path: copy it again, or use "
                  "a shared directory",
                  input.description(),
                  !hashes[first] ? "is missing"
                  : is_lent      ? "differs from the submitter's"
                                 : "differs from the other machines' copies",
                  where),
      placement.first_rank_on(first));
}

}  // namespace tessel::dense
