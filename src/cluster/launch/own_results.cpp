#include "cluster/launch/own_results.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/files/fingerprint.h"
#include "base/files/listing.h"
#include "base/files/paths.h"
#include "base/sealed.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/publishing.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;
using Run = OwnResults::Run;

constexpr const char* kRecord = "job.results";

/// With its paths as the directory's other records are read.
std::string terms_of(const Json& description, const files::Relocation& moved) {
  Json terms{{"job", description.value("job", "")}};
  for (const char* key : {"program_hash", "parameters", "bindings"})
    terms[key] = description.at(key);
  for (const char* key : {"input", "output"})
    terms[key] = moved(description.at(key).get<std::string>());
  for (Json& path : terms["bindings"]) path = moved(path.get<std::string>());
  return to_line(terms);
}

/// A file may be as any of the job's runs wrote it, since the last need not have come so far.
std::vector<job::Output> versions_of(const Ledger& ledger, const job::Summary& written) {
  std::vector<job::Output> writes =
      ledger.finished_as() ? job::last_writes(written.contents) : published_writes(ledger.folder());
  std::map<std::string, std::set<std::string>> datasets;
  for (const job::Output& write : writes) datasets[write.file.path].insert(write.dataset);
  for (const auto& [path, dataset, hash] : PublishedLog(ledger.folder()).earlier_versions())
    if (!datasets.contains(path) || datasets.at(path).contains(dataset))
      writes.push_back({.file = {path}, .dataset = dataset, .hash = hash});
  return writes;
}

Run last_run(const Ledger& ledger, const Json& description) {
  const job::Summary written = written_so_far(ledger);
  job::Inputs made = matches_added(ledger, written);
  const job::Inputs inputs = ledger.inputs().read();
  std::set<std::string> read, for_results;
  for (const auto& [name, input] : inputs)
    if (!made.empty() && input.kind != job::Input::Kind::listing)
      read.insert(files::entry_of(input.path));
  for (const auto& entry : inputs) {
    if (!made.contains(entry.first)) continue;
    const job::Input& listing = entry.second;
    // A match may be a folder of inputs.
    const auto was_read = [&](const std::string& match) {
      const std::string path = files::entry_of(fs::path(listing.path) / match);
      const auto inside = read.lower_bound(path + '/');
      return read.contains(path) || (inside != read.end() && inside->starts_with(path + '/'));
    };
    // If a run reads no file, the names themselves are its inputs.
    const bool has_inputs = read.empty() ? !listing.chosen.empty()
                                         : std::ranges::any_of(files::names_in(listing), was_read);
    if (!has_inputs) for_results.insert(listing.dataset);
  }
  return {.terms = terms_of(description, node::relocation_in(*ledger.folder())),
          .replaced = ledger.finished_as() ? replaced_inputs(ledger, written) : job::Inputs(),
          .lengthened = lengthened_inputs(ledger),
          .made = std::move(made),
          .writes = versions_of(ledger, written),
          .for_results = std::move(for_results)};
}

bool is_empty(const Run& run) {
  return run.replaced.empty() && run.lengthened.empty() && run.made.empty() &&
         run.for_results.empty();
}

}  // namespace

/// Of one run's files with those that the request would read.
class OwnResults::Comparison {
 public:
  Comparison(const Run& run, bool is_last, const Request& request)
      : run_(&run),
        is_last_(is_last),
        job_directory_(request.job_directory),
        terms_(Json::parse(run.terms)),
        as_asked_(std::array{places_in(terms_), files::Places::of(request.job)}) {
    for (const job::Output& write : run.writes)
      writes_[files::entry_of(write.file.path)][write.dataset].push_back(&write);
  }

  job::Inputs replaced() const {
    job::Inputs inputs = run_->replaced;
    std::erase_if(inputs, [&](const auto& one) {
      return !is_result(one.second.path, as_asked_(one.second.path));
    });
    return as_asked_(inputs);
  }

  job::Inputs lengthened() const { return as_asked_(run_->lengthened); }

  /// Adds those that have the run's values to `own`, and those that have only its place to
  /// `changed`.
  void find_made(const fs::path& directory, Matches& own, Matches& changed) const {
    for (const auto& [key, listing] : run_->made) {
      for (const std::string& name : files::names_in(listing)) {
        const fs::path then = fs::path(listing.path) / name, now = directory / name;
        const bool is_there = is_in_place(then, now), is_file = files::stamp_of(now).value != 0;
        if (!is_there && !is_last_) continue;
        if (is_file ? has_values(then, now) : is_there && is_last_)
          own[listing.dataset].insert(name);
        else if (is_there && is_last_)
          changed[listing.dataset].insert(name);
      }
    }
  }

 private:
  /// Whether the file `now` is the one that the run left as `then`. Its place may say so, or its
  /// values. Either will do for the last run. Once another job has followed, it takes both.
  bool is_result(const std::string& then, const std::string& now) const {
    return is_last_ ? is_in_place(then, now) || has_values(then, now)
                    : is_in_place(then, now) && has_values(then, now);
  }

