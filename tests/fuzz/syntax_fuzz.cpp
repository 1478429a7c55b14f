// The parser alone, which takes many more inputs a second than check_fuzz, from the same corpus.
#include "front/syntax/parse.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessel;
  Sources sources;
  const FileId file = sources.add({"fuzz.tsl", std::string(data, size)});
  std::vector<Diagnostic> diagnostics;
  static_cast<void>(syntax::parse(sources, file, diagnostics));
  for (const Diagnostic& diagnostic : diagnostics) render(sources, diagnostic);
  return 0;
}
