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

}  // namespace tessel::collectives
