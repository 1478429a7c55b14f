// Which files there are, as a program sees that through `glob` and `exists`.
#pragma once

#include "base/files/lists.h"
#include "compiler/plan/plan.h"

namespace tessel::runtime {

struct Worker;

/// A pattern's matches are the inputs that it matched when the job first asked, and the files that
/// the job has written. The former are a job::Input, so they are saved, and reach the job's
/// directory before the program uses them. Only rank 0's is in use.
class Folder {
 public:
  explicit Folder(Worker& worker) : worker_(worker) {}

  files::Found search(const files::Search& search);
  /// The matches among the files that are new between two counts of writes, or of a member's
  /// events.
  files::Names written_between(const std::string& pattern, std::int64_t after, std::int64_t last);

 private:
  struct Names {
    files::WrittenNames all;
    files::WrittenNames among_inputs;  // Only by paths from --input, and none that replaces one.
  };

  const files::WrittenNames& written();
  files::Names look(const std::string& pattern);
  files::Names without_own(const std::string& pattern, const files::Names& names);
  files::Names as_first_seen(const std::string& pattern);
  files::Found search_afresh(const files::Search& search);

  Worker& worker_;
  std::optional<Names> names_;  // From the first search on.
  std::size_t series_seen_ = 0;
  std::optional<job::Inputs> submitters_;  // Its listings, once it has been asked.
  std::map<std::string, std::vector<files::Names>> versions_;  // In a resident job, by pattern.
};

/// For patterns that start from that directory, or from --input.
files::WrittenNames no_names_yet(const Worker& worker, const std::string& directory);

/// What the worker's lists are made from. Each of its functions is collective.
files::Lists::Folder folder_for_lists(Worker& worker);

void run_step(Worker& worker, const plan::Ask& ask);

}  // namespace tessel::runtime
