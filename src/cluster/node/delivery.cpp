#include "cluster/node/delivery.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/temporary.h"
#include "base/hash.h"

namespace tessel::node {

namespace {

namespace fs = std::filesystem;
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

/// The user may have removed the directory. A job that is saved gets a new fence with its next
/// epoch, but any other has no later workers, and must put it up again as it did the first.
bool needs_mending(const std::string& fence, const job::Tenure& tenure) {
  return tenure == job::Tenure{} && files::has_fallen(fence);
}

/// What must stay as it was between the fetch and the delivery. A write of the same bytes counts
/// only if it may have removed the sender's pieces. It makes a new file, so where the date of birth
/// is known, a program that merely touches the old one cannot have the write repeated for ever.
std::uint64_t edition_of(const Heading& heading, std::uint64_t hash) {
  if (!heading.has_pieces) return hash;
  const std::string& path = heading.write.path;
  struct statx status;
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_MTIME | STATX_BTIME, &status) < 0) {
    if (is_absence(errno)) return hash;
    throw_errno("cannot examine " + path);
  }
  const bool is_birth_known = (status.stx_mask & STATX_BTIME) && status.stx_btime.tv_sec != 0;
  const statx_timestamp date = is_birth_known ? status.stx_btime : status.stx_mtime;
  const std::int64_t facts[] = {std::int64_t(status.stx_ino), date.tv_sec, date.tv_nsec};
  return hash_bytes(std::as_bytes(std::span(facts)), hash);
}

Answer answer_to(const std::runtime_error& error) {
  return {dynamic_cast<const files::Changed*>(&error) ? Kind::changed
          : dynamic_cast<const UserError*>(&error)    ? Kind::mistake
                                                      : Kind::trouble,
          error.what()};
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
    if (answer->kind == Kind::changed) throw files::Changed(answer->text);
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

Sender::Sender(const job::Job& job, const job::Tenure& tenure, const JobDirectory& directory,
               std::function<bool()> has_ended, std::function<protocol::Recipient()> reception)
    : job_(job),
      // A job that is never saved has only one set of workers.
      tenure_(tenure.generation == 0 ? job::Tenure{} : tenure),
      directory_(directory),
      has_ended_(std::move(has_ended)),
      reception_(std::move(reception)),
      fences_(job.name) {}

std::vector<std::string> Sender::addresses() const {
  std::vector<std::string> latest = reception_().addresses;
  return latest.empty() ? job_.submitter.addresses : latest;
}

std::optional<Answer> Sender::try_once(Heading heading, const Exchange& exchange,
                                       std::optional<net::Clock::duration> patience) {
  const auto give_up = net::Clock::now() + patience.value_or(kPatience);
  heading.job = job_.name;
  heading.has_pieces = job_.pieces;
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
      heading.write.path, addresses().front(), trouble_));
}

bool Sender::is_shared(const std::string& path, const std::string& fence) {
  if (job_.submitter.addresses.empty()) return true;  // The machines are all on its host.
  if (fence.empty()) return false;
  const Heading heading{.verb = Verb::claim,
                        .tenure = tenure_,
                        .write = {path},
                        .fence = fs::path(fence).filename(),
                        .file_name = fs::path(files::entry_of(path)).filename()};
  const auto ask = [](Call& call) { return call.answer(); };
  if (!fences_.is_signed(directory_of(fence))) return keep_trying(heading, ask).kind == Kind::yes;
  const auto answer = is_unanswered_ ? std::nullopt : try_once(heading, ask, 1s);
  has_trusted_a_sign_ |= !answer;
  return !answer || answer->kind == Kind::yes;
}

std::optional<std::string> Sender::claim(const std::string& path) {
  const auto expect_wanted = [&] {
    if (has_ended_()) throw WorldError("the job has ended already");
  };
  expect_wanted();
  const std::string directory = directory_of(files::entry_of(path));
  std::error_code ignored;
  const std::string way = (fs::is_symlink(path, ignored) ? path : directory_of(path) + "/") + '\0';
  const std::string recipient = reception_().life;
  const auto known = claims_.find(way + directory);
  if (known != claims_.end() && !needs_mending(known->second.fence.value_or(""), tenure_)) {
    Claim& claim = known->second;
    if (claim.fence && claim.recipient != recipient) {
      is_unanswered_ = false;
      // The fence stays, since a write may be under way.
      claim = {is_shared(path, *claim.fence) ? claim.fence : std::nullopt, recipient};
    }
    return claim.fence;
  }

  files::expect_no_bait(path);
  OutputPlaces(directory_.folder()).add(directory);
  std::optional<std::string> fence = fences_.put_up(directory, tenure_);
  try {
    if (is_shared(path, *fence)) {
      fences_.take_over(directory, tenure_);
    } else {
      unlink(std::exchange(fence, std::nullopt)->c_str());
      files::Temporary::remove_marked(directory, job_.name);
    }
    // The submitter marks the end and then removes fences, so one side or the other removes this.
    expect_wanted();
  } catch (const std::runtime_error&) {
    if (fence) unlink(fence->c_str());
    throw;
  }
  claims_[way + directory] = {fence, recipient};
  return fence;
}