  bool is_in_place(const std::string& then, const std::string& now) const {
    return files::entry_of(now) == files::entry_of(then) ||
           now == moved_along(job_directory_, terms_, then);
  }

  bool has_values(const std::string& then, const std::string& now) const {
    const auto writes = writes_.find(files::entry_of(then));
    const auto is_held = [&](const job::Output* write) {
      return write->hash != 0 && files::hash_now(*write, now) == write->hash;
    };
    const auto has_one = [&](const auto& part) {
      return std::ranges::any_of(part.second, is_held);
    };
    return writes != writes_.end() && std::ranges::all_of(writes->second, has_one);
  }

  const Run* run_;
  bool is_last_;
  fs::path job_directory_;
  Json terms_;
  files::Relocation as_asked_;
  // By `files::entry_of`, and then by dataset.
  std::map<std::string, std::map<std::string, std::vector<const job::Output*>>> writes_;
};

OwnResults::OwnResults(const Request& request, const Json& earlier)
    : request_(&request),
      runs_(decode_sealed<std::vector<Run>>(request.job_folder->read(kRecord).value_or(""))
                .value_or(std::vector<Run>())) {
  Run last = last_run(Ledger(request.job_folder), earlier);
  // Once such a pattern has found results, they would pass for files of the user's.
  for (const Run& run : runs_)
    if (Json::parse(run.terms).at("program_hash") == earlier.at("program_hash"))
      last.for_results.insert(run.for_results.begin(), run.for_results.end());
  if (const auto same = std::ranges::find(runs_, last.terms, &Run::terms);
      same != runs_.end() && !is_empty(last)) {
    std::set<std::string> rewritten;
    for (const job::Output& write : last.writes) rewritten.insert(write.file.path);
    for (const job::Output& write : same->writes)
      if (!rewritten.contains(write.file.path)) last.writes.push_back(write);
    runs_.erase(same);
  }
  runs_.push_back(std::move(last));
}

std::vector<OwnResults::Comparison> OwnResults::runs_like_the_request() const {
  std::vector<Comparison> alike;
  for (const Run& run : runs_)
    if (!is_empty(run) && is_same_computation(*request_, Json::parse(run.terms)))
      alike.emplace_back(run, &run == &runs_.back(), *request_);
  return alike;
}

void OwnResults::require_first_inputs() const {
  for (const Comparison& run : runs_like_the_request()) {
    job::Inputs results = changed_among(run.replaced(), *request_);
    results.merge(unchanged_among(run.lengthened()));
    if (results.empty()) continue;
    throw Refusal(
        fmt::format("the job finished earlier, and replaced {}. It would have to run from the "
                    "start, and that file is no longer what it began with. "
                    "Put the first one back, or remove {} to run it on the file as it is now",
                    results.begin()->second.description(), request_->job_folder->path()));
  }
}

OwnResults::Matches OwnResults::own_matches() const {
  const fs::path directory = request_->job.input_directory;
  Matches own, changed;
  for (const Comparison& run : runs_like_the_request()) run.find_made(directory, own, changed);
  for (const auto& [pattern, names] : changed)
    for (const std::string& name : names)
      if (!own[pattern].contains(name))
        throw Refusal(
            fmt::format("the job looks for {}, which an earlier run wrote, and which has changed "
                        "since. Move it "
                        "away to compute it again, or remove {} to take it as an input",
                        (directory / name).string(), request_->job_folder->path()));
  return own;
}

job::Inputs OwnResults::hand_on(const std::function<Inputs()>& compare_inputs) {
  const Inputs inputs = runs_.back().made.empty() ? Inputs::other : compare_inputs();
  for (Run& run : runs_)
    if (inputs != Inputs::same || &run != &runs_.back())
      std::erase_if(run.made,
                    [&](const auto& one) { return run.for_results.contains(one.second.dataset); });

  const fs::path directory = request_->job.input_directory;
  job::Inputs listings;
  for (const auto& [pattern, own] : own_matches()) {
    files::Names others;
    for (const std::string& name : files::find_matches(directory, pattern)) {
      if (own.contains(name))
        passed_over_.insert(directory / name);
      else
        others.push_back(name);
    }
    const job::Input listing = files::listing_of(directory, pattern, others);
    listings.emplace(listing.name(), listing);
  }
  if (inputs == Inputs::moved_on && !passed_over_.empty())
    throw Refusal(fmt::format(
        "the job would find {}, which an earlier run made from other inputs. Move that away to "
        "compute it again, or remove {} to take it as an input",
        files::name_several({passed_over_.begin(), passed_over_.end()}),
        request_->job_folder->path()));

  std::erase_if(runs_, is_empty);
  const OwnFolder& folder = *request_->job_folder;
  if (!runs_.empty() || folder.has(kRecord)) folder.replace(kRecord, encode_sealed(runs_));
  return listings;
}

}  // namespace tessel::launch
