// The draft of a sparse output is three .npy files end to end: rows, columns and values. Any
// process can write any stretch of those, which neither text nor a checksummed archive would allow.
#pragma once

#include "base/file.h"
#include "base/files/shapes.h"
#include "base/files/source.h"

namespace tessel::files {

class SparseDraft {
 public:
  /// Throws Malformed if the formats cannot hold the array.
  static void expect_writable(const Declared& array);
  SparseDraft(const Declared& array, std::int64_t entries);

  void start(const FileDescriptor& draft) const;
  void write(const FileDescriptor& draft, std::int64_t first, const Entries& entries) const;

  /// These stream the finished draft into the real format, on one process, in bounded memory.
  void copy_to_npz(const std::string& draft, const std::string& path) const;
  /// It keeps the comments of the file that it updates, if there is one.
  void copy_to_matrix_market(const FileDescriptor& draft, const FileDescriptor& out,
                             ByteSource* old) const;

 private:
  struct Column {
    std::string name, header;
    std::int64_t start, item_bytes;
    std::int64_t offset_of(std::int64_t entry) const {
      return start + header.size() + entry * item_bytes;
    }
  };

  const Declared& array_;
  std::int64_t entries_;
  std::vector<Column> columns_;
};

}  // namespace tessel::files
