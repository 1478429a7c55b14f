#include "cluster/launch/publishing.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/publishing/counts.h"
#include "base/hash.h"
#include "base/sealed.h"
#include "cluster/launch/appended_file.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/kept_writes.h"
#include "cluster/launch/unpublished.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/moves.h"
#include "cluster/node/output_places.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;
using Merging = files::Publisher::Merging;

constexpr char kStanding[] = "published.before", kOwnName[] = "published.name",
               kEarlierResults[] = "results.earlier";

std::vector<job::Output> writes_in(const OwnFolder& folder, const char* name) {
  using Writes = std::vector<job::Output>;
  Writes writes = decode_sealed<Writes>(folder.read(name).value_or("")).value_or(Writes());
  const files::Relocation moved = node::relocation_in(folder);
  for (job::Output& write : writes) write.file.path = moved(write.file.path);
  return writes;
}

struct Frame {
  std::uint64_t bytes = 0, hash = 0;
};

std::set<std::string> places_of(const Request& request, const std::vector<job::Output>& writes) {
  std::set<std::string> places = node::OutputPlaces(request.job_folder).all(request.job);
  std::vector<std::string> paths;
  for (const job::Output& write : writes) paths.push_back(write.file.path);
  places.merge(files::directories_of(paths));
  return places;
}

/// An input that somebody else has changed since the job read it is theirs, and is left alone.
void expect_inputs_unchanged(const Request& request, files::Publisher& publisher,
                             const std::vector<job::Output>& writes) {
  std::set<std::pair<std::string, std::string>> entries;  // With their datasets.
  std::vector<std::string> paths;
  for (const job::Output& write : job::last_writes(writes)) {
    paths.push_back(write.file.path);
    if (write.waits && !publisher.has_published(write))
      entries.emplace(files::entry_of(write.file.path), write.dataset);
  }
  if (entries.empty()) return;
  for (const auto& [name, input] : Ledger(request.job_folder).inputs().read()) {
    const std::string entry = files::entry_of(input.path);
    const std::string dataset = (std::filesystem::path("/") / input.chosen).lexically_normal();
    if (entries.contains({entry, ""}) || entries.contains({entry, dataset}))
      files::expect_unchanged(input, paths);
  }
}

/// For a job whose workers have gone, so that it must check its inputs itself.
void finish(const Request& request, const std::string& job, files::Publisher& publisher,
            const std::vector<job::Output>& writes, const Tell& tell) {
  if (request.can_resume()) expect_inputs_unchanged(request, publisher, writes);
  if (request.saves() && !request.tunables.empty() && !request.is_unnamed)
    keep_writes(Ledger(request.job_folder), writes);
  finish_publishing(request, publisher, writes, tell);
  if (!request.keeps_points())
    return forget_outputs(request.job_folder, job, places_of(request, writes));
  // Its log stays, since only that tells whether the outputs still stand.
  for (const job::Output& write : writes)
    if (const auto stage = files::Stage::find(write.file))
      files::remove_stage(stage->folder().path());
  remove_hidden_files(request.job_folder, job, places_of(request, writes));
}

std::vector<job::Output> waiting_among(std::vector<job::Output> writes) {
  std::erase_if(writes, [](const job::Output& write) { return !write.waits; });
  return writes;
}

}  // namespace

void add_lines(Outcome& outcome, const std::string& lines) {
  if (!lines.empty() && outcome.message.ends_with('\n')) outcome.message.pop_back();
  outcome.message += lines;
}

std::string name_of_job(const Request& request) {
  return request.keeps_points() ? "" : node::JobDirectory(request.job_folder).job_name();
}

std::vector<job::Output> listed_writes(const node::JobFolder& folder) {
  const life::Book book = node::book_in(folder);
  const std::optional<life::Fact> fact = book.state().finish;
  auto listed =
      encoding::decode<std::vector<job::Output>>(fact ? book.text_of(*fact).value_or("") : "");
  if (!listed) throw files::LostOutput("the list of its outputs is damaged");
  const files::Relocation moved = node::relocation_in(*folder);
  for (job::Output& write : *listed) write.file.path = moved(write.file.path);
  return std::move(*listed);
}

void keep_counts(const Request& request, files::Publisher& publisher) {
  const OwnFolder& folder = *request.job_folder;
  if (request.keeps_points() && !folder.has(kOwnName)) folder.replace(kOwnName, unique_suffix());
  publisher.keep_counts(folder.read(kOwnName).value_or(name_of_job(request)),
                        request.job.output_directory, /*are_lasting=*/!request.tunables.empty());
}