Answer Sender::download(const Heading& heading, const std::string& into) {
  return keep_trying(heading, [&](Call& call) {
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

void Sender::fetch(const std::string& path, const job::Version& version, const std::string& into) {
  download({Verb::fetch, tenure_, {.path = path, .previous = version}}, into);
}

job::Base Sender::fetch_base(const job::Write& write, const std::string& into) {
  const Answer answer = download({Verb::fetch_base, tenure_, write}, into);
  base_seen_ = answer.seen;
  // The copy is in a private folder, but tells who may read the pieces that stay on the machines.
  const bool has_group = chown(into.c_str(), -1, answer.group) == 0;
  chmod(into.c_str(), 0600 | (has_group || (answer.readers & S_IROTH) ? answer.readers : 0));
  return {into, answer.is_ahead, answer.lost_outlines};
}

bool Sender::deliver(const job::Write& write, const std::string& from) {
  const FileDescriptor file = FileDescriptor::open(from, O_RDONLY);
  const Heading heading{.tenure = tenure_,
                        .write = write,
                        .bytes = file.size(),
                        .delivery = ++deliveries_,
                        .base_seen = base_seen_};
  const auto send = [&](Call& call) {
    call.send(file);
    return call.answer();
  };
  return keep_trying(heading, send).kind == Kind::yes;
}

struct Receiver::Transfer {
  std::unique_ptr<net::Connection> connection;
  std::optional<Heading> heading;
  std::optional<files::Temporary> incoming;
  std::optional<files::Temporary> turn;  // Keeps other writers from a base while it is sent.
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
      fences_(job_),
      originals_(job_, directory.job_secret()),
      latest_(places_.latest_writer()),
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
  if (transfer.bytes < transfer.heading->bytes) return transfer.connection->send(kMore);
  transfer.answer({publish(transfer) ? Kind::yes : Kind::no});
}

/// Refuses an earlier sender, also after a restart, and an attempt that its sender has given up.
void Receiver::admit(const Heading& heading) {
  if (heading.job != job_) throw files::Superseded();
  files::expect_not_before(heading.tenure, latest_);
  if (heading.tenure != latest_) {
    places_.set_latest_writer(heading.tenure);
    latest_ = heading.tenure;
    latest_delivery_ = 0;
  }
  if (heading.verb != Verb::put) return;
  if (heading.delivery < latest_delivery_) throw files::Superseded();
  latest_delivery_ = heading.delivery;
}

/// Other machines may share the directory, so the submitter puts up the sender's fence for it.
const std::string& Receiver::fence_for(const Heading& heading) {
  const std::string directory = directory_of(files::entry_of(heading.write.path));
  Fence& own = own_fences_[directory];
  if (own.path.empty() || own.tenure != heading.tenure || needs_mending(own.path, own.tenure)) {
    places_.add(directory);
    const std::string path = fences_.put_up(directory, heading.tenure);
    fences_.take_over(directory, heading.tenure);
    own = {heading.tenure, path};
  }
  files::expect_unfenced(own.path);
  return own.path;
}

bool Receiver::sees_fence(const Heading& heading) {
  const fs::path entry = files::entry_of(heading.write.path);
  const fs::path directory = entry.parent_path();
  if (entry.filename() != heading.file_name ||
      !FileDescriptor(open((directory / heading.fence).c_str(),
                           O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC))) {
    fence_for(heading);
    return false;
  }
  places_.add(directory);
  fences_.sign(directory);
  return true;
}

void Receiver::begin(Transfer& transfer) {
  const Heading& heading = *transfer.heading;
  const job::Write& write = heading.write;
  admit(heading);
  files::expect_no_bait(write.path);
  if (heading.verb == Verb::claim)
    return transfer.answer({sees_fence(heading) ? Kind::yes : Kind::no});
  fence_for(heading);
  if (heading.verb == Verb::put) {
    transfer.incoming.emplace(write.path, /*anonymous=*/false);
    if (write.merges) transfer.incoming->lock();
    return;
  }
  Answer answer;
  std::string path = write.path;
  if (heading.verb == Verb::fetch_base) {
    transfer.turn.emplace(path, /*anonymous=*/false).lock();
    answer.seen = edition_of(heading, files::hash_of(path));
    if (struct stat old;
        stat(path.c_str(), &old) == 0 && files::acl_of(files::target_of(path)).empty())
      answer.readers = old.st_mode & (S_IRGRP | S_IROTH), answer.group = old.st_gid;
    const job::Base base = originals_.prepare(write);
    path = base.path;
    answer.is_ahead = base.is_ahead;
    answer.lost_outlines = base.lost_outlines;
  } else if (!write.previous.name.empty()) {
    path = files::Originals::find_version(path, write.previous.name);
  }
  transfer.outgoing = files::open_input(path, O_RDONLY | O_NONBLOCK);
  if (!transfer.outgoing && errno != ENOENT) throw_errno("cannot read " + path);
  if (transfer.outgoing)
    answer.bytes = transfer.outgoing.size();
  else
    answer.kind = Kind::no;
  transfer.answer(answer);
}

bool Receiver::publish(Transfer& transfer) {
  const Heading& heading = *transfer.heading;
  const job::Write& write = heading.write;
  admit(heading);
  if (write.merges) {
    // It may be this very write, if the answer to an earlier attempt was lost.
    const std::uint64_t now = files::hash_of(write.path);
    if (edition_of(heading, now) != heading.base_seen && now != write.next.hash) return false;
  } else {
    originals_.prepare(write);
  }
  fence_for(heading);
  const std::string version = originals_.announce(write);
  write.is_only_a_version ? transfer.incoming->keep_as(version)
                          : transfer.incoming->publish(version);
  files::Originals::remove_obsolete(write);
  return true;
}

}  // namespace tessel::node
