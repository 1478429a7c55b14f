// Which files there are, as a program sees that through `glob` and `exists`.
#pragma once

#include "base/files/footprint.h"
#include "base/files/lists.h"
#include "compiler/plan/plan.h"

namespace tessel::runtime {

struct Worker;

/// A pattern's matches are those that it had when the job first asked. They are a job::Input, so
/// they are saved, and reach the job's directory before the program uses them. Only rank 0's is in
/// use.
class Folder {
 public:
  explicit Folder(Worker& worker) : worker_(worker) {}

  files::Found search(const files::Search& search);
  /// These throw a UserError if the program writes where its `glob` looks. They come in the
  /// program's order, so for a member of an `each` only when its turn has come.
  void note_search(const std::string& pattern);
  void expect_unsought(const std::string& path);
  /// As in files::Footprint. In a member it is the number of an event.
  std::int64_t first_write(const std::string& name);

 private:
  files::Footprint& footprint();
  files::Names look(const std::string& pattern);
  files::Names as_first_seen(const std::string& pattern);
  files::Found search_afresh(const files::Search& search);

  Worker& worker_;
  std::optional<files::Footprint> footprint_;  // Only if the job searches.
  bool has_checked_a_write_ = false;
  std::size_t series_seen_ = 0;
  std::optional<job::Inputs> submitters_;  // Its listings, once it has been asked.
  std::map<std::string, std::vector<files::Names>> versions_;  // In a resident job, by pattern.
};

files::Footprint empty_footprint(const Worker& worker);

/// What the worker's lists are made from. Each of its functions is collective.
files::Lists::Folder folder_for_lists(Worker& worker);

void run_step(Worker& worker, const plan::Ask& ask);

}  // namespace tessel::runtime
