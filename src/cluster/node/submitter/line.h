#pragma once

#include <list>
#include <optional>

#include "base/job/job.h"
#include "cluster/net/connection.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/submitter/messages.h"

namespace tessel::node {

/// Worth another try, unlike an error that the submitter reports.
struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Sends the part of `file` that starts at `sent`, and moves that on.
void send_part(net::Connection& connection, const FileDescriptor& file, std::int64_t& sent);

/// One connection to the submitter. Its calls block, and throw `NoAnswer`. Without `patience` they
/// last as long as the connection, which the kernel ends if the submitter's machine falls silent.
class Call {
 public:
  Call(const net::Security& security, const std::string& address, const Heading& heading,
       std::optional<net::Clock::duration> patience);

  /// Whether the submitter was at that address.
  bool reached() const { return reached_; }

  /// Returns once the kernel has it.
  void send(const std::string& frame);
  /// Stops early if the submitter answers.
  void send(const FileDescriptor& file);
  /// Waits until the submitter asks for a part. False if it answers instead.
  bool is_asked();
  std::string receive();
  /// Throws the submitter's error, if it reports one.
  Answer answer();

 private:
  void wait(const std::function<bool()>& done);

  net::Loop loop_;
  std::unique_ptr<net::Connection> connection_;
  std::optional<net::Clock::duration> patience_;
  std::list<std::string> frames_;
  std::optional<std::string> trouble_;
  bool is_about_input_, reached_ = false;
};

/// A worker's way to the submitter, which may be away for a while, and come back elsewhere.
class SubmitterLine {
 public:
  /// It may keep the call.
  using Exchange = std::function<Answer(std::unique_ptr<Call>&)>;
  static Answer just_answer(std::unique_ptr<Call>& call) { return call->answer(); }

  /// `reception` gives the latest submitter that has been heard of, if any.
  /// The `directory` is asked for only when it is needed, from any thread.
  SubmitterLine(const job::Job& job, std::function<const JobDirectory&()> directory,
                std::function<protocol::Recipient()> reception)
      : job_(job), directory_(std::move(directory)), reception_(std::move(reception)) {}

  /// A new line to the same place. Any thread may call this.
  SubmitterLine another() const { return {job_, directory_, reception_}; }

  /// The life of that submitter.
  std::string recipient() const { return reception_().life; }

  /// False if this machine has only a copy of it.
  bool shares_job_directory() const;
  /// Whether that submitter gave no answer to the last question.
  bool is_silent() const { return silent_ == recipient(); }

  std::optional<Answer> try_once(const Heading& heading, const Exchange& exchange,
                                 std::optional<net::Clock::duration> patience = {});
  /// Throws a WorldError after half a minute of absence. That only ends the epoch.
  Answer keep_trying(const Heading& heading, const Exchange& exchange = just_answer);

 private:
  std::vector<std::string> addresses() const;

  const job::Job& job_;
  std::function<const JobDirectory&()> directory_;
  std::function<protocol::Recipient()> reception_;
  std::optional<std::string> silent_;
  bool was_reached_ = false;  // By the last try.
  std::string trouble_;
};

}  // namespace tessel::node
