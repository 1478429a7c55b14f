// Any bytes, as MATLAB or miniSEED, give arrays or an error. The first byte picks the format, and
// what follows the path's colon. files_seeds.py makes a corpus.
//
// The decoders run here without their sandbox, so a crash inside matio or libmseed shows too,
// though it is only a refusal in Tessel. Nor do they free what the sandbox's end would:
//   files_decoders_fuzz -fork=1 -ignore_crashes=1 -detect_leaks=0 CORPUS_DIRECTORY
#include <sys/mman.h>

#include <array>

#include "base/errors.h"
#include "base/files/formats/matlab.h"
#include "base/files/formats/miniseed.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel::files;
  constexpr std::array kChoices = {
      "x", "x.a", "", "BHZ", "headers", "fill=0,seconds=2", "from=2020-046T00:00:01,seconds=1"};
  if (size == 0) return 0;
  const std::size_t choice = static_cast<unsigned char>(data[0]) % kChoices.size();
  const tessel::FileDescriptor file(memfd_create("input", 0), "input");
  file.write(std::string_view(data + 1, size - 1));
  const auto decoder = choice < 2 ? decode_matlab : decode_miniseed;
  try {
    for (const Need need : {Need::shape, Need::values})
      decoder(file, {"input", kChoices[choice]}, need);
  } catch (const Malformed&) {
  } catch (const tessel::WorldError&) {
  }
  return 0;
}
