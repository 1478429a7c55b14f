// What travels inside the protocol's messages, or beside them, gives a value or an error: a job, a
// summary, the heading of a streamed output, and the port of an address.
#include "base/encoding.h"
#include "base/errors.h"
#include "cluster/node/delivery.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel;
  if (size == 0) return 0;
  const int kind = static_cast<unsigned char>(data[0]) % 4;
  const std::string bytes(data + 1, size - 1);
  try {
    if (kind == 0) encoding::decode<job::Job>(bytes);
    if (kind == 2) encoding::decode<job::Summary>(bytes);
    if (kind == 3) encoding::decode<node::Heading>(bytes);
    // Any other host would be looked up.
    if (kind == 1 && bytes.find(':') == bytes.npos) net::Address::parse("127.0.0.1:" + bytes);
  } catch (const UserError&) {
  } catch (const WorldError&) {
  }
  return 0;
}
