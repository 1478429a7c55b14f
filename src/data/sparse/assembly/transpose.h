#pragma once

#include "data/sparse/assembly/draft.h"
#include "data/sparse/entries.h"
#include "data/sparse/locator.h"

namespace tessel::sparse {

/// Reorders nonzeros by their `addresses` in a tile of so many blocks, and otherwise as their
/// `rows` are listed. Returns a panel for each block, with a line for each address that has any.
PanelDraft transpose(Nonzeros& nonzeros, std::span<const EntryList::Run> rows, LargeVector<Address> addresses, std::int64_t blocks);

}  // namespace tessel::sparse
