#include "cluster/node/delivery.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/paths.h"
#include "base/files/replacing.h"
#include "base/files/stage.h"
#include "base/files/temporary.h"

namespace tessel::node {

namespace {

using namespace std::chrono_literals;
using Kind = Answer::Kind;
using Verb = Heading::Verb;

constexpr std::int64_t kPartBytes = 4 << 20;
constexpr auto kPatience = 30s;

/// Asks for the next part of a file. One that came unasked would wait in the network for as long as
/// its reader's disk stalls, and after ten seconds of that the kernel breaks the connection.
const std::string kMore;

/// Sends the part of `file` that starts at `sent`, and moves that on.
void send_part(net::Connection& connection, const FileDescriptor& file, std::int64_t& sent) {
  std::string part(std::clamp<std::int64_t>(file.size() - sent, 0, kPartBytes), '\0');
  if (part.empty()) return;
  file.read_at(sent, std::as_writable_bytes(std::span(part)));
  sent += part.size();
  connection.send(part);
}

/// Worth another try, unlike an error that the submitter reports.
struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

Answer answer_to(const std::runtime_error& error) {
  return {dynamic_cast<const UserError*>(&error) ? Kind::mistake : Kind::trouble, error.what()};
}

bool is_one_step(const std::string& name) { return name.find('/') == name.npos; }

/// A file with an ACL counts as private.
Answer readers_at(const std::string& path) {
  const std::optional<struct stat> old = status_if_present(path);
  if (!old) return {Kind::no};
  if (!files::acl_of(files::target_of(path)).empty()) return {};
  return {.readers = {old->st_mode & (S_IRGRP | S_IROTH), old->st_gid}};
}

}  // namespace

/// One exchange with the submitter. Its calls block, and throw `NoAnswer`. Without `patience` they
/// last as long as the connection, which the kernel ends if the submitter's machine falls silent.
class Sender::Call {
 public:
  Call(const net::Security& security, const std::string& address, const Heading& heading,
       std::optional<net::Clock::duration> patience)
      : connection_(net::connect(loop_, security, net::Address::parse(address))),
        patience_(patience) {
    connection_->handle(
        {.on_frame = [this](auto frame) { frames_.push_back(std::move(frame)), loop_.stop(); },
         .on_close = [this](auto& why) { trouble_ = why, loop_.stop(); },
         .on_open = [this] { reached_ = true; }});
    connection_->send(encoding::encode(heading));
  }

  /// Whether the submitter was at that address.
  bool reached() const { return reached_; }

  /// Stops early if the submitter answers.
  void send(const FileDescriptor& file) {
    for (std::int64_t sent = 0; sent < file.size(); send_part(*connection_, file, sent)) {
      wait([this] { return !frames_.empty(); });
      if (frames_.front() != kMore) return;
      frames_.pop_front();
    }
  }

  std::string fetch_part() {
    connection_->send(kMore);
    return receive();
  }

  /// Throws the submitter's error, if it reports one.
  Answer answer() {
    const auto answer = encoding::decode<Answer>(receive());
    if (!answer) throw NoAnswer("its answer is malformed");
    if (answer->kind == Kind::mistake) throw UserError(answer->text);
    if (answer->kind == Kind::trouble)
      throw WorldError("the submitter cannot take an output: " + answer->text);
    return *answer;
  }

 private:
  std::string receive() {
    wait([this] { return !frames_.empty(); });
    std::string frame = std::move(frames_.front());
    frames_.pop_front();
    return frame;
  }

  void wait(const std::function<bool()>& done) {
    net::Wait deadline;
    if (patience_)
      deadline = loop_.after(*patience_, [] { throw NoAnswer("it stopped answering"); });
    for (; !done(); loop_.run()) {
      if (trouble_) throw NoAnswer(*trouble_);
    }
  }

