#pragma once

#include <map>
#include <set>

namespace tessel::protocol {

/// For each seat, the other seats whose workers its own are waiting for.
using Waits = std::map<int, std::set<int>>;

/// The seats that may be at the end of a broken link of the workers' network, each with a weight.
///
/// A program cannot deadlock, so if all its workers wait, some message was sent and has not come.
/// Those who wait in a ring are suspects; those who merely queue behind them are not.
std::map<int, int> suspects(const Waits& waits);

}  // namespace tessel::protocol
