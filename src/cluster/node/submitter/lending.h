// Both ends of files::Lender.
//
// The submitter lends only what the job's command names: the files that are bound to inputs, and
// those with a format's ending in or below the input directory. So a machine that has the job's
// keys cannot read the user's other files there.
#pragma once

#include <set>

#include "base/files/lender.h"
#include "base/job/job.h"
#include "cluster/node/submitter/line.h"

namespace tessel::node {

bool is_lent(const job::Job& job, const std::string& path);

/// A worker's end.
class Borrower final : public files::Lender {
 public:
  Borrower(const job::Job& job, const SubmitterLine& line)
      : job_(job), line_(line), about_copies_{line}, about_folders_{line} {}

  std::unique_ptr<Lender> another() const override {
    return std::make_unique<Borrower>(job_, line_.another());
  }
  bool shares(const std::string& directory) const override;
  std::vector<std::string> files_named(const std::string& name) override;
  std::vector<std::string> find_matches(const std::string& pattern,
                                        const std::vector<std::string>& here) override;
  job::Inputs known_listings() override;
  void note_listing(const job::Input& listing) override;
  files::Stamp stamp_of(const std::string& path) override;
  std::uint64_t lasting_stamp(const std::string& path) override;
  job::Input input_at(const files::Location& location, files::Acquaintance acquaintance) override;
  std::uint64_t hash_of(const job::Input& input, files::Acquaintance acquaintance) override;
  bool has_other_copy(const job::Input& input) override;
  bool is_alike(const job::Input& input, files::Acquaintance acquaintance) override;
  std::vector<std::string> aliases_among(const files::Location& location,
                                         std::vector<std::string> names) override;
  std::uint64_t identity_of(const std::string& path) override;
  std::shared_ptr<files::Loan> open(const files::Location& location, std::int64_t size) override;

 private:
  /// For short questions that come by the thousand.
  struct Errand {
    std::optional<Answer> ask(const Heading& question);

    SubmitterLine line;
    std::unique_ptr<Call> kept_call;
  };

  const job::Job& job_;
  SubmitterLine line_;
  Errand about_copies_, about_folders_;
  bool shares_job_directory_ = false;  // From `known_listings` on.
  std::set<std::string> settled_;      // Questions about copies that need not be asked again.
};

// The submitter's end. These throw what the worker is to be told.

/// For any heading about an input but `read`, and those of own_copies.h.
Answer answer_about_input(const job::Job& job, const Heading& heading);
FileDescriptor open_to_lend(const job::Job& job, const std::string& path);
/// `request` is an encoded files::Runs.
std::string read_runs(const FileDescriptor& file, const std::string& request);

}  // namespace tessel::node
