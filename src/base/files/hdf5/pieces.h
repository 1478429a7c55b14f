// Virtual datasets of pieces that give every reader the values or an error.
//
// The library takes a source that it cannot open, because it is missing or for want of descriptors,
// for one that was never written, and gives the fill value. Nothing turns that off. So the dataset
// that the user sees shows the whole of a second one, `~pieces-HASH`, which names the pieces, and
// whose fill value the library cannot convert to any type. Values that are there never pass through
// that type: they go straight from a piece to the reader.
//
// A dataset that is copied into another file leaves the second one behind. So it also shows the
// whole of an index (`index_of`), a file among the pieces that is built in the same way:
//
//   model.h5:model -> model.h5:~pieces-HASH -----------------------------> the pieces
//                  -> index-HASH.h5:data -> index-HASH.h5:~pieces-HASH --> the pieces
//
// The library reads each mapping whose source it can open. Both give the same values or an error,
// so their order, which HDF5 does not define, cannot matter. It does read the values twice.
#pragma once

#include "base/files/hdf5/library.h"
#include "base/files/hdf5/requests.h"

namespace tessel::files {

/// Makes the second dataset, and has `creation` show it. `spoilt_type` has the shape of the real
/// type, with `unconvertible_number` for each number.
void map_pieces(hid_t file, const PlaceDataset& request, hid_t spoilt_type, hid_t creation);
Hdf5Id unconvertible_number();

/// Removes the second datasets that nothing shows any more.
void remove_unshown_pieces(hid_t file);

/// Whether a path, as `links_in` gives it, is that of a second dataset.
bool names_pieces(const std::string& path);

}  // namespace tessel::files
