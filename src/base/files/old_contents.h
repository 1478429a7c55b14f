// A write keeps all else that its file held, or is refused. HDF5 files are merged (hdf5/placing.h),
// and SEG-Y keeps its headers (segy_writer.h). Any other file is replaced whole, so these throw a
// UserError if that would lose something. `old` is the file that is there, if any, perhaps on loan.
#pragma once

#include <optional>

#include "base/files/input_file.h"
#include "base/files/intake.h"
#include "base/files/location.h"
#include "base/files/shapes.h"
#include "base/files/tables/update.h"

namespace tessel::files {

/// Nothing unless it is a regular file of at least that size, which may be read.
std::optional<InputFile> open_old(const Location& old, std::int64_t least_bytes = 1);

/// Refuses a file of named arrays that the output cannot be added to, as from `numpy.savez`.
void expect_no_other_arrays(const Location& output, const Location& old);

/// For a file that the program has read. Refuses an array that lacks one of its fields, or has no
/// room for what a reading left out. Returns its element, in which a tuple has the file's names.
Type expect_whole_update(const Location& output, const Declared& array, const Intakes& intakes);
/// Refuses one that lacks a table's column, and gives the form that the table keeps.
TableForm form_to_keep(const Location& output, const Declared& array,
                       const std::optional<Location>& old, const Intakes& intakes);

/// `earlier` is the array that the job last wrote to that file, if that is known.
void expect_one_array_in_npz(const Location& output, const std::string& earlier);

/// For the publisher, which may be the first to see the old file.
void expect_nothing_lost(const std::string& target, const std::string& shown,
                         const FileDescriptor& candidate);

}  // namespace tessel::files
