// Several short messages from one worker to one machine, which cross the network as one. Sending
// costs a system call and a packet, whatever the length: about as much as copying 100 KB.
//
// A bundle goes to one of its recipients, who passes the rest on through shared memory. Each of
// its parts is a label, and then the message's bytes.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/transport/heap.h"
#include "comm/transport/placement.h"

namespace tessel::transport {

constexpr Tag kBundleTag = ~Tag{0};

struct Letter {
  Rank to;
  Buffer message;  // With its envelope filled in.
};

/// Returns what to send in place of `letters`, which are all for other machines.
///
/// Whoever passes a letter on has one with the same tag for itself, so it will soon be listening.
/// Senders in different seats choose different recipients for that.
std::vector<Letter> bundle(std::vector<Letter> letters, const Placement& placement, int seat,
                           Heap& heap);

/// Refuses a bundle that is garbled.
void unbundle(std::span<const std::byte> bytes,
              const std::function<void(Rank to, Tag tag, std::span<const std::byte>)>& take);

}  // namespace tessel::transport
