// A client of etcd's JSON gateway.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "net/keys.h"

namespace tessel::etcd {

using LeaseId = std::int64_t;  // 0 is no lease.
using MemberId = std::uint64_t;

/// No member answered in time, or the one that did refused. A write may still have happened.
struct Unavailable : WorldError {
  using WorldError::WorldError;
};

struct Entry {
  std::string key, value;
  std::int64_t created = 0, modified = 0;  // Revisions.
  LeaseId lease = 0;
};

/// Holds if `key` was last modified at this revision. An absent key has revision 0.
struct Unchanged {
  std::string key;
  std::int64_t modified = 0;
};

struct Put {
  std::string key, value;
  LeaseId lease = 0;
};

struct Outcome {
  bool succeeded = false;
  std::int64_t revision = 0;
  std::vector<Entry> found;  // If it failed, those of the conditions' keys that exist.
};

struct MemberInfo {
  MemberId id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url, client_url;
  bool learner = false;
};

struct Endpoints {
  std::vector<std::string> urls;  // Such as "https://10.0.0.1:2379".
  net::Credentials credentials;   // Paths may be empty for a site's own etcd.
  std::string prefix;             // Put before every key, so that jobs can share a site's etcd.
};

/// Every call blocks, for at most `patience` per endpoint, and throws Unavailable if it fails. A
/// call moves on to the next endpoint if one does not answer. Reads are linearizable. One thread
/// at a time may use a client; `net::Background` keeps it off a loop.
class Client {
 public:
  explicit Client(Endpoints endpoints,
                  std::chrono::milliseconds patience = std::chrono::milliseconds(1000));
  ~Client();

  void set_urls(std::vector<std::string> urls);
  /// Makes the call in hand, and all later ones, fail at once. Any thread may call this.
  void cancel();

  std::optional<Entry> get(const std::string& key);
  /// The entries whose keys start with `prefix`, by key.
  std::vector<Entry> list(const std::string& prefix);
  /// Returns the new revision.
  std::int64_t put(const Put& put);
  /// Makes all the writes if all the conditions hold, and otherwise none.
  Outcome put_if(const std::vector<Unchanged>& conditions, const std::vector<Put>& puts);
  void erase(const std::string& key);

  LeaseId grant(std::chrono::seconds life);
  /// False if the lease has expired.
  bool renew(LeaseId lease);
  /// Erases the lease's keys. An expired lease is not an error.
  void revoke(LeaseId lease);

  std::vector<MemberInfo> members();
  /// Adds a member that does not vote, and returns all members, itself among them.
  std::vector<MemberInfo> add_learner(const std::string& peer_url);
  /// Gives a learner its vote. False if it has not caught up yet.
  bool promote(MemberId member);
  /// A member that is already gone is not an error.
  void remove(MemberId member);

 private:
  class Gateway;
  std::string prefix_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace tessel::etcd
