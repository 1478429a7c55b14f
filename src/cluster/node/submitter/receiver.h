#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "cluster/net/server.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"
#include "cluster/node/submitter/own_copies.h"

namespace tessel::node {

class ArrivingFile;

/// The submitter's end of messages.h: it takes outputs and lends inputs, on threads of its own.
class Receiver {
 public:
  Receiver(job::Job job, const JobDirectory& directory, const std::string& host,
           net::PortRange ports);

 private:
  class Transfer;

  const job::Job job_;
  const std::string job_name_;
  const JobFolder folder_;
  std::atomic<std::size_t> callers_ = 0;
  std::mutex mutex_;  // For the next two, and for making stages and signs.
  OutputPlaces places_;
  std::map<std::string, std::weak_ptr<ArrivingFile>> arriving_;  // By their staged names.
  OwnCopies copies_;
  net::Server server_;
};

}  // namespace tessel::node
