// Both ends of an output that several workers send at once, and that no machine stores.
#pragma once

#include <atomic>

#include "base/files/publishing/temporary.h"
#include "cluster/node/submitter/line.h"

namespace tessel::node {

/// `call` has been asked for its first part.
std::unique_ptr<job::OutputStream> stream_over(std::unique_ptr<Call> call);

/// The submitter's draft of such a file. It vanishes unless it is finished, so no part of it
/// outlasts a submitter.
class ArrivingFile {
 public:
  ArrivingFile(const std::string& path, const Heading& heading);

  /// Any thread may call this.
  void take(std::string_view part);
  /// Syncs and names the file, and returns its hash as in job::Output.
  std::uint64_t finish();

 private:
  files::Temporary draft_;
  std::string dataset_;
  bool is_netcdf_;
  std::int64_t bytes_;
  std::atomic<std::int64_t> arrived_ = 0;
};

}  // namespace tessel::node
