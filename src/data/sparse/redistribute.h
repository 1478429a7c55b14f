// Deals entries to tiles. It only packs and unpacks them: collectives::all_to_all takes them there.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"
#include "data/sparse/entries.h"

namespace tessel::sparse {

/// Sends each entry of `lists`, taken one list after another, to its bin in `bins`. Every tile has
/// `bins_per_tile` consecutive bins. Returns this worker's bins. Within a bin, entries keep the
/// order of their senders' ranks and then of the lists, so the number of workers does not show.
std::vector<EntryList> redistribute(collectives::Team& team, std::vector<EntryList> lists,
                                    Bins bins, int bins_per_tile = 1);
std::vector<EntryList> redistribute(collectives::Team& team, EntryList list, Bins tiles);

}  // namespace tessel::sparse
