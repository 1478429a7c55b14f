// Whatever etcd's gateway replies, reading it gives a value or throws Unavailable.
#include "cluster/etcd/gateway_json.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel::etcd;
  try {
    const nlohmann::json reply = parse_reply(std::string(data, size));
    value_in(reply);
    members_in(reply);
    obstacle_in(reply);
  } catch (const Unavailable&) {
  }
  return 0;
}
