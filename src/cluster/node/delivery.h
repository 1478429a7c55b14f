// How staged files reach the submitter: job::Outlet, over the network.
//
// Before rank 0 first writes in a stage it makes a file there, under a name that is new, and asks
// whether the submitter sees that. If so they share the stage. If not, it sends each file as soon
// as that is whole, and goes on only when the submitter has synced it. So no checkpoint is ever
// later than a file that only one of the job's machines has.
//
// Each later submitter is asked again, since it may be on another machine. A job goes on without
// its submitter, so if that does not answer, its sign counts instead (files/publishing/signs.h).
#pragma once

#include <map>
#include <optional>

#include "base/files/publishing/signs.h"
#include "base/job/job.h"
#include "base/job/outlet.h"
#include "base/job/outputs.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"
#include "cluster/node/submitter/line.h"

namespace tessel::node {

/// A worker's end. The other is in submitter/receiver.h.
class Sender final : public job::Outlet {
 public:
  /// `has_ended` says whether the user has already been told how this run of the job ended.
  Sender(const job::Job& job, const JobDirectory& directory, std::function<bool()> has_ended,
         SubmitterLine line);

  bool shares_stage(const job::StagedFile& file) override;
  void deliver(const job::StagedFile& file, const std::string& from,
               const std::string& obsolete) override;
  std::unique_ptr<job::OutputStream> open_stream(const job::Output& write) override;
  std::unique_ptr<job::OutputStream> join_stream(const job::StagedFile& file) override;
  void discard(const job::StagedFile& file, const std::string& obsolete) override;
  void fetch(const job::StagedFile& file, const std::string& into) override;
  std::optional<job::Readers> readers_of(const std::string& path) override;

 private:
  struct Verdict {
    bool is_shared = false;
    std::string recipient;  // The life of the submitter that was asked.
  };

  bool is_seen(const job::StagedFile& probe, const std::string& directory);
  std::unique_ptr<job::OutputStream> stream(const Heading& heading);

  const job::Job& job_;
  std::function<bool()> has_ended_;
  SubmitterLine line_;
  OutputPlaces places_;
  std::map<std::string, Verdict> verdicts_;  // By the stage's path.
};

}  // namespace tessel::node
