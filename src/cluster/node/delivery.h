// How outputs reach the submitter: job::Outlet, over the network.
//
// Before rank 0 first writes in a directory it puts up a fence there, under a name that is new, and
// asks whether the submitter sees that. If so they share the directory. If not, it sends each file
// as soon as that is whole, and goes on only when the submitter has synced it. So no checkpoint is
// ever later than a file that only one of the job's machines has.
//
// Each later submitter is asked again, since it may be on another machine.
//
// A job goes on without its submitter, so if that does not answer, its sign counts instead. A
// snapshot of the whole file system has that too, so the submitter checks such outputs at the end.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <thread>

#include "base/files/fences.h"
#include "base/files/originals.h"
#include "base/job/job.h"
#include "base/job/outlet.h"
#include "cluster/net/listener.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"

namespace tessel::node {

/// The sender's first frame.
struct Heading {
  enum class Verb {
    claim,       // Do you see `fence` beside the file?
    fetch,       // Send me the version `write.previous`.
    fetch_base,  // Send me what `write` is to build on.
    put,         // `bytes` follow, in parts that are each asked for.
  };
  Verb verb = Verb::put;
  job::Tenure tenure;
  job::Write write;
  std::string fence, file_name;  // The latter is where the sender's links lead.
  std::int64_t bytes = 0, delivery = 0;
  std::uint64_t base_seen = 0;
  std::string job;          // Its name. One that runs again from the start has the same keys.
  bool has_pieces = false;  // Whether the job may write any.
  TESSEL_FIELDS(verb, tenure, write, fence, file_name, bytes, delivery, base_seen, job, has_pieces)
};

/// The receiver's one answer. If it is to a fetch, `bytes` follow in the same way.
struct Answer {
  enum class Kind { yes, no, trouble, mistake, changed };
  Kind kind = Kind::yes;
  std::string text;
  std::int64_t bytes = 0;
  std::uint64_t seen = 0;  // Tells if the submitter's file, which need not be the base, changes.
  std::uint32_t readers = 0, group = 0;      // Of that file: its bits for reading, and its group.
  bool is_ahead = false;                     // As in job::Base.
  std::vector<std::uint64_t> lost_outlines;  // Likewise.
  TESSEL_FIELDS(kind, text, bytes, seen, readers, group, is_ahead, lost_outlines)
};

/// Rank 0's end.
class Sender final : public job::Outlet {
 public:
  /// `has_ended` says whether the user has already been told how this run of the job ended.
  /// `reception` gives the latest submitter that has been heard of, if any.
  Sender(const job::Job& job, const job::Tenure& tenure, const JobDirectory& directory,
         std::function<bool()> has_ended, std::function<protocol::Recipient()> reception);

  std::optional<std::string> claim(const std::string& path) override;
  bool has_trusted_a_sign() const override { return has_trusted_a_sign_; }
  void fetch(const std::string& path, const job::Version& version,
             const std::string& into) override;
  job::Base fetch_base(const job::Write& write, const std::string& into) override;
  bool deliver(const job::Write& write, const std::string& from) override;

 private:
  class Call;
  struct Claim {
    std::optional<std::string> fence;
    std::string recipient;  // The life of the submitter that was asked.
  };
  using Exchange = std::function<Answer(Call&)>;

  std::vector<std::string> addresses() const;
  bool is_shared(const std::string& path, const std::string& fence);
  Answer download(const Heading& heading, const std::string& into);
  std::optional<Answer> try_once(Heading heading, const Exchange& exchange,
                                 std::optional<net::Clock::duration> patience = {});
  Answer keep_trying(const Heading& heading, const Exchange& exchange);

  const job::Job& job_;
  job::Tenure tenure_;
  const JobDirectory& directory_;
  std::function<bool()> has_ended_;
  std::function<protocol::Recipient()> reception_;
  files::Fences fences_;
  std::map<std::string, Claim> claims_;
  std::uint64_t base_seen_ = 0;
  std::int64_t deliveries_ = 0;
  bool is_unanswered_ = false;  // The last question.
  bool was_reached_ = false;    // By it.
  bool has_trusted_a_sign_ = false;
  std::string trouble_;
};

/// The submitter's end. It has a thread of its own, since it waits for the disk.
class Receiver {
 public:
  Receiver(const JobDirectory& directory, const std::string& host, net::PortRange ports);
  ~Receiver();

 private:
  struct Transfer;
  struct Fence {
    job::Tenure tenure;
    std::string path;
  };

  void accept(std::unique_ptr<net::Connection> connection);
  void take(Transfer& transfer, const std::string& frame);
  void admit(const Heading& heading);
  const std::string& fence_for(const Heading& heading);
  bool sees_fence(const Heading& heading);
  void begin(Transfer& transfer);
  bool publish(Transfer& transfer);

  std::string job_;
  OutputPlaces places_;
  files::Fences fences_;
  files::Originals originals_;
  job::Tenure latest_;
  std::int64_t latest_delivery_ = 0;         // Of that tenure.
  std::map<std::string, Fence> own_fences_;  // By directory.
  net::Loop loop_;
  net::Listener listener_;
  std::list<Transfer> transfers_;
  std::thread thread_;
};

}  // namespace tessel::node
