#include "compiler/miscompilations.h"

#include <cstdio>
#include <sstream>
#include <string>

namespace tessel::compiler {
namespace {

constexpr std::string_view kMaskedLoad = ".MASK_LOAD";

/// Whether `test` holds for the text from some `end` back to the `start` before it.
bool any_passage(std::string_view text, std::string_view start, std::string_view end, auto test) {
  for (std::size_t at = 0; (at = text.find(end, at)) != text.npos; ++at) {
    const std::size_t from = text.rfind(start, at) + 1;  // 0 if there is none.
    if (test(text.substr(from, at - from))) return true;
  }
  return false;
}

/// The lanes' sources are listed on lines such as `#  (const_int 4 [0x4]) repeated x2`.
bool stays_within_pairs(std::string_view sources) {
  std::istringstream lines{std::string(sources)};
  int lane = 0;
  for (std::string line; lane < 8 && std::getline(lines, line);) {
    int source = 0, copies = 1;
    if (std::sscanf(line.c_str(), "# (const_int %d %*s repeated x%d", &source, &copies) < 1)
      continue;
    while (copies-- > 0)
      if (lane++ / 2 != source / 2) return false;
  }
  return lane == 8;
}

}  // namespace

bool has_masked_load(std::string_view report) { return report.find(kMaskedLoad) != report.npos; }

bool has_grouped_masked_load(std::string_view report) {
  return any_passage(report, "\n", kMaskedLoad, [](std::string_view line) {
    return line.find("vectorizing SLP node") != line.npos;
  });
}

bool has_wrong_shuffle(std::string_view assembly) {
  return any_passage(assembly, "(parallel [", "{*avx512f_vpermilpv8df",
                     [](std::string_view sources) { return !stays_within_pairs(sources); });
}

}  // namespace tessel::compiler
