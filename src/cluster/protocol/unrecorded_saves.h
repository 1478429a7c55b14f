// Saves without a record, and how a recovery finds the last of them.
//
// A job that saves many times a second would spend a tenth of its time on records. So one record
// says that later saves of its epoch may follow, and each of those is saved as soon as every holder
// has synced its copies. The copies are then the record, as in CockroachDB's parallel commits.
//
// Workers begin a save only when the one before is saved. So of the checkpoints on the disks only
// the latest is in doubt:
//
//   some tile of it is not within reach   some holder never synced it: go on from the one before
//   every tile is                         it may have been saved: go on from it
//
// In the second case it may have only one copy, or be torn by a power cut. So the new epoch's
// record says that the last save may be the one before, and its holders leave the old files as they
// are until it has saved. See tests/model/unrecorded.pml and journal/saves-without-a-record.md.
#pragma once

#include "cluster/protocol/choice.h"

namespace tessel::protocol {

/// The record, with the checkpoint from which the next epoch must begin. Its `last_save` is then
/// not `maybe_later`.
Record with_last_save(Record record, int tiles, std::span<const Candidate> candidates,
                      const Circumstances& now);

}  // namespace tessel::protocol
