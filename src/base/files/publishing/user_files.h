#pragma once

#include <functional>
#include <optional>

#include "base/files/hdf5/turn.h"
#include "base/files/publishing/publisher.h"
#include "base/files/publishing/stage.h"

namespace tessel::files {

/// The real disks of a publisher. This is the one routine that replaces an output, whatever its
/// format and whoever wrote it.
class UserFiles final : public Destinations {
 public:
  /// `tell` gets what the user should know, as a sentence.
  explicit UserFiles(std::function<void(const std::string&)> tell) : tell_(std::move(tell)) {}

  bool has(const job::StagedFile& file) override;
  std::optional<Look> look_at(const std::string& path) override;
  bool holds(const job::Output& write) override;
  bool is_damaged(const job::Output& write) override;
  bool lacks_pieces(const std::string& path) override;
  Candidate prepare(const Request& request) override;
  void rename(const Candidate& candidate) override;
  void settle(const Candidate& candidate) override;
  void remove(const job::StagedFile& file) override;
  void remove_old_pieces(const job::Output& write, bool is_last) override;

 private:
  void make_candidate(const Request& request, Candidate& candidate);
  void fill(const Request& request, const std::string& name) const;
  void settle_aside(const Candidate& candidate, const std::string& target);
  void let_go();

  std::function<void(const std::string&)> tell_;

  // From `prepare` to `settle`.
  std::optional<Stage> stage_;
  std::optional<Turn> turn_;
  std::optional<OldHdf5File> old_;
};

}  // namespace tessel::files
