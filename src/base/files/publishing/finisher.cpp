#include "base/files/publishing/finisher.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "base/encoding.h"
#include "base/files/publishing/temporary.h"
#include "base/files/publishing/user_files.h"
#include "base/hash.h"
#include "base/kept_build.h"

namespace tessel::files {
namespace {

std::vector<job::Output> noted_writes(const OwnFolder& stage) {
  std::vector<job::Output> writes;
  for (const std::string& name : stage.names()) {
    if (!is_note(name)) continue;
    auto write = encoding::decode<job::Output>(stage.read(name).value_or(""));
    if (!write) throw WorldError(stage.path(name) + " cannot be read");
    writes.push_back(std::move(*write));
  }
  return writes;
}

}  // namespace

Finishers::Finisher::Finisher(const job::StagedFile& file, const std::string& job)
    : stage(Stage::make(file)) {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const FileDescriptor its_end(ends[0]);
  lifeline = FileDescriptor(ends[1]);
  log = stage.folder().open(kFinisherLog, O_WRONLY | O_CREAT);
  ::flock(log.get(), LOCK_EX | LOCK_NB);
  process.emplace(Command{.words = {command_for_child(), kFinisherWord, job, stage.folder().path()},
                          .life = Command::Life::detached,
                          .input_descriptor = its_end.get()},
                  log.get());
}

void Finishers::note(const job::Output& write) {
  constexpr std::size_t kMostFinishers = 16;  // Each takes a process and four descriptors.
  const auto has_room = [&] {
    return finishers_.size() < kMostFinishers || finishers_.contains(write.file.stage);
  };
  if (!has_room()) dismiss_those_without_notes();
  if (!has_room()) throw WorldError("too many folders have writes that are put off");
  const Finisher& finisher =
      finishers_.try_emplace(write.file.stage, write.file, job_).first->second;
  const std::string name =
      fmt::format("{:x}{}", hash_text(write.file.path + '\0' + write.dataset), kNoteEnding);
  finisher.stage.folder().replace(name, encoding::encode(write), Durability::cached);
  File& file = files_[write.file.path];
  file.last = write;
  file.notes.insert(name);
}

void Finishers::remove_notes(const File& file) const {
  for (const std::string& name : file.notes) finishers_.at(file.last.file.stage).stage.remove(name);
}

void Finishers::forget_published(Publisher& publisher) {
  std::erase_if(files_, [&](const auto& entry) {
    const bool is_published = publisher.has_published(entry.second.last);
    if (is_published) remove_notes(entry.second);
    return is_published;
  });
}

void Finishers::dismiss_those_without_notes() {
  std::set<std::string> needed;
  for (const auto& [path, file] : files_) needed.insert(file.last.file.stage);
  for (auto& [name, finisher] : finishers_) {
    if (needed.contains(name)) continue;
    finisher.process->signal(SIGKILL);
    finisher.process->wait();
    finisher.log.close();  // NFS would keep a file that is open, under a name of its own.
    finisher.stage.remove(kFinisherLog);
  }
  std::erase_if(finishers_, [&](const auto& finisher) { return !needed.contains(finisher.first); });
}

void Finishers::dismiss() {
  for (const auto& [path, file] : std::exchange(files_, {})) remove_notes(file);
  dismiss_those_without_notes();
}

void run_as_finisher(const std::string& job, const std::string& stage) {
  // A scheduler signals every process. This one ends by itself, soon after the run.
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGPIPE, SIGXFSZ})
    std::signal(number, SIG_IGN);
  ::prctl(PR_SET_NAME, "tessel-finisher");
  char byte = 0;
  if (TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &byte, 1)) != 0) return;

  const std::optional<OwnFolder> folder = OwnFolder::find(stage);
  if (!folder || !is_stage_of(job, std::filesystem::path(stage).filename())) return;
  Temporary::mark_all(job);
  try {
    UserFiles files([](const std::string&) {});
    PublishingLog no_log;
    Publisher publisher(files, no_log);
    publisher.hear(noted_writes(*folder));
    publisher.publish_unsaved();
    remove_stage(stage);
  } catch (const std::runtime_error& error) {
    reveal_stage(stage);
    std::fprintf(stderr, "The run was killed, and these writes could not be published: %s\n",
                 error.what());
  }
}

}  // namespace tessel::files