bool has_hidden_files(const node::JobFolder& folder, const std::string& directory) {
  const std::string job = folder->has("keys") ? node::JobDirectory(folder).job_name()
                                              : folder->read(kOwnName).value_or("");
  return files::read_count(files::count_path(directory, job)) ||
         std::ranges::any_of(paths_in(directory), [&](const std::filesystem::path& path) {
           return files::is_stage_of(job, path.filename());
         });
}

void finish_publishing(const Request& request, files::Publisher& publisher,
                       const std::vector<job::Output>& writes, const Tell& tell) {
  const auto publish = [&](const std::string& /*list*/) {
    if (request.job_folder) note_lengthened_inputs(Ledger(request.job_folder), writes);
    publisher.finish(writes);
    if (const std::string word = publisher.describe_missing(writes); !word.empty()) tell(word);
  };
  if (!request.job_folder || !node::book_in(request.job_folder).publish(publish)) publish("");
}

Outcome unpublished(const std::runtime_error& error, bool can_resume) {
  if (dynamic_cast<const files::Changed*>(&error)) return {ExitStatus::try_later, error.what()};
  if (dynamic_cast<const UserError*>(&error)) return {ExitStatus::mistake, error.what()};
  const bool is_lost = dynamic_cast<const files::LostOutput*>(&error);
  return {
      .status = ExitStatus::try_later,
      .message = fmt::format(
          "the job has finished, but {}{}. The same command {}", is_lost ? "" : "it ", error.what(),
          !can_resume ? "runs it again"
          : is_lost   ? "computes that again, unless it was written before the last save"
                      : "tries that again, and computes nothing")};
}

void PublishedLog::start_with(const std::vector<job::Output>& standing) {
  if (!standing.empty()) folder_->replace(kStanding, encode_sealed(standing));
}

void PublishedLog::add_earlier_results(const std::vector<job::Output>& results) {
  std::vector<job::Output> all = earlier_results();
  std::set<std::tuple<std::string, std::string, std::uint64_t>> known;
  all.insert(all.end(), results.begin(), results.end());
  std::erase_if(all, [&](const job::Output& write) {
    return !known.emplace(write.file.path, write.dataset, write.hash).second;
  });
  folder_->replace(kEarlierResults, encode_sealed(all));
}

std::vector<job::Output> PublishedLog::standing() { return writes_in(*folder_, kStanding); }

std::vector<job::Output> PublishedLog::earlier_results() {
  return writes_in(*folder_, kEarlierResults);
}

std::vector<std::string> PublishedLog::read() {
  const auto file = folder_->open_if_present(Ledger::kPublished, O_RDONLY);
  if (file) file->sync();  // Its writer may have been killed before it could.
  const std::string all = file ? file->read_to_end() : "";
  std::vector<std::string> entries;
  ends_ = {0};
  moved_ = node::relocation_in(*folder_);
  for (std::string_view rest = all; rest.size() >= sizeof(Frame);) {
    Frame frame;
    std::memcpy(&frame, rest.data(), sizeof frame);
    const std::string_view entry = rest.substr(sizeof frame, frame.bytes);
    if (entry.size() != frame.bytes || hash_text(entry) != frame.hash) break;
    entries.emplace_back(entry);
    rest.remove_prefix(sizeof frame + entry.size());
    ends_.push_back(all.size() - rest.size());
  }
  return entries;
}

/// A publisher may have been cut off for long while it made its candidate. No rename follows then.
void PublishedLog::expect_own_turn() const {
  if (node::book_in(folder_).state().turn > turn_)
    throw WorldError("cannot publish, since another command has taken the job over");
}

void PublishedLog::append(const std::string& entry) {
  expect_own_turn();
  const Frame frame{entry.size(), hash_text(entry)};
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&frame), sizeof frame) + entry;
  const FileDescriptor file = folder_->open(Ledger::kPublished, O_WRONLY | O_CREAT);
  if (file.size() != ends_.back()) file.resize(ends_.back());
  file.write_at(ends_.back(), std::as_bytes(std::span(bytes)));
  file.sync();
  if (!is_name_synced_) folder_->sync();
  is_name_synced_ = true;
  ends_.push_back(ends_.back() + bytes.size());
  expect_own_turn();
}

