#include "comm/collectives/framing.h"

#include "comm/transport/message_reader.h"

namespace tessel::collectives {

void read_routed(std::span<const std::byte> message, int ranks,
                 std::vector<RoutedParcel>& parcels) {
  const Run all{0, ranks};
  for (transport::MessageReader reader(message, "a routed parcel"); !reader.is_done();) {
    const auto label = reader.take<RoutedParcel::Label>();
    reader.expect(all.contains(label.from) && all.contains(label.to));
    parcels.push_back({label, reader.take_bytes(label.carried_bytes()).data()});
  }
}

std::vector<Bytes> read_gathered(std::span<const std::byte> message, int ranks) {
  transport::MessageReader reader(message, "a gathered message");
  std::vector<Bytes> all;
  for (Rank rank = 0; rank < ranks; ++rank) {
    const auto bytes = reader.take_bytes(reader.take<std::uint64_t>());
    all.emplace_back(bytes.begin(), bytes.end());
  }
  reader.expect(reader.is_done());
  return all;
}

}  // namespace tessel::collectives
