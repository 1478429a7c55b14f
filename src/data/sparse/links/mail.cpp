#include "data/sparse/links/mail.h"

#include <cstring>

#include "data/dense/buffer.h"
#include "data/reductions/copying.h"

namespace tessel::sparse {
namespace {

constexpr std::size_t kBlock = dense::Blocks::kMostElements;
/// The gap keeps equal places in different sums out of one cache set.
constexpr std::size_t kSumBytes = kBlock * sizeof(double) + 5 * 64;

/// Room for a junction's partial sums. Whoever uses it leaves it all zeros.
char* zeros_for_sums(int count) {
  thread_local dense::Buffer zeros;
  if (zeros.size() < count * kSumBytes)
    zeros = dense::Buffer(count * kSumBytes, dense::Buffer::Start::zeros);
  return zeros.data();
}

}  // namespace

Mail::Mail(collectives::Team& team, const Wiring& wiring, std::size_t element_bytes, Toward toward)
    : element_bytes_(element_bytes), kernels_(kernels_for(element_bytes)) {
  const auto in_bytes = [&](const std::vector<Wiring::Peer>& peers) {
    std::vector<collectives::Exchange::Peer> sized;
    for (const auto& [rank, count] : peers) sized.push_back({rank, count * element_bytes});
    return sized;
  };
  for (const Wiring::Leg& leg : wiring.legs) {
    auto sends = in_bytes(leg.holding), receives = in_bytes(leg.owning);
    if (toward == Toward::owners) sends.swap(receives);
    legs_.push_back({{team, sends, receives},
                     std::vector<char*>(sends.size()),
                     std::vector<const char*>(receives.size())});
  }
}

void Mail::start(int which) {
  Leg& leg = legs_[which];
  leg.exchange.start();
  for (std::size_t i = 0; i < leg.outgoing.size(); ++i)
    leg.outgoing[i] = reinterpret_cast<char*>(leg.exchange.outgoing(i).data());
}

void Mail::send(int which) {
  Leg& leg = legs_[which];
  for (std::size_t i = 0; i < leg.outgoing.size(); ++i) leg.exchange.send(i);
}

bool Mail::has_arrived(int which) {
  Leg& leg = legs_[which];
  for (std::size_t j = 0; j < leg.incoming.size(); ++j)
    if (!leg.exchange.has_arrived(j)) return false;
  return true;
}

void Mail::wait(int which) {
  Leg& leg = legs_[which];
  for (std::size_t j = 0; j < leg.incoming.size(); ++j)
    leg.incoming[j] = reinterpret_cast<const char*>(leg.exchange.incoming(j).data());
}

void Mail::copy_block(const Junction& junction, std::int64_t block, const char* column) const {
  for (const Stretch& stretch : junction.in_block(block)) {
    if (stretch.folds) continue;
    char* message = outgoing(stretch.place);
    if (stretch.listed && !has_kernels())
      reductions::gather(message, column, &junction.list()[stretch.first], stretch.count,
                         element_bytes_);
    else if (stretch.listed)
      kernels_.pick16(column, &junction.list()[stretch.first], stretch.count, message);
    else
      std::memcpy(message, column + stretch.first * element_bytes_, stretch.count * element_bytes_);
  }
}

void Mail::relay_copies(const Wiring::Relay& relay) const {
  for (std::size_t first = 0; first < relay.count; first += kBlock)
    copy_block(relay.junction, first / kBlock, incoming(relay.onward) + first * element_bytes_);
}

void Mail::fill_slots(const Wiring::Holder& holder, int leg, char* slots) const {
  for (const Stretch& stretch : holder.stretches) {
    if (int(stretch.place.leg) != leg) continue;
    const char* message = incoming(stretch.place);
    if (stretch.listed && !has_kernels())
      reductions::scatter(slots, message, &holder.list[stretch.first], stretch.count,
                          element_bytes_);
    else if (stretch.listed)
      kernels_.put32(message, &holder.list[stretch.first], stretch.count, slots);
    else
      std::memcpy(slots + stretch.first * element_bytes_, message, stretch.count * element_bytes_);
  }
}

void Mail::take_slots(const Wiring::Holder& holder, int leg, const char* slots) const {
  for (const Stretch& stretch : holder.stretches) {
    if (int(stretch.place.leg) != leg) continue;
    char* message = outgoing(stretch.place);
    if (stretch.listed && !has_kernels())
      reductions::gather(message, slots, &holder.list[stretch.first], stretch.count,
                         element_bytes_);
    else if (stretch.listed)
      kernels_.pick32(slots, &holder.list[stretch.first], stretch.count, message);
    else
      std::memcpy(message, slots + stretch.first * element_bytes_, stretch.count * element_bytes_);
  }
}

void Mail::relay_sums(const Wiring::Relay& relay) const {
  for (std::size_t first = 0; first < relay.count; first += kBlock)
    sum_block(relay.junction, first / kBlock, std::min(kBlock, relay.count - first),
              outgoing(relay.onward) + first * element_bytes_);
}

void Mail::sum_block(const Junction& junction, std::int64_t block, std::size_t count,
                     char* column) const {
  std::memset(column, 0, count * element_bytes_);
  char* const partial = junction.sums() > 1 ? zeros_for_sums(junction.sums() - 1) : nullptr;
  const auto sum = [&](int i) { return i == 0 ? column : partial + (i - 1) * kSumBytes; };
  for (const Stretch& stretch : junction.in_block(block)) {
    char* to = sum(stretch.sum);
    if (stretch.listed) {
      const std::uint16_t* at = &junction.list()[stretch.first];
      if (stretch.folds) {
        kernels_.drain16(sum(stretch.sum + 1), at, stretch.count, to);
      } else {
        kernels_.add16(incoming(stretch.place), at, stretch.count, to);
      }
    } else {
      const std::size_t first = stretch.first * element_bytes_;
      if (stretch.folds) {
        kernels_.drain(sum(stretch.sum + 1) + first, stretch.count, to + first);
      } else {
        kernels_.add(incoming(stretch.place), stretch.count, to + first);
      }
    }
  }
}

}  // namespace tessel::sparse
