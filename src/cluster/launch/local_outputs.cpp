#include "cluster/launch/local_outputs.h"

#include <fcntl.h>

#include "base/files/publishing/temporary.h"
#include "cluster/launch/unpublished.h"

namespace tessel::launch {

using files::Publisher;

LocalOutputs::LocalOutputs(const Request& request, std::string job, Display& display)
    : request_(request),
      job_(std::move(job)),
      is_resident_(request.caller.pid != 0),
      display_(display),
      files_([this](const std::string& text) { display_.say(text); }),
      log_(request.keeps_points() ? std::make_unique<PublishedLog>(request.job_folder)
                                  : std::make_unique<files::PublishingLog>()) {
  files::Temporary::mark_all(job_);
  // Its last entry may be in doubt, and only the stage of a run that was killed can tell.
  publisher_.recover();
}

void LocalOutputs::note_folder(const std::string& folder) {
  if (!folders_.insert(folder).second || !request_.keeps_points()) return;
  places_.add(request_.job.output_directory);
  places_.add(folder);
}

bool LocalOutputs::tell_finisher(const job::Output& write) try {
  finishers_.note(write);
  return true;
} catch (const WorldError&) {
  return false;
}

node::Published LocalOutputs::hear(std::vector<job::Output> writes) {
  std::ranges::sort(writes, {}, &job::Output::number);
  for (const job::Output& write : writes) {
    if (request_.keeps_points()) {
      unsaved_.push_back(write);
      staged_[write.series] = write.file;
    } else if (node::Published answer = publish_one(write); !answer.error.empty()) {
      return answer;
    }
  }
  return {};
}

void LocalOutputs::publish_saved(job::Point point) try {
  const auto end = unsaved_.begin() + std::exchange(in_snapshot_, 0);
  std::vector<job::Output> saved(unsaved_.begin(), end);
  unsaved_.erase(unsaved_.begin(), end);
  if (saved.empty()) return;
  // In an `each` a write counts as late as any replay may make it. None will go back so far now.
  for (job::Output& write : saved)
    write.iteration = std::min(write.iteration, point.next_end() - 1);
  publisher_.hear(std::move(saved));
  if (!std::exchange(keeps_counts_, true)) keep_counts(request_, publisher_);
  publisher_.publish(Publisher::kAll);
} catch (const WorldError& error) {
  display_.say(error.what() +
               std::string(". The job goes on, and its outputs wait until that is mended"));
}

bool LocalOutputs::sync_staged() try {
  for (const job::StagedFile& file : needed_files())
    if (const std::optional<files::Stage> stage = files::Stage::find(file))
      FileDescriptor::open(stage->path(file.name), O_RDONLY).sync();
  return true;
} catch (const std::runtime_error&) {
  return false;
}

node::Published LocalOutputs::publish_one(const job::Output& write) try {
  publisher_.hear({write});
  // Publishing removes a write that this one supersedes, so that one's note is replaced first.
  const bool is_noted =
      !write.waits && finishers_.has_notes_for(write.file.path) && tell_finisher(write);
  publisher_.publish(Publisher::kAll,
                     is_resident_ ? Publisher::Merging::now : Publisher::Merging::when_due);
  if (publisher_.has_put_off(write.file.path) && !is_noted && !tell_finisher(write))
    publisher_.publish(Publisher::kAll, Publisher::Merging::now);
  finishers_.forget_published(publisher_);
  if (const auto stage = is_resident_ ? files::Stage::find(write.file) : std::nullopt)
    stage->remove_if_empty();
  return {};
} catch (const std::runtime_error& error) {
  const auto* refusal = dynamic_cast<const files::RefusedWrite*>(&error);
  publisher_.give_up_from(refusal ? refusal->number : write.number);
  return {error.what(), dynamic_cast<const UserError*>(&error) != nullptr};
}

std::vector<job::StagedFile> LocalOutputs::needed_files() {
  std::erase_if(staged_, [this](const auto& entry) { return !files_.has(entry.second); });
  std::vector<job::StagedFile> needed;
  needed.reserve(staged_.size());
  for (const auto& [series, file] : staged_) needed.push_back(file);
  return needed;
}

void LocalOutputs::tick() try {
  publisher_.publish(Publisher::kAll);
  finishers_.forget_published(publisher_);
} catch (const std::runtime_error&) {
}

Outcome LocalOutputs::conclude(Outcome outcome) {
  const bool is_done = outcome.status == ExitStatus::done;
  try {
    if (is_done && !is_resident_) {
      if (request_.keeps_points() && !outcome.summary.contents.empty())
        keep_counts(request_, publisher_);
      publisher_.publish(Publisher::kAll);
      finish_publishing(request_, publisher_, outcome.summary.contents,
                        [this](const std::string& word) { display_.say(word); });
    } else {
      if (outcome.status != ExitStatus::try_later) add_lines(outcome, show_unpublished(unsaved_));
      publisher_.publish_unsaved();  // It has heard only of those that may be.
    }
  } catch (const std::runtime_error& error) {
    if (!is_done) {
      add_lines(outcome, std::string("\nNot all that the job wrote is in place: ") + error.what());
    } else if (dynamic_cast<const UserError*>(&error)) {
      outcome = {ExitStatus::mistake, error.what()};
    } else if (request_.keeps_points()) {
      outcome = unpublished(error, /*can_resume=*/true);
      if (!dynamic_cast<const files::LostOutput*>(&error)) return outcome;
    } else {
      const bool is_lost = dynamic_cast<const files::LostOutput*>(&error);
      outcome = {ExitStatus::try_later,
                 std::string(is_lost ? "the job has finished, but " : "") + error.what() +
                     "\nNothing was saved, so the same command starts from the beginning."};
    }
    finishers_.dismiss();
    for (const std::string& folder : folders_)
      outcome.message += files::reveal_stages(folder, job_);
  }
  discard();
  if (is_done && request_.keeps_points()) node::book_in(request_.job_folder).abandon_outputs();
  return outcome;
}

void LocalOutputs::remove_counts() {
  publisher_.remove_counts();
  // An earlier run may have left some.
  if (request_.keeps_points() && request_.job_folder->is_at_its_path())
    remove_hidden_files(request_.job_folder, "", {request_.job.output_directory});
}

void LocalOutputs::discard() {
  finishers_.dismiss();
  // The members of an `each` read their files back there, and may never have said so.
  std::set<std::string> folders = request_.output_places;
  folders.insert(folders_.begin(), folders_.end());
  for (const std::string& folder : folders) {
    files::remove_stages(folder, job_);
    files::Temporary::remove_marked(folder, job_);
  }
}

}  // namespace tessel::launch
