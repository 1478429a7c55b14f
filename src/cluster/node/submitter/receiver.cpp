#include "cluster/node/submitter/receiver.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/encoding.h"
#include "base/files/audience.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/signs.h"
#include "base/files/publishing/stage.h"
#include "cluster/net/listener.h"
#include "cluster/node/submitter/lending.h"
#include "cluster/node/submitter/listings.h"
#include "cluster/node/submitter/streams.h"

namespace tessel::node {
namespace {

using Kind = Answer::Kind;
using Verb = Heading::Verb;

constexpr int kThreads = 4;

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

class Receiver::Transfer final : public net::Server::Session {
 public:
  explicit Transfer(Receiver& receiver) : receiver_(receiver) { ++receiver_.callers_; }
  ~Transfer() override { --receiver_.callers_; }

  void take(net::Connection& connection, const std::string& frame) override {
    connection_ = &connection;
    try {
      if (next_) (this->*next_)(frame);
    } catch (const std::runtime_error& error) {
      if (next_ == &Transfer::send_part) throw;  // It has had its answer, and will ask again.
      end_with(answer_to(error));
    }
  }

 private:
  void end_with(const Answer& answer) {
    connection_->send(encoding::encode(answer));
    incoming_.reset();
    arriving_.reset();
    next_ = nullptr;
  }

  void answer_and_stay(Kind kind) {
    connection_->send(encoding::encode(
        Answer{.kind = kind, .is_crowded = receiver_.callers_ > net::most_strangers()}));
  }

  void take_heading(const std::string& frame) {
    const std::optional<Heading> heading = encoding::decode<Heading>(frame);
    if (!heading) throw WorldError("the heading is malformed");
    heading_ = *heading;
    if (!heading_.is_about_input()) return begin_output();
    if (heading_.verb == Verb::has_other_copy)
      return answer_and_stay(has_other_copy(heading_) ? Kind::yes : Kind::no);
    if (heading_.verb == Verb::is_alike)
      return end_with({.text = encoding::encode(receiver_.copies_.is_alike(heading_))});
    if (heading_.verb == Verb::find_matches && heading_.names.size() == 1)
      return end_with(answer_with_matches(receiver_.job_, heading_.names[0]));
    if (heading_.verb == Verb::known_listings)
      return end_with(answer_with_listings(receiver_.folder_));
    if (heading_.verb == Verb::note_listing) {
      add_listing(receiver_.folder_, heading_.input);
      return answer_and_stay(Kind::yes);
    }
    if (heading_.verb != Verb::read) return end_with(answer_about_input(receiver_.job_, heading_));
    outgoing_ = open_to_lend(receiver_.job_, heading_.location.path);
    next_ = &Transfer::send_runs;
  }

  /// Workers that were replaced need no refusing, since nobody is told of their files. But a job
  /// that runs again from the start has the same keys, and another name.
  void begin_output() {
    const job::StagedFile& file = heading_.file;
    const Verb verb = heading_.verb;
    files::expect_no_bait(file.path);
    if (verb == Verb::readers) return end_with(readers_at(file.path));
    if (!files::is_stage_of(receiver_.job_name_, file.stage) || !is_one_step(file.name) ||
        !is_one_step(heading_.obsolete))
      throw WorldError("it is of another run of the job");
    const std::string directory = directory_of(files::entry_of(file.path));
    const std::scoped_lock lock(receiver_.mutex_);
    receiver_.places_.add(directory);
    // Trying to make it also makes NFS forget that it was not there.
    stage_ = std::make_unique<files::Stage>(files::Stage::make(file));
    if (verb == Verb::discard) return end_delivery();
    if (verb == Verb::open || verb == Verb::join) return begin_stream();
    if (verb == Verb::put) {
      files::expect_allowed_output(file.path);
      incoming_ = std::make_unique<files::Temporary>(stage_->path(file.name),
                                                     files::TemporaryOptions{.shown = file.path});
      next_ = &Transfer::take_part;
      return take_part("");
    }
    const std::optional<std::int64_t> bytes = stage_->size_of(file.name);
    if (!bytes) return end_with({Kind::no});
    if (verb == Verb::look)
      files::Signs(receiver_.job_name_).sign(directory);
    else
      outgoing_ = files::open_draft(stage_->path(file.name), O_RDONLY);
    end_with({.bytes = *bytes});
    if (outgoing_) next_ = &Transfer::send_part;
  }

  void begin_stream() {
    std::erase_if(receiver_.arriving_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<ArrivingFile>& known = receiver_.arriving_[heading_.file.name];
    if (heading_.verb == Verb::open) {
      files::expect_allowed_output(heading_.file.path);
      known = arriving_ =
          std::make_shared<ArrivingFile>(stage_->path(heading_.file.name), heading_);
    }
    arriving_ = known.lock();
    if (!arriving_) throw WorldError("its start was not sent to this submitter");
    next_ = &Transfer::take_extents;
    connection_->send(kMore);
  }

  void take_extents(const std::string& frame) {
    if (frame == kWhole) return end_with({.text = encoding::encode(arriving_->finish())});
    arriving_->take(frame);
    connection_->send(kMore);
  }

  void take_part(const std::string& frame) {
    incoming_->file().write(frame);
    bytes_ += std::ssize(frame);
    if (bytes_ < heading_.file.bytes) return connection_->send(kMore);
    incoming_->publish();
    end_delivery();
  }

  void end_delivery() {
    if (!heading_.obsolete.empty()) stage_->remove(heading_.obsolete);
    end_with({});
  }

  void send_part(const std::string& /*request*/) {
    node::send_part(*connection_, outgoing_, bytes_);
  }

  void send_runs(const std::string& request) {
    const std::string bytes = read_runs(outgoing_, request);
    answer_and_stay(Kind::yes);
    connection_->send(bytes);
  }

  Receiver& receiver_;
  net::Connection* connection_ = nullptr;
  void (Transfer::*next_)(const std::string& frame) = &Transfer::take_heading;
  Heading heading_;
  std::unique_ptr<files::Stage> stage_;
  std::unique_ptr<files::Temporary> incoming_;
  std::shared_ptr<ArrivingFile> arriving_;
  FileDescriptor outgoing_;
  std::int64_t bytes_ = 0;
};

Receiver::Receiver(job::Job job, const JobDirectory& directory, const std::string& host,
                   net::PortRange ports)
    : job_(std::move(job)),
      job_name_(directory.job_name()),
      folder_(directory.folder()),
      places_(directory.folder()),
      server_(directory.security(), host, ports, kThreads,
              [this] { return std::make_unique<Transfer>(*this); }) {}

}  // namespace tessel::node
