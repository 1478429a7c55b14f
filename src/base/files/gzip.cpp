#include "base/files/gzip.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>

#include "base/errors.h"

namespace tessel::files {
namespace {

using Stream = std::unique_ptr<gzFile_s, decltype(&gzclose)>;

constexpr int kPieceBytes = 256 << 10;

Stream open_stream(const FileDescriptor& file) {
  FileDescriptor own(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), file.name());
  if (!own || lseek(own.get(), 0, SEEK_SET) < 0) throw_errno("cannot read " + file.name());
  Stream stream(gzdopen(own.get(), "rb"), gzclose);
  if (!stream) throw_errno("cannot read " + file.name());
  own.release();
  return stream;
}

class GzipBytes : public ByteSource {
 public:
  explicit GzipBytes(FileDescriptor file) : file_(std::move(file)), stream_(open_stream(file_)) {
    gzbuffer(stream_.get(), kPieceBytes);
    while (extend_window()) drop_before(end_);
    size_ = end_;
  }

  std::int64_t size() const override { return size_; }
  bool seeks_cheaply() const override { return false; }

  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    if (offset < begin()) {
      if (gzrewind(stream_.get()) < 0) throw_errno("cannot read " + file_.name());
      window_.clear();
      end_ = 0;
    }
    while (!into.empty()) {
      const auto piece = into.first(std::min<std::size_t>(into.size(), kPieceBytes));
      while (end_ < offset + std::ssize(piece)) {
        drop_before(std::min(offset, end_));
        if (!extend_window()) throw Malformed("it has become shorter while it was read");
      }
      std::copy_n(window_.begin() + (offset - begin()), piece.size(), piece.begin());
      offset += piece.size();
      into = into.subspan(piece.size());
    }
  }

 private:
  std::int64_t begin() const { return end_ - window_.size(); }
  void drop_before(std::int64_t offset) {
    window_.erase(window_.begin(), window_.begin() + (offset - begin()));
  }

  bool extend_window() {
    const std::size_t kept = window_.size();
    window_.resize(kept + kPieceBytes);
    const int count = gzread(stream_.get(), &window_[kept], kPieceBytes);
    int error = Z_OK;
    gzerror(stream_.get(), &error);
    if (error == Z_ERRNO) throw_errno("cannot read " + file_.name());
    if (error != Z_OK)
      throw Malformed("expected a whole gzip file, but found it truncated or damaged");
    window_.resize(kept + count);
    end_ += count;
    return count > 0;
  }

  FileDescriptor file_;
  Stream stream_;
  Bytes window_;  // What was decompressed last, up to `end_`.
  std::int64_t end_ = 0, size_ = 0;
};

}  // namespace

bool is_gzip(const InputFile& file) {
  std::string head(std::min<std::int64_t>(file.size(), 3), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(head)));
  return head == "\x1f\x8b\x08";
}

std::string gzip_head(const InputFile& file, int bytes) {
  std::string head(bytes, '\0');
  head.resize(
      std::max(0, gzread(open_stream(file.descriptor(kPieceBytes)).get(), head.data(), bytes)));
  return head;
}

std::unique_ptr<ByteSource> gzip_contents(const InputFile& file) {
  return std::make_unique<GzipBytes>(file.descriptor(file.size()));
}

}  // namespace tessel::files
