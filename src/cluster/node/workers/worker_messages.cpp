#include "cluster/node/workers/worker_messages.h"

#include "base/encoding.h"

namespace tessel::node {

std::string encode(const WorkerOrder& order) { return encoding::encode(order); }

std::string encode(const WorkerMessage& message) { return encoding::encode(message); }

WorkerOrder decode_order(std::string_view bytes) {
  return encoding::decode<WorkerOrder>(bytes).value();
}

WorkerMessage decode_worker_message(std::string_view bytes) {
  return encoding::decode<WorkerMessage>(bytes).value();
}

}  // namespace tessel::node
