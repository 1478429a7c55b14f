// Streams outputs to the submitter when the job's machines do not share its output directory.
//
// Rank 0 sends each file as soon as it is whole, and goes on only when the submitter has synced it.
// So no checkpoint is ever later than a file that only one of the job's machines has.
#pragma once

#include <list>
#include <map>
#include <thread>

#include "base/job/job.h"
#include "cluster/net/listener.h"

namespace tessel::node {

/// Which write of the program this is: after how many iterations, and how many writes since.
/// A replay, or a worker that wakes after it was replaced, cannot then undo a later write.
using WriteNumber = std::pair<std::int64_t, std::int64_t>;

/// The first frame. The file's bytes follow, and the answer is empty or says what went wrong.
struct Heading {
  std::string path;
  WriteNumber number;
  std::int64_t bytes = 0;
  TESSEL_FIELDS(path, number.first, number.second, bytes)
};

/// Does nothing if this machine shares the submitter's directory. Throws a WorldError if the
/// submitter stays out of reach, or cannot write the file.
void deliver(const job::Submitter& submitter, const std::function<net::Security()>& keys,
             const std::string& path, WriteNumber number);

/// The submitter's end. It has a thread of its own, since it waits for the disk.
class Receiver {
 public:
  Receiver(const net::Security& security, const std::string& host, net::PortRange ports);
  ~Receiver();

 private:
  struct Transfer;
  void accept(std::unique_ptr<net::Connection> connection);
  void take(Transfer& transfer, const std::string& frame);

  net::Loop loop_;
  net::Listener listener_;
  std::list<Transfer> transfers_;
  std::map<std::string, WriteNumber> received_;
  std::thread thread_;
};

}  // namespace tessel::node
