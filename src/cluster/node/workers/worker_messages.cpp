#include "cluster/node/workers/worker_messages.h"

#include "base/encoding.h"
#include "cluster/net/frames.h"

namespace tessel::node {

void tell(int channel, const WorkerMessage& message) {
  net::write_frame(channel, encoding::encode(message));
}

}  // namespace tessel::node
