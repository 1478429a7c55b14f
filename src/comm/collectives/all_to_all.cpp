#include "comm/collectives/all_to_all.h"

#include <algorithm>

#include "comm/collectives/forwarding.h"
#include "comm/collectives/framing.h"

namespace tessel::collectives {
namespace {

using transport::Buffer;
using Label = RoutedParcel::Label;

struct ParcelFormat {
  Rank rank_of(const RoutedParcel& item) const { return item.label.to; }
  std::size_t bytes_of(const RoutedParcel& item) const {
    return sizeof(Label) + item.label.carried_bytes();
  }
  void write(const RoutedParcel& item, std::byte* to) const {
    std::memcpy(to, &item.label, sizeof(Label));
    std::copy_n(item.bytes, item.label.carried_bytes(), to + sizeof(Label));
  }
  void read(std::span<const std::byte> message, std::vector<RoutedParcel>& items) const {
    read_routed(message, ranks, items);
  }

  int ranks;
};

}  // namespace

void all_to_all(Team& team, std::span<const ParcelView> parcels,
                const std::function<void(const ParcelView&)>& receive,
                const std::function<void(std::size_t)>& release) {
  transport::Endpoint& endpoint = team.endpoint();
  const transport::Tag routed = endpoint.new_tag(), direct = endpoint.new_tag();
  std::vector<RoutedParcel> items;
  for (const ParcelView& parcel : parcels) {
    items.push_back({{team.rank(), parcel.rank, parcel.bytes.size()}, parcel.bytes.data()});
    if (!items.back().label.is_direct()) continue;
    endpoint.send(parcel.rank, direct, parcel.bytes);
    if (release) release(items.size() - 1);
  }

  std::vector<Buffer> messages;
  for (const RouteStage& stage : team.routes().stages())
    messages = forward(team, stage, routed, ParcelFormat{team.size()}, items);

  for (const auto& [label, bytes] : items) {
    const Buffer message =
        label.is_direct() ? endpoint.receive(label.from, direct, label.bytes) : Buffer();
    receive({label.from, {message ? message.data() : bytes, label.bytes}});
  }
  endpoint.flush();
}

std::vector<Parcel> all_to_all(Team& team, std::vector<Parcel> parcels) {
  std::vector<Parcel> received, leaving;
  std::vector<ParcelView> views;
  for (Parcel& parcel : parcels)
    (parcel.rank == team.rank() ? received : leaving).push_back(std::move(parcel));
  for (const Parcel& parcel : leaving) views.push_back({parcel.rank, parcel.bytes});
  all_to_all(
      team, views,
      [&](const ParcelView& parcel) {
        received.push_back({parcel.rank, Bytes(parcel.bytes.begin(), parcel.bytes.end())});
      },
      [&](std::size_t i) { leaving[i].bytes = Bytes(); });
  std::ranges::stable_sort(received, {}, &Parcel::rank);
  return received;
}

}  // namespace tessel::collectives