  net::Loop loop_;
  std::unique_ptr<net::Connection> connection_;
  std::optional<net::Clock::duration> patience_;
  std::list<std::string> frames_;
  std::optional<std::string> trouble_;
  bool reached_ = false;
};

Sender::Sender(const job::Job& job, const JobDirectory& directory, std::function<bool()> has_ended,
               std::function<protocol::Recipient()> reception)
    : job_(job),
      directory_(directory),
      has_ended_(std::move(has_ended)),
      reception_(std::move(reception)),
      places_(directory.folder(), SharedList::Writer::worker) {}

std::vector<std::string> Sender::addresses() const {
  std::vector<std::string> latest = reception_().addresses;
  return latest.empty() ? job_.submitter.addresses : latest;
}

std::optional<Answer> Sender::try_once(const Heading& heading, const Exchange& exchange,
                                       std::optional<net::Clock::duration> patience) {
  const auto give_up = net::Clock::now() + patience.value_or(kPatience);
  trouble_.clear();
  for (const std::string& address : addresses()) {
    Call call(directory_.security(), address, heading, patience);
    try {
      const Answer answer = exchange(call);
      is_unanswered_ = false;
      return answer;
    } catch (const NoAnswer& error) {
      if (call.reached() || trouble_.empty()) trouble_ = error.what();
    }
    was_reached_ = call.reached();
    if (was_reached_ || net::Clock::now() >= give_up) break;
  }
  is_unanswered_ = true;
  return std::nullopt;
}

/// Giving up only ends the epoch. A later one makes the write again.
Answer Sender::keep_trying(const Heading& heading, const Exchange& exchange) {
  for (auto give_up = net::Clock::now() + kPatience; net::Clock::now() < give_up;
       std::this_thread::sleep_for(500ms)) {
    const auto start = net::Clock::now();
    if (const auto answer = try_once(heading, exchange)) return *answer;
    if (was_reached_) give_up += net::Clock::now() - start;  // That was work, and not absence.
  }
  throw WorldError(fmt::format(
      "cannot send {} to the submitter at {}, whose directory this machine does not share: {}",
      heading.file.path, addresses().front(), trouble_));
}

bool Sender::is_seen(const job::StagedFile& probe, const std::string& directory) {
  const Heading heading{Verb::look, probe};
  const auto ask = [](Call& call) { return call.answer(); };
  if (!files::Signs(job_.name).is_signed(directory))
    return keep_trying(heading, ask).kind == Kind::yes;
  const auto answer = is_unanswered_ ? std::nullopt : try_once(heading, ask, 1s);
  return !answer || answer->kind == Kind::yes;
}

bool Sender::shares_stage(const job::StagedFile& file) {
  if (has_ended_()) throw WorldError("the job has ended already");
  const std::string directory = directory_of(files::entry_of(file.path));
  const std::string key = directory + "/" + file.stage, recipient = reception_().life;
  const auto known = verdicts_.find(key);
  if (known != verdicts_.end() &&
      (known->second.recipient == recipient || !known->second.is_shared))
    return known->second.is_shared;
  if (known != verdicts_.end()) is_unanswered_ = false;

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
  keep_trying({Verb::fetch, file}, [&](Call& call) {
    const Answer answer = call.answer();
    unlink(into.c_str());
    if (answer.kind == Kind::no) return answer;
    const FileDescriptor copy = FileDescriptor::open(into, O_WRONLY | O_CREAT | O_EXCL, 0600);
    for (std::int64_t received = 0; received < answer.bytes;) {
      const std::string part = call.fetch_part();
      copy.write(part);
      received += part.size();
    }
    return answer;
  });
}

void Sender::deliver(const job::StagedFile& file, const std::string& from,
                     const std::string& obsolete) {
  const FileDescriptor contents = FileDescriptor::open(from, O_RDONLY);
  keep_trying({Verb::put, file, obsolete}, [&](Call& call) {
    call.send(contents);
    return call.answer();
  });
}

std::optional<job::Readers> Sender::readers_of(const std::string& path) {
  const Answer answer =
      keep_trying({Verb::readers, {path}}, [](Call& call) { return call.answer(); });
  return answer.kind == Kind::yes ? std::optional(answer.readers) : std::nullopt;
}

struct Receiver::Transfer {
  std::unique_ptr<net::Connection> connection;
  std::optional<Heading> heading;
  std::optional<files::Stage> stage;
  std::optional<files::Temporary> incoming;
  FileDescriptor outgoing;
  std::int64_t bytes = 0;
  bool is_answered = false;

