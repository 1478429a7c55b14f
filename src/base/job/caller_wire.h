// What passes between a resident job and the C library that calls it, so this header is C too.
//
// They share a socket, for requests and answers, and two files in memory, for arguments and
// results. Each of those holds a list of members, which ends with one that has no name. Of two
// members with one name the later counts. Both ends are of one build, so nothing here has a
// version.
#pragma once

#include <stdint.h>

/// The descriptors with which the library starts `tessel serve`.
enum { kWireSocket = 3, kWireArguments = 4, kWireResults = 5 };

enum { kWireNameBytes = 128, kWireMostDimensions = 16, kWireAlignment = 64 };

/// An argument is followed by a .npy file's bytes. A sparse one is several members, NAME/indptr and
/// so on, as in SciPy's .npz files.
struct WireMember {
  char name[kWireNameBytes];
  int64_t next;  // This and the other offsets count from the start of the file.
};

/// A record's fields are results too, called NAME.FIELD, which point into its values.
struct WireResult {
  struct WireMember member;
  int32_t kind;  // NumPy's letter: b, i, f or c, or V for a record.
  int32_t item_bytes, rank, is_declared_sparse;
  int64_t shape[kWireMostDimensions];
  int64_t values, step;  // Where the first is, and how far apart they are. The order is row-major.
  int64_t entries;       // -1 if every element is there.
  int64_t rows, columns, row_count;  // Where the entries' places are, seen as a matrix.
  int64_t description;               // NumPy's, of a record, ending in a zero byte.
};

enum WireKind {
  kWireCall,       // To the job: the name of a function, or of an input to replace.
  kWireDescribe,   // The same, but only the shapes of the arguments are wanted, as results.
  kWireInterface,  // From the job, once: its functions and inputs, in JSON.
  kWireLine,       // It printed this.
  kWireDone,       // It is ready for a request, and the results are in place.
  kWireRefused,    // It is ready, and did nothing, for this reason.
};

/// Comes before each text on the socket. A job that ends closes that, and leaves the reason on its
/// standard error.
struct WireHeading {
  int64_t kind, bytes;
};
