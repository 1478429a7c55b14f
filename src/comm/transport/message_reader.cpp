#include "comm/transport/message_reader.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace tessel::transport {

void refuse_garbled(const char* what) {
  throw WorldError(
      fmt::format("{} arrived garbled: its parts do not fit its length. Either the network between "
                  "workers changes data, or this is a bug in Tessel",
                  what));
}

}  // namespace tessel::transport