  void answer(const Answer& answer) {
    connection->send(encoding::encode(answer));
    incoming.reset();
    is_answered = true;
  }
};

Receiver::Receiver(const JobDirectory& directory, const std::string& host, net::PortRange ports)
    : job_(directory.job_name()),
      places_(directory.folder()),
      listener_(loop_, directory.security(), host, ports,
                [this](auto connection) { accept(std::move(connection)); }),
      thread_([this] { loop_.run(); }) {}

Receiver::~Receiver() {
  loop_.stop();
  thread_.join();
}

void Receiver::accept(std::unique_ptr<net::Connection> connection) {
  const auto transfer = transfers_.emplace(transfers_.end());
  const auto on_frame = [this, transfer](const std::string& frame) {
    try {
      if (!transfer->is_answered) return take(*transfer, frame);
      if (transfer->outgoing) send_part(*transfer->connection, transfer->outgoing, transfer->bytes);
    } catch (const std::runtime_error& error) {
      if (!transfer->is_answered) return transfer->answer(answer_to(error));
      transfers_.erase(transfer);  // The sender asks again.
    }
  };
  transfer->connection = std::move(connection);
  transfer->connection->handle(
      {.on_frame = on_frame, .on_close = [this, transfer](auto&) { transfers_.erase(transfer); }});
}

void Receiver::take(Transfer& transfer, const std::string& frame) {
  if (transfer.incoming) {
    transfer.incoming->file().write(frame);
    transfer.bytes += frame.size();
  } else {
    transfer.heading = encoding::decode<Heading>(frame);
    if (!transfer.heading) throw WorldError("the heading is malformed");
    begin(transfer);
  }
  if (!transfer.incoming) return;
  if (transfer.bytes < transfer.heading->file.bytes) return transfer.connection->send(kMore);
  transfer.incoming->publish();
  if (!transfer.heading->obsolete.empty()) transfer.stage->remove(transfer.heading->obsolete);
  transfer.answer({});
}

/// Workers that were replaced need no refusing, since nobody is told of their files. But a job that
/// runs again from the start has the same keys, and another name.
void Receiver::begin(Transfer& transfer) {
  const auto& [verb, file, obsolete] = *transfer.heading;
  files::expect_no_bait(file.path);
  if (verb == Verb::readers) return transfer.answer(readers_at(file.path));
  if (!files::is_stage_of(job_, file.stage) || !is_one_step(file.name) || !is_one_step(obsolete))
    throw WorldError("it is of another run of the job");
  const std::string directory = directory_of(files::entry_of(file.path));
  places_.add(directory);
  // Trying to make it also makes NFS forget that it was not there.
  const files::Stage& stage = transfer.stage.emplace(files::Stage::make(file));
  if (verb == Verb::put) {
    files::expect_allowed_output(file.path);
    transfer.incoming.emplace(stage.path(file.name), files::TemporaryOptions{.shown = file.path});
    return;
  }
  const std::optional<std::int64_t> bytes = stage.size_of(file.name);
  if (!bytes) return transfer.answer({Kind::no});
  if (verb == Verb::look)
    files::Signs(job_).sign(directory);
  else
    transfer.outgoing = files::open_draft(stage.path(file.name), O_RDONLY);
  transfer.answer({.bytes = *bytes});
}

}  // namespace tessel::node
