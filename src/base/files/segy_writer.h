// SEG-Y as an output. A draft has **plain** headers, which say only what follows from the array's
// shape. If it replaces a file whose headers say more, a last pass puts its samples under those.
#pragma once

#include "base/files/intake.h"

namespace tessel::files {

/// Writes floats as IEEE float32, rounding if need be but never to infinity, and integers as int32.
class SegyWriter {
 public:
  /// `option` is empty, or `dt=MICROSECONDS`. Throws Malformed if the format cannot hold the array.
  static void expect_writable(const Declared& array, const std::string& option);
  explicit SegyWriter(const Declared& array, const std::string& option = "");

  /// Gives an empty file its size, and its text and binary headers.
  void start(const FileDescriptor& file) const;
  void write_trace_headers(const FileDescriptor& file, Share share) const;
  void write_run(const FileDescriptor& file, std::int64_t first, std::int64_t count,
                 const std::byte* elements) const;

  /// Whether it is SEG-Y whose headers are not plain.
  static bool has_others_headers(const InputFile& file);
  /// Also if they are plain, and state the sample interval of an array of this shape.
  bool keeps_headers_of(const InputFile& old) const;
  /// Of `old`, only the samples and their format change. Throws Malformed unless the array
  /// could be read from it, with the line numbers at the standard's bytes or at a reading's.
  void copy_under_headers(const FileDescriptor& draft, const InputFile& old,
                          const FileDescriptor& out, const Intakes& intakes) const;

 private:
  std::int64_t trace_offset(std::int64_t trace) const;
  std::string text_header() const;
  std::string binary_header() const;
  std::string trace_header(std::int64_t trace) const;

  const Declared& array_;
  int format_, interval_;  // In microseconds. 0 is unknown.
  std::int64_t samples_, traces_;
};

}  // namespace tessel::files
