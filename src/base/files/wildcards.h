// Matching text against `*`, `?` and `[...]`.
#pragma once

#include <string_view>

namespace tessel::files {

/// As `fnmatch` with those `flags`, but a letter of UTF-8 counts as one, in any locale.
bool matches_wildcards(std::string_view pattern, std::string_view text, int flags);

}  // namespace tessel::files
