#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "cluster/launch/request.h"

namespace tessel::launch {

/// The iterations begin <= i < end.
struct Iterations {
  std::int64_t begin = 0, end = 0;
  bool has(std::int64_t iteration) const { return begin <= iteration && iteration < end; }
};

/// Tells an output that the user has moved from one that an old disk has lost.
///
/// In each directory that the program is known to write in, `.tessel-JOB-receipt` lists the
/// iterations whose outputs a keeper saw arrive. A disk that is put back has an older receipt, or
/// none. A copy does not count, since a backup may have passed the outputs before it came to that.
/// No failure is reported and nothing is synced, since a receipt that lags is only cautious.
class Receipts {
 public:
  explicit Receipts(const Request& request);

  /// Whether the directory that is now at `path` got what was written there in that iteration.
  bool covers(const std::string& path, std::int64_t iteration) const;
  /// Whether one is missing, a copy, or older than that save, as in a folder from a backup.
  /// A folder that is gone altogether has been moved by the user.
  bool lag_behind(std::int64_t saved) const;
  /// Adds what this keeper has seen so far.
  void write(Iterations seen);

  /// Unless the job has written outputs and may yet go on, they are removed.
  void end(bool may_go_on);
  /// `places` are in addition to those that the job's directory lists.
  static void remove(const node::JobFolder& folder, const std::string& job,
                     std::set<std::string> places);

 private:
  struct Receipt {
    std::vector<Iterations> earlier;
    FileDescriptor file;  // Stays open, so that it never speaks for a disk that took its place.
  };

  node::JobFolder folder_;
  std::string job_;
  std::map<std::string, Receipt> receipts_;  // By directory.
  std::int64_t written_end_ = 0;
};

}  // namespace tessel::launch
