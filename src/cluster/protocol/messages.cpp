#include "cluster/protocol/messages.h"

#include "base/encoding.h"

namespace tessel::protocol {

std::string encode(const Message& message) { return encoding::encode(message); }

std::optional<Message> decode(std::string_view bytes) { return encoding::decode<Message>(bytes); }

}  // namespace tessel::protocol
