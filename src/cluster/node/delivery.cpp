#include "cluster/node/delivery.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/stage.h"
#include "base/files/publishing/temporary.h"
#include "cluster/node/submitter/streams.h"

namespace tessel::node {

namespace {

using namespace std::chrono_literals;
using Kind = Answer::Kind;
using Verb = Heading::Verb;

}  // namespace

Sender::Sender(const job::Job& job, const JobDirectory& directory, std::function<bool()> has_ended,
               SubmitterLine line)
    : job_(job),
      has_ended_(std::move(has_ended)),
      line_(std::move(line)),
      places_(directory.folder(), SharedList::Writer::worker) {}

bool Sender::is_seen(const job::StagedFile& probe, const std::string& directory) {
  const Heading heading{Verb::look, probe};
  if (!files::Signs(job_.name).is_signed(directory))
    return line_.keep_trying(heading).kind == Kind::yes;
  const auto answer =
      line_.is_silent() ? std::nullopt : line_.try_once(heading, SubmitterLine::just_answer, 1s);
  return !answer || answer->kind == Kind::yes;
}

bool Sender::shares_stage(const job::StagedFile& file) {
  if (has_ended_()) throw WorldError("the job has ended already");
  const std::string directory = directory_of(files::entry_of(file.path));
  const std::string key = directory + "/" + file.stage, recipient = line_.recipient();
  const auto known = verdicts_.find(key);
  if (known != verdicts_.end() &&
      (known->second.recipient == recipient || !known->second.is_shared))
    return known->second.is_shared;

  files::expect_no_bait(file.path);
  places_.add(directory);
  bool is_shared = job_.submitter.addresses.empty();  // Then the machines are all on its host.
  if (!is_shared) {
    const files::Stage stage = files::Stage::make(file);
    {
      const files::Temporary probe(stage.path("probe"), {.shown = file.path});
      is_shared = is_seen({file.path, file.stage, files::file_name_of(probe.path())}, directory);
    }
    if (!is_shared) stage.remove_if_empty();
  }
  verdicts_[key] = {is_shared, recipient};
  return is_shared;
}

void Sender::fetch(const job::StagedFile& file, const std::string& into) {
  line_.keep_trying({Verb::fetch, file}, [&](std::unique_ptr<Call>& call) {
    const Answer answer = call->answer();
    unlink(into.c_str());
    if (answer.kind == Kind::no) return answer;
    const FileDescriptor copy = FileDescriptor::open(into, O_WRONLY | O_CREAT | O_EXCL, 0600);
    for (std::int64_t received = 0; received < answer.bytes;) {
      call->send(kMore);
      const std::string part = call->receive();
      copy.write(part);
      received += part.size();
    }
    return answer;
  });
}

void Sender::deliver(const job::StagedFile& file, const std::string& from,
                     const std::string& obsolete) {
  const FileDescriptor contents = FileDescriptor::open(from, O_RDONLY);
  line_.keep_trying({Verb::put, file, obsolete}, [&](std::unique_ptr<Call>& call) {
    call->send(contents);
    return call->answer();
  });
}

std::unique_ptr<job::OutputStream> Sender::stream(const Heading& heading) {
  std::unique_ptr<job::OutputStream> stream;
  line_.keep_trying(heading, [&](std::unique_ptr<Call>& call) {
    if (!call->is_asked())
      throw WorldError("the submitter takes no stream: " + call->answer().text);
    stream = stream_over(std::move(call));
    return Answer{};
  });
  return stream;
}

std::unique_ptr<job::OutputStream> Sender::open_stream(const job::Output& write) {
  return stream({.verb = Verb::open, .file = write.file, .location = {.dataset = write.dataset}});
}

std::unique_ptr<job::OutputStream> Sender::join_stream(const job::StagedFile& file) {
  return stream({Verb::join, file});
}

void Sender::discard(const job::StagedFile& file, const std::string& obsolete) {
  if (!obsolete.empty()) line_.keep_trying({Verb::discard, file, obsolete});
}

std::optional<job::Readers> Sender::readers_of(const std::string& path) {
  const Answer answer = line_.keep_trying({Verb::readers, {path}});
  return answer.kind == Kind::yes ? std::optional(answer.readers) : std::nullopt;
}

}  // namespace tessel::node
