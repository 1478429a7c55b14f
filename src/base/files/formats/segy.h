// SEG-Y, through segyio. A file is traces x samples, or a cube if its trace headers make one.
#pragma once

#include "base/files/formats/segy_headers.h"
#include "base/files/source.h"

namespace tessel::files {

/// Where the traces are, as the file's headers say.
struct SegyTraces {
  static constexpr std::int64_t kHeaderBytes = 3600, kTraceHeaderBytes = 240;

  SegyTraces() = default;
  /// Throws Malformed.
  explicit SegyTraces(const InputFile& file);

  std::int64_t stride() const { return header_bytes() + samples * sample.bytes; }
  std::int64_t header_bytes() const { return kTraceHeaderBytes * (1 + extra_headers); }

  Number sample;
  std::int64_t samples = 0, start = 0, end = 0, count = 0;
  std::int64_t extra_headers = 0;  // Of each trace.
  bool is_seismic_unix = false;
};

/// (lines, traces in a line, offsets), or nothing if the traces are not a regular cube.
Shape cube_of_segy(const InputFile& file);

/// Gives the file the array's dimensions if it can: (samples) for a single trace, (traces,
/// samples), or as segyio.tools.cube does, (lines, traces in a line, samples) with offsets before
/// the samples. `choices` are SegyChoices.
std::unique_ptr<DenseSource> open_segy(InputFile file, const Declared& array,
                                       const std::string& choices = "");

/// The shape that it would give, with the line numbers there.
Shape shape_of_segy(const InputFile& file, const Declared& array, const LinePlaces& places);

/// Seismic Unix has SEG-Y's traces without the file's headers: float32, in either byte order, and
/// never a cube.
std::unique_ptr<DenseSource> open_seismic_unix(InputFile file, const Declared& array,
                                               const std::string& trace_field);

}  // namespace tessel::files
