// Any bytes, cut anywhere, give whole frames that account for them, or an error.
#include <algorithm>

#include "base/errors.h"
#include "cluster/net/frames.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel;
  if (size == 0) return 0;
  const std::size_t piece = static_cast<unsigned char>(data[0]) + 1;
  const std::string_view all(data + 1, size - 1);
  std::string again;
  try {
    net::FrameReader reader;
    for (std::string_view rest = all; !rest.empty();) {
      const std::size_t count =
          rest.copy(reader.space().data(), std::min(piece, reader.space().size()));
      rest.remove_prefix(count);
      if (const auto frame = reader.filled(count)) net::append_frame(again, *frame);
    }
  } catch (const WorldError&) {
  }
  TESSEL_CHECK(all.starts_with(again), "frames differ from the bytes that they came from");
  return 0;
}
