// Streams outputs to the submitter when the job's machines do not share its output directory.
//
// Rank 0 sends each file as soon as it is whole, and goes on only when the submitter has synced it.
// So no checkpoint is ever later than a file that only one of the job's machines has.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <thread>

#include "base/files/originals.h"
#include "base/job/job.h"
#include "cluster/net/listener.h"
#include "cluster/node/input_list.h"

namespace tessel::node {

/// Which write of the program this is: after how many iterations, and how many writes since.
/// A replay, or a worker that wakes after it was replaced, cannot then undo a later write.
using WriteNumber = std::pair<std::int64_t, std::int64_t>;

/// The first frame. After `put` the file's bytes follow, and the answer is empty or says what went
/// wrong. `get` is answered by the file's size, or -1 if there is none, and then its bytes. `note`
/// is answered by nothing, or by the name of an input that the submitter knows by another hash.
struct Heading {
  enum class Verb { put, get, note };
  Verb verb = Verb::put;
  std::string path;
  WriteNumber number;
  std::int64_t bytes = 0;
  bool keep_original = false;
  job::Inputs inputs;
  TESSEL_FIELDS(verb, path, number, bytes, keep_original, inputs)
};

/// Those that are known before the job runs.
std::set<std::string> output_directories(const job::Job& job);
/// An output is written under a hidden name, which a killed worker leaves behind. This removes
/// those whose mark starts with `mark`: the job's name, and then perhaps a node's own part.
void remove_drafts(const job::Job& job, const std::string& mark);

bool shares_directory(const job::Submitter& submitter);

/// Rank 0's end. It does nothing if this machine shares the submitter's directory, and throws a
/// WorldError if the submitter stays out of reach, or cannot write the file.
struct Sender {
  void expect_submitter() const;
  void deliver(const std::string& path, WriteNumber number, bool keep_original) const;
  /// Replaces this machine's file by the submitter's, if that has one. Says whether it did.
  bool fetch(const std::string& path) const;

  /// Adds to the submitter's InputList, and gives its answer. This asks only once, briefly,
  /// whatever is shared, since a job goes on without its submitter.
  std::optional<std::string> note(const job::Inputs& inputs) const;

  const job::Submitter& submitter;
  std::function<net::Security()> keys;
};

/// The submitter's end. It has a thread of its own, since it waits for the disk.
class Receiver {
 public:
  Receiver(const net::Security& security, const std::string& host, net::PortRange ports,
           files::Originals originals, InputList inputs);
  ~Receiver();

 private:
  struct Transfer;
  void accept(std::unique_ptr<net::Connection> connection);
  void take(Transfer& transfer, const std::string& frame);
  void begin(Transfer& transfer);
  std::string note(const job::Inputs& inputs);

  files::Originals originals_;
  InputList inputs_;
  net::Loop loop_;
  net::Listener listener_;
  std::optional<job::Inputs> listed_;
  std::list<Transfer> transfers_;
  std::map<std::string, WriteNumber> received_;
  std::thread thread_;
};

}  // namespace tessel::node
