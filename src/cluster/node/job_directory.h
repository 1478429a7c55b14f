// What nodes and clients use of a job's directory:
//
//   keys/            from net::make_keys, before any node starts
//   keys/restarts    how often the keys have been passed on to a new job in the same directory
//   keys/borrowed    marks a copy that was made for one node, in its machine's temporary folder
//   addresses/NAME   where each node, the coordinator and the client listen, and a later client may
//   job.facts/       what has happened to the job; see life/facts.h
//   inputs           see input_list.h; and shared_list.h for inputs.workers/
//   places           see output_places.h; and likewise places.workers/
//   pulse            changes each second while an epoch is at work
//
// A node needs only a copy of keys/ and addresses/, taken once the Client has been made.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "cluster/life/book.h"
#include "cluster/net/connection.h"
#include "cluster/net/keys.h"
#include "cluster/node/job_folder.h"
#include "cluster/protocol/messages.h"

namespace tessel::node {

/// The directory has been given to another job since it was first read.
struct KeysReplaced : WorldError {
  explicit KeysReplaced(int restarts = 0)
      : WorldError("the job's keys have been replaced by another job's"), restarts(restarts) {}
  int restarts;  // If it is a restart that the directory could not be told of.
};

class JobDirectory {
 public:
  static constexpr char kClientName[] = "client", kCoordinatorName[] = "coordinator";
  static constexpr int kLargeJob =
      32;  // A job with more nodes spares its directory and its client.
  /// In the environment of a node that may be slow to start: `closings` when it was sent for.
  static constexpr char kClosingsVariable[] = "TESSEL_CLOSINGS";

  /// Throws a UserError if it has no usable keys. The job is known to have had so many restarts.
  explicit JobDirectory(JobFolder folder, int least_restarts = 0);

  const JobFolder& folder() const { return folder_; }
  const life::Book& book() const { return book_; }
  const net::Credentials& credentials() const { return credentials_; }
  net::Security security() const { return net::Security(credentials_); }
  /// Whether its path no longer leads to this job's keys: the user has removed the directory, or
  /// given it to another job or restart. That ends the job. False if it cannot be told just now.
  /// Only a site's cleaner removes borrowed keys, so those are put back instead.
  bool is_lost() const;
  /// Differs from job to job, because their keys do.
  const std::string& keys_name() const { return keys_name_; }
  /// A new job in a used directory may keep its keys, so that copies of them stay good. But
  /// it has another name, so nothing on any disk is its own, and its earlier nodes are not heard.
  int restarts() const { return restarts_; }
  /// As the directory has it now, which may be more. As it was if that cannot be told.
  int restarts_now() const;
  void set_restarts(int count) const;
  /// Differs whenever either of those does.
  const std::string& job_name() const { return job_name_; }
  std::string name_after(int restarts) const;
  /// Likewise, but other users cannot learn it.
  std::string job_secret() const;

  /// These two do nothing if the directory cannot be written.
  void publish(const std::string& name, const std::string& address,
               Durability durability = Durability::cached) const;
  void withdraw(const std::string& name, const std::string& address) const;
  /// The client's address, and up to `limit` others drawn at random.
  std::vector<std::string> addresses(std::size_t limit) const;
  /// The client's and the last coordinator's, as far as they are there.
  std::vector<std::string> leading_addresses() const;
  bool has_more_addresses_than(std::size_t count) const;

  /// For a client, before it starts any node. A large job gets places for ushers, all empty.
  void expect_nodes(int count) const;
  /// The place of the usher for a node with that address. Empty unless the job is large.
  std::string place_of_usher(const std::string& address) const;
  /// The address in that place. The first node to ask takes the place, and gets its own. It is
  /// empty if that cannot be told.
  std::string usher_in(const std::string& place, const std::string& own_address) const;

  /// Whether the job has ended since this was made, or since it had ended so many times.
  /// False if that cannot be told just now.
  bool has_ended() const { return has_ended(closings()); }
  bool has_ended(std::int64_t closings) const;
  std::int64_t closings() const { return found_.closings; }
  void mark_end() const;

  /// These two do nothing if the directory cannot be written.
  void leave(const protocol::LastWord& word) const;
  void leave_dismissal(protocol::Outcome outcome) const;
  /// Likewise, and only if a client has been here: nobody would look in a copy of the keys.
  void leave(const protocol::Unheard& news) const;
  /// Those that have been left since this was made, if they can be read just now.
  std::optional<protocol::LastWord> new_last_word() const;
  std::optional<protocol::Outcome> new_dismissal() const;

  /// The coordinator calls the first each second while an epoch is at work, and then the second.
  void beat() const;
  void stop_beating() const;
  /// Whether it is seen to do that, which proves that the job runs although it may be out of reach.
  /// The opposite proves nothing. It watches for a few seconds if need be.
  bool has_pulse() const;

 private:
  JobDirectory(JobFolder folder, const OwnFolder& keys, int least_restarts);

  JobFolder folder_;
  net::Credentials credentials_;
  std::map<std::string, std::string> borrowed_keys_;  // By their files' names.
  int restarts_;
  std::string keys_name_, job_name_;
  life::Book book_;
  life::JobState found_;  // When this was made.
};

}  // namespace tessel::node
