// Where the machines of a job find the submitter.
#pragma once

#include "cluster/launch/request.h"
#include "cluster/node/delivery.h"

namespace tessel::launch {

/// The few ports that the job's keepers may use for `purpose`; the first is free. They stay the
/// same while any is, because machines that share no directory with this one cannot be told of
/// others.
std::vector<std::uint16_t> lasting_ports(const Request& request, const std::string& purpose);

/// All but those that a keeper on the same machine may come back for.
net::PortRange ports_for_nodes(net::PortRange allowed);

/// Makes sure that a job's outputs reach this machine, for as long as it lives.
class Reception {
 public:
  explicit Reception(const Request& request);
  ~Reception() { close(); }

  /// From now on no machine finds the submitter, or its sign among the outputs.
  void close();
  /// For a job that may go on without this keeper.
  void leave_sign() { submitter_.sign.clear(); }

  const job::Submitter& submitter() const { return submitter_; }

 private:
  job::Submitter submitter_;
  std::optional<node::Receiver> receiver_;
};

}  // namespace tessel::launch
