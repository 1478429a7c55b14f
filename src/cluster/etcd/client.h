// A client of etcd's JSON gateway, for as much as ballots and changes of members need.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "cluster/net/keys.h"

namespace tessel::etcd {

using MemberId = std::uint64_t;

/// No member answered in time, or the one that did refused. A write may still have happened.
struct Unavailable : WorldError {
  using WorldError::WorldError;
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

  std::optional<std::string> get(const std::string& key);
  /// Writes `value` unless the key has one, and returns what it has then.
  std::string put_if_absent(const std::string& key, const std::string& value);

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