void PublishedLog::keep_first(std::size_t count) {
  expect_own_turn();
  if (const auto file = folder_->open_if_present(Ledger::kPublished, O_WRONLY)) {
    file->resize(ends_.at(count));
    file->sync();
  }
  ends_.resize(count + 1);
}

Publishing::Publishing(net::Loop& loop, const Request& request, Handlers handlers)
    : request_(request),
      handlers_(std::move(handlers)),
      job_(node::JobDirectory(request.job_folder).job_name()),
      places_(request.output_places),
      files_([this](const std::string& text) {
        const std::scoped_lock lock(mutex_);
        notices_.push_back(text);
      }),
      log_(request.job_folder),
      publisher_(files_, log_),
      thread_(std::in_place, loop) {}

void Publishing::begin_counts() { keep_counts(request_, publisher_); }

void Publishing::hear(const std::vector<job::Output>& writes) {
  for (const job::Output& write : writes) heard_[write.series] = write;
  for (const job::Output& write : writes)
    if (stages_heard_.insert(write.file.stage).second)
      places_.merge(files::directories_of({write.file.path}));
  {
    const std::scoped_lock lock(mutex_);
    inbox_.insert(inbox_.end(), writes.begin(), writes.end());
  }
  start_task();
}

void Publishing::note_saved(job::Point point) {
  saved_ = point;
  start_task();
}

void Publishing::note_held(const job::HeldWrites& held) {
  {
    const std::scoped_lock lock(mutex_);
    held_ = held;
  }
  start_task();
}

void Publishing::take_in() {
  std::unique_lock lock(mutex_);
  publisher_.note_held(held_);
  std::vector<job::Output> writes = std::exchange(inbox_, {});
  lock.unlock();
  publisher_.hear(std::move(writes));
}

void Publishing::pass_on_notices() {
  const std::scoped_lock lock(mutex_);
  for (const std::string& text : std::exchange(notices_, {})) handlers_.on_notice(text);
}

void Publishing::start_task() {
  if (!thread_ || !mistake_.empty() || net::Clock::now() < retry_at_) return;
  has_news_ = is_busy_;
  if (std::exchange(is_busy_, true)) return;
  thread_->run(
      [this, saved = request_.saves() ? saved_ : files::Publisher::kAll]() -> net::Callback {
        std::string trouble, mistake;
        try {
          take_in();
          publisher_.publish(saved);
        } catch (const UserError& error) {
          mistake = error.what();
        } catch (const std::runtime_error& error) {
          trouble = error.what();
        }
        return [=, this] {
          is_busy_ = false;
          pass_on_notices();
          if (!trouble.empty()) retry_at_ = net::Clock::now() + 1s;
          if (std::exchange(trouble_, trouble) != trouble && !trouble.empty())
            handlers_.on_notice(trouble +
                                ". The job goes on, and its outputs wait until that is mended");
          mistake_ = mistake;
          if (!mistake.empty()) handlers_.on_mistake(mistake);
          if (has_news_) start_task();
        };
      });
}

bool Publishing::has_lost(const job::Summary& summary) try {
  thread_.reset();
  return publisher_.has_lost(summary.contents);
} catch (const std::runtime_error&) {
  return true;
}

bool Publishing::publish_at_end(Outcome& outcome) {
  if (outcome.status == ExitStatus::done) {
    finish(request_, job_, publisher_, outcome.summary.contents, handlers_.on_notice);
    return false;
  }
  const bool has_failed = outcome.status != ExitStatus::try_later;
  const job::Point saved = std::max(saved_, outcome.saved.point());
  // A job without a name loses its directory if it fails before it has saved.
  if (request_.saves() && !(request_.is_unnamed && has_failed && saved == 0))
    publisher_.publish(saved, Merging::now);
  else
    publisher_.publish_unsaved();
  if (!has_failed) return true;
  const std::vector<job::Output> unsaved = publisher_.unsaved_writes();
  add_lines(outcome, show_unpublished(unsaved));
  if (outcome.status == ExitStatus::mistake) name_missing(unsaved);
  // A save that was still under way may list the unsaved ones.
  return heard_.empty() || !unsaved.empty() || (request_.saves() && !request_.tunables.empty()) ||
         std::ranges::any_of(heard_, [](const auto& one) { return one.second.is_kept; });
}

