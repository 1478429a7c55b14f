// SEG-Y, through segyio. A file is traces x samples, or a cube if its trace headers make one.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// (lines, traces in a line, offsets), or nothing if the traces are not a regular cube.
Shape cube_of_segy(const InputFile& file);

/// Gives the file the array's dimensions if it can: (samples) for a single trace, (traces,
/// samples), or as segyio.tools.cube does, (lines, traces in a line, samples) with offsets before
/// the samples. `choices` are SegyChoices.
std::unique_ptr<DenseSource> open_segy(InputFile file, const Declared& array,
                                       const std::string& choices = "");

/// Seismic Unix has SEG-Y's traces without the file's headers: float32, in either byte order, and
/// never a cube.
std::unique_ptr<DenseSource> open_seismic_unix(InputFile file, const Declared& array,
                                               const std::string& trace_field);

/// Writes floats as IEEE float32, rounding if need be but never to infinity, and integers as int32.
class SegyWriter {
 public:
  /// Throws Malformed if the format cannot hold the array.
  static void expect_writable(const Declared& array);
  explicit SegyWriter(const Declared& array);

  /// Gives an empty file its size, and its text and binary headers.
  void start(const std::string& path) const;
  void write_trace_headers(const FileDescriptor& file, Share share) const;
  void write_run(const FileDescriptor& file, std::int64_t first, std::int64_t count,
                 const std::byte* elements) const;

 private:
  std::int64_t trace_offset(std::int64_t trace) const;

  const Declared& array_;
  int format_;
  std::int64_t samples_, traces_;
};

}  // namespace tessel::files
