#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "comm/transport/buffer.h"

namespace tessel::transport {

/// Messages between machines. Each is taken in as soon as it is seen, whether or not it is
/// expected. Nothing here waits, and a broken connection throws LostContact.
class Network {
 public:
  virtual ~Network() = default;

  virtual std::string address() const = 0;
  void set_addresses(std::function<std::string(Rank)> address_of) { address_of_ = address_of; }

  /// The message's envelope must be filled in.
  virtual void send(Rank to, Buffer message) = 0;
  /// Appends whole messages to `arrived`, each sender's in order. Returns whether anything moved.
  virtual bool progress(std::vector<Buffer>& arrived) = 0;
  virtual bool is_sending() const = 0;

  /// Throws if `rank` is known to be dead and nothing more will come from it. Only a connection
  /// reports a death, so this makes one.
  virtual void expect_alive(Rank rank) = 0;
  virtual std::int64_t connections() const = 0;

  /// A descriptor that will be readable when there is work, or -1 if there is work already.
  virtual int arm() = 0;

 protected:
  std::function<std::string(Rank)> address_of_;
};

}  // namespace tessel::transport
