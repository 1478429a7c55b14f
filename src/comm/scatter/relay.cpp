#include "comm/scatter/relay.h"

#include <algorithm>
#include <cstring>

#include "base/rounding.h"
#include "comm/transport/message_reader.h"

namespace tessel::scatter {
namespace {

using collectives::Parcel;

/// Of a root. Planning takes time for each, and a message is padded to whole ones.
constexpr std::size_t kRootBytes = 32;

/// What comes before a message in its first use.
using FirstRoot = std::uint64_t;

std::size_t padded(std::size_t bytes) { return round_up(bytes, kRootBytes); }

}  // namespace

Relay::Relay(collectives::Team& team, std::vector<Send> sends, std::vector<Receive> receives)
    : team_(team), sends_(std::move(sends)), receives_(std::move(receives)) {
  std::size_t bytes = 0;
  for (const Send& send : sends_)
    starts_.push_back(std::exchange(bytes, bytes + padded(send.bytes)));
  outbox_.resize(bytes);
}

void Relay::start() {
  if (first_use_ && !fetch_) plan();
  if (!fetch_) return;
  fetch_->begin();
  fetch_->put(0, reinterpret_cast<const char*>(outbox_.data()));
  fetch_->start();
}

void Relay::finish() {
  incoming_.clear();
  if (!fetch_) return deliver_without_plan();
  fetch_->finish();
  const auto* next = reinterpret_cast<const std::byte*>(fetch_->take(0));
  for (const Receive& receive : receives_)
    incoming_.push_back(std::exchange(next, next + padded(receive.bytes)));
}

void Relay::deliver_without_plan() {
  std::vector<Parcel> parcels;
  for (std::size_t i = 0; i < sends_.size(); ++i) {
    const FirstRoot first = starts_[i] / kRootBytes;
    collectives::Bytes bytes(sizeof first + sends_[i].bytes);
    std::memcpy(bytes.data(), &first, sizeof first);
    std::copy_n(outgoing(i), sends_[i].bytes, bytes.begin() + sizeof first);
    for (const Rank rank : sends_[i].ranks) parcels.push_back({rank, bytes});
  }
  first_use_ = collectives::all_to_all(team_, std::move(parcels));
  const auto is_expected = [](const Parcel& parcel, const Receive& receive) {
    return parcel.rank == receive.rank && parcel.bytes.size() == sizeof(FirstRoot) + receive.bytes;
  };
  transport::expect_framed(std::ranges::equal(*first_use_, receives_, is_expected),
                           "the messages of a relay");
  for (const Parcel& parcel : *first_use_)
    incoming_.push_back(parcel.bytes.data() + sizeof(FirstRoot));
}

/// A worker's first tile stands for it.
void Relay::plan() {
  std::vector<Root> roots;
  for (const Parcel& parcel : std::exchange(*first_use_, {})) {
    const TileId tile = team_.ownership().tiles_of(parcel.rank).begin;
    const FirstRoot first = parcel.as<FirstRoot>().front();
    for (std::size_t at = 0; at < parcel.bytes.size() - sizeof first; at += kRootBytes)
      roots.push_back({tile, Index(first + at / kRootBytes)});
  }
  std::vector<Leaves> leaves(team_.own_tiles().size());
  leaves.front() = Leaves(roots);
  fetch_.emplace(std::make_shared<Plan>(team_, std::move(leaves), kRootBytes), kRootBytes);
}

}  // namespace tessel::scatter
