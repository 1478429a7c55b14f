// Arrays whose elements lie at fixed strides in a file: .npy in either order, and SEG-Y's traces.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

class StridedSource : public DenseSource {
 public:
  /// Short gaps are read with the data around them, so a box of short rows takes few system calls.
  /// Reads go forward through the file.
  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override;

  std::unique_ptr<ByteSource> contents;
  std::int64_t offset = 0;
  Shape strides;  // In bytes. Every element lies within `contents`.

 private:
  Bytes buffer_;
};

/// For a format that must be decoded, a few megabytes at a time.
class BufferedSource : public DenseSource {
 public:
  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override;

 protected:
  static constexpr std::int64_t kBufferBytes = 8 << 20;

  /// A box of the file's own shape, packed. Valid until the next call.
  virtual std::span<const std::byte> elements_of(const Box& box) = 0;
};

/// Converts a box of elements from one place in memory to another. Strides are in bytes.
void convert_box(const Converter& converter, const Shape& count, const std::byte* from,
                 const Shape& from_strides, std::byte* to, const Shape& to_strides);

}  // namespace tessel::files
