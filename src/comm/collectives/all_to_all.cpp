#include "comm/collectives/all_to_all.h"

#include <algorithm>

#include "comm/collectives/framing.h"
#include "comm/collectives/routes.h"

namespace tessel::collectives {
namespace {

using transport::Buffer;
using Label = RoutedParcel::Label;

void send_items(transport::Endpoint& endpoint, Rank to, transport::Tag tag,
                std::span<const RoutedParcel> items) {
  std::size_t bytes = 0;
  for (const RoutedParcel& item : items) bytes += sizeof(Label) + item.label.carried_bytes();
  Buffer message = endpoint.allocate(to, bytes);
  std::byte* at = message.data();
  for (const RoutedParcel& item : items) {
    std::memcpy(at, &item.label, sizeof(Label));
    at = std::copy_n(item.bytes, item.label.carried_bytes(), at + sizeof(Label));
  }
  endpoint.send(to, tag, std::move(message));
}

/// Passes items on to whoever in the stage's group looks after their ranks, and replaces them with
/// those that this worker looks after. Their bytes then lie in the messages returned.
std::vector<Buffer> forward(Team& team, const Stage& stage, transport::Tag tag,
                            std::vector<RoutedParcel>& items) {
  const auto destination = [](const RoutedParcel& item) -> std::size_t { return item.label.to; };
  std::ranges::stable_sort(items, {}, destination);
  const Run customers = stage.customers();
  auto next = items.begin();
  for (int customer = customers.begin; customer < customers.end; ++customer) {
    const Share ranks = share_of(stage.group, customer, team.size());
    const auto end = std::ranges::lower_bound(next, items.end(), ranks.end, {}, destination);
    send_items(team.endpoint(), customer, tag, {std::exchange(next, end), end});
  }
  items.clear();
  std::vector<Buffer> messages;
  for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup) {
    const Run suppliers = stage.suppliers_in(subgroup);
    for (int supplier = suppliers.begin; supplier < suppliers.end; ++supplier)
      read_routed(messages.emplace_back(team.endpoint().receive(supplier, tag)).bytes(),
                  team.size(), items);
  }
  return messages;
}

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
  for (const Stage& stage : team.routes().stages()) messages = forward(team, stage, routed, items);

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
