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
  /// What a file's plain headers say, for `inherit`. Empty if 0.2.0 made up its interval.
  static std::string plain_form_of(const InputFile& file);
  /// If that describes this array's traces, takes over their line numbers, and their interval
  /// unless one is given. Returns what its own headers now say.
  std::string inherit(const std::string& form);
  /// Brings a finished draft's headers up to date with that.
  void restate(const FileDescriptor& draft) const;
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
  Shape geometry_;  // The array's shape, or that of the cube whose traces it has.
  bool has_inherited_ = false;
};

}  // namespace tessel::files
