// How staged files reach the submitter: job::Outlet, over the network.
//
// Before rank 0 first writes in a stage it makes a file there, under a name that is new, and asks
// whether the submitter sees that. If so they share the stage. If not, it sends each file as soon
// as that is whole, and goes on only when the submitter has synced it. So no checkpoint is ever
// later than a file that only one of the job's machines has.
//
// Each later submitter is asked again, since it may be on another machine. A job goes on without
// its submitter, so if that does not answer, its sign counts instead (files/signs.h).
#pragma once

#include <list>
#include <map>
#include <optional>
#include <thread>

#include "base/files/signs.h"
#include "base/job/job.h"
#include "base/job/outlet.h"
#include "cluster/net/listener.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"

namespace tessel::node {

/// The sender's first frame.
struct Heading {
  enum class Verb {
    look,     // Do you see this file?
    fetch,    // Send it to me.
    put,      // Its bytes follow, in parts that are each asked for.
    readers,  // Who can read the file at its destination?
  };
  Verb verb = Verb::put;
  job::StagedFile file;
  std::string obsolete;  // As in `deliver`.
  TESSEL_FIELDS(verb, file, obsolete)
};

/// The receiver's one answer. If it is to a fetch, `bytes` follow in the same way.
struct Answer {
  enum class Kind { yes, no, trouble, mistake };
  Kind kind = Kind::yes;
  std::string text;
  std::int64_t bytes = 0;
  job::Readers readers;
  TESSEL_FIELDS(kind, text, bytes, readers)
};

/// Rank 0's end.
class Sender final : public job::Outlet {
 public:
  /// `has_ended` says whether the user has already been told how this run of the job ended.
  /// `reception` gives the latest submitter that has been heard of, if any.
  Sender(const job::Job& job, const JobDirectory& directory, std::function<bool()> has_ended,
         std::function<protocol::Recipient()> reception);

  bool shares_stage(const job::StagedFile& file) override;
  void deliver(const job::StagedFile& file, const std::string& from,
               const std::string& obsolete) override;
  void fetch(const job::StagedFile& file, const std::string& into) override;
  std::optional<job::Readers> readers_of(const std::string& path) override;

 private:
  class Call;
  struct Verdict {
    bool is_shared = false;
    std::string recipient;  // The life of the submitter that was asked.
  };
  using Exchange = std::function<Answer(Call&)>;

  std::vector<std::string> addresses() const;
  bool is_seen(const job::StagedFile& probe, const std::string& directory);
  std::optional<Answer> try_once(const Heading& heading, const Exchange& exchange,
                                 std::optional<net::Clock::duration> patience = {});
  Answer keep_trying(const Heading& heading, const Exchange& exchange);

  const job::Job& job_;
  const JobDirectory& directory_;
  std::function<bool()> has_ended_;
  std::function<protocol::Recipient()> reception_;
  OutputPlaces places_;
  std::map<std::string, Verdict> verdicts_;  // By the stage's path.
  bool is_unanswered_ = false;               // The last question.
  bool was_reached_ = false;                 // By it.
  std::string trouble_;
};

/// The submitter's end. It has a thread of its own, since it waits for the disk.
class Receiver {
 public:
  Receiver(const JobDirectory& directory, const std::string& host, net::PortRange ports);
  ~Receiver();

 private:
  struct Transfer;

  void accept(std::unique_ptr<net::Connection> connection);
  void take(Transfer& transfer, const std::string& frame);
  void begin(Transfer& transfer);

  std::string job_;
  OutputPlaces places_;
  net::Loop loop_;
  net::Listener listener_;
  std::list<Transfer> transfers_;
  std::thread thread_;
};

}  // namespace tessel::node
