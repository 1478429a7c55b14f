// Signs, in GCC's own reports, that it has met one of its known bugs and made wrong code. No
// spelling of a kernel is safe from these, and the flags that avoid them are too slow for every
// unit. So a unit that shows a sign is built again, with the flag.
#pragma once

#include <string_view>

namespace tessel::compiler {

/// Given what `-fdump-tree-vect` wrote. If not, there is no need for the longer report below.
bool has_masked_load(std::string_view report);

/// Given what `-fdump-tree-vect-details` wrote. GCC's bug 114375, in releases before 13.3: when it
/// vectorises several conditional loads as one, such as both parts of a complex number, it forgets
/// to put them in the order of their use.
bool has_grouped_masked_load(std::string_view report);

/// Given assembly that was written with `-dP`. GCC 11 and 12 use `vpermilpd`, which only shuffles
/// within pairs, for some shuffles of eight doubles that leave a pair, such as {1,1,2,4,4,5,7,7}.
bool has_wrong_shuffle(std::string_view assembly);

}  // namespace tessel::compiler
