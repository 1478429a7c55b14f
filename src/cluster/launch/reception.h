// Where the machines of a job find the submitter.
#pragma once

#include "base/files/publishing/signs.h"
#include "cluster/launch/request.h"
#include "cluster/node/submitter/receiver.h"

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
  ~Reception() { leave(); }

  /// From now on no machine finds the submitter, or its signs among the outputs.
  void leave();
  /// For a job that may go on without this keeper.
  void leave_sign() { leaves_signs_ = true; }
  /// For when the job has ended. It leaves, and then calls `remove_signs_and_drafts`.
  void close();
  bool is_closed() const { return is_closed_; }

  const job::Submitter& submitter() const { return submitter_; }

 private:
  const Request& request_;
  node::OutputPlaces places_;
  std::string name_;
  files::Signs signs_;
  bool leaves_signs_ = false, is_closed_ = false;
  job::Submitter submitter_;
  std::optional<node::Receiver> receiver_;
};

/// Those of the job with that name, in `places` and wherever else it is known to have written.
void remove_signs_and_drafts(const node::JobFolder& folder, const std::string& job,
                             std::set<std::string> places = {});

}  // namespace tessel::launch
