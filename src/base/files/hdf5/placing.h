// Gives a dataset its place in a draft. It calls the library, so it belongs in a Sandbox.
//
// Only the named dataset changes, and it keeps what the file says about it: its attributes, its
// dimensions, and the references to it. Where that cannot be, this throws Malformed.
#pragma once

#include "base/files/hdf5/requests.h"

namespace tessel::files {

std::optional<std::int64_t> place_dataset(PlaceDataset request, bool may_lengthen = true);

/// Shows `visit` the packed elements of the request's file of values, a few megabytes at a time.
void visit_values(const PlaceDataset& request,
                  const std::function<void(const Box&, std::span<const std::byte>)>& visit);

/// As `mark_as_if_merged` in hdf5.h.
void mark_like(const PlaceDataset& draft, const std::string& old_path);

/// As `would_lose_by_pieces` there.
bool is_more_than_values(const Location& old);

}  // namespace tessel::files