/// Of the files that should hold their last writes by now.
void Publishing::name_missing(const std::vector<job::Output>& unsaved) {
  std::set<std::string> waiting;
  for (const job::Output& write : unsaved) waiting.insert(write.file.path);
  for (const auto& [series, write] : heard_)
    if (write.waits) waiting.insert(write.file.path);
  std::vector<job::Output> writes;
  for (const auto& [series, write] : heard_)
    if (!waiting.contains(write.file.path)) writes.push_back(write);
  if (const std::string word = publisher_.describe_missing(writes); !word.empty())
    handlers_.on_notice(word);
}

Outcome Publishing::conclude(Outcome outcome, bool is_over) {
  thread_.reset();
  take_in();
  const bool is_done = outcome.status == ExitStatus::done;
  places_.merge(places_of(request_, {}));
  bool needs_stages = true;
  try {
    needs_stages = publish_at_end(outcome) || is_done;
  } catch (const std::runtime_error& error) {
    if (is_done) {
      const std::vector<job::Output> writes = outcome.summary.contents;
      outcome = unpublished(error, request_.saves());
      if (request_.saves() && dynamic_cast<const files::LostOutput*>(&error))
        add_lines(outcome, show_unpublished(waiting_among(writes)));
    } else if (!mistake_.empty()) {
      outcome = {ExitStatus::mistake, mistake_};
    } else {
      add_lines(outcome, fmt::format("\nNot all that the job wrote is in place: {}", error.what()));
    }
    if (is_over && !request_.saves())
      for (const std::string& place : places_) outcome.message += files::reveal_stages(place, job_);
  }
  pass_on_notices();
  if (!is_over || outcome.status == ExitStatus::done) return outcome;
  try {
    if (!request_.saves()) forget_outputs(request_.job_folder, job_, places_);
    if (is_done || outcome.is_final())
      for (const std::string& place : places_) files::remove_empty_stages(place, job_);
    if (!needs_stages) remove_hidden_files(request_.job_folder, job_, places_);
    if (heard_.empty() && publisher_.logged_entries() == 0 &&
        outcome.status != ExitStatus::try_later)
      files::remove_count(request_.job.output_directory, job_);
  } catch (const std::runtime_error&) {
    // The next command tidies up.
  }
  return outcome;
}

void Publishing::abandon() {
  thread_.reset();
  for (const std::string& place : places_) {
    files::remove_stages(place, job_);
    files::remove_count(place, job_);
  }
  files::remove_count(request_.job.output_directory, job_);
}

bool publish_the_rest(const Request& request, const Tell& tell) {
  if (node::book_in(request.job_folder).state().outputs != life::JobState::Outputs::waiting)
    return false;
  files::UserFiles files(tell);
  PublishedLog log(request.job_folder);
  files::Publisher publisher(files, log);
  keep_counts(request, publisher);
  try {
    finish(request, name_of_job(request), publisher, listed_writes(request.job_folder), tell);
    // The keeper would have told of this next.
    const Ledger ledger(request.job_folder);
    const std::string line =
        to_line(finished_event(ledger.summary().value_or(job::Summary{}),
                               std::chrono::steady_clock::now() - request.start));
    AppendedFile(request.events).append(line);
    AppendedFile(request.job_folder->open(Ledger::kEvents, O_WRONLY | O_CREAT | O_APPEND))
        .append("\n" + line);
    return true;
  } catch (const files::LostOutput&) {
    return false;
  } catch (const std::runtime_error& error) {
    const Outcome outcome = unpublished(error, /*can_resume=*/true);
    if (outcome.status == ExitStatus::mistake) throw;
    throw Refusal(outcome.message);
  }
}

void remove_hidden_files(const node::JobFolder& folder, const std::string& job,
                         std::set<std::string> places) {
  places.merge(node::OutputPlaces(folder).all({}));
  const std::string counted = folder->read(kOwnName).value_or(job);
  for (const std::string& place : places) {
    if (place.empty()) continue;
    if (!job.empty()) files::remove_stages(place, job);
    files::remove_count(place, counted);
  }
}

void forget_outputs(const node::JobFolder& folder, const std::string& job,
                    std::set<std::string> places) {
  node::book_in(folder).abandon_outputs();
  remove_hidden_files(folder, job, std::move(places));
  for (const char* name : {Ledger::kPublished, kStanding, kOwnName}) {
    if (!folder->has(name)) continue;
    folder->remove(name);
    folder->sync();
  }
}

}  // namespace tessel::launch
