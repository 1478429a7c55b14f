// An output that goes from the workers' memory to the submitter's disk, and is stored nowhere
// between.
#pragma once

#include "base/files/writer.h"
#include "base/job/host.h"
#include "comm/collectives/team.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Whether the format has all the elements in one stretch of the file.
bool can_be_streamed(files::Format format);

/// Rank 0 makes the file with a hole for the elements, and sends what is around that. Then the
/// workers send their own tiles, a few at a time; short runs are first gathered into long ones.
/// Collective. Only rank 0's `write` and `options` count.
///
/// Returns the hash that the submitter found, or nothing if anything failed. The file must then be
/// made whole and delivered, which can be tried again and needs only rank 0 to reach the submitter.
std::optional<std::uint64_t> stream_output(collectives::Team& team, job::Host& host,
                                           job::Output write, const files::Location& location,
                                           const files::Declared& declared, const Array& array,
                                           const files::DraftOptions& options);

}  // namespace tessel::dense
