#pragma once

#include "base/job/caller.h"
#include "base/job/caller_wire.h"
#include "tools/resident/interface.h"

namespace tessel::resident {

/// A worker's end. It refuses by itself a request with a wrong name, or a missing argument.
class Connection final : public job::Caller {
 public:
  /// The descriptors are the socket, the arguments and the results.
  Connection(const Interface& interface, std::vector<FileDescriptor> descriptors)
      : interface_(interface), descriptors_(std::move(descriptors)) {}

  const FileDescriptor& arguments() const override { return descriptors_[1]; }
  const FileDescriptor& results() const override { return descriptors_[2]; }
  Request next_request(const std::string& refusal) override;
  void print(const std::string& line) override { send(kWireLine, line); }

 private:
  const FileDescriptor& socket() const { return descriptors_[0]; }
  void send(WireKind kind, const std::string& text) const;
  std::vector<std::int64_t> numbers_for(const std::string& name, bool wants_shapes) const;

  const Interface& interface_;
  std::vector<FileDescriptor> descriptors_;
  bool has_greeted_ = false;
};

}  // namespace tessel::resident
