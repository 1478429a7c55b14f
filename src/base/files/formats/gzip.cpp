#include "base/files/formats/gzip.h"

#include <zlib.h>

#include <algorithm>

#include "base/errors.h"

namespace tessel::files {
namespace {

constexpr int kPieceBytes = 256 << 10;

/// Decompresses one member after another, up to the file's very end. zlib's own gzread ignores
/// whatever follows a member if that does not begin as another does.
class Inflater {
 public:
  explicit Inflater(const FileDescriptor& file) : file_(file), size_(file.size()) {
    constexpr int kOnlyGzip = 16;
    if (inflateInit2(&stream_, kOnlyGzip + MAX_WBITS) != Z_OK) throw std::bad_alloc();
  }
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;
  ~Inflater() { inflateEnd(&stream_); }

  /// Returns how many bytes it has filled: all, unless it has met the end or damage.
  std::size_t read(std::span<std::byte> into) {
    stream_.next_out = reinterpret_cast<Bytef*>(into.data());
    stream_.avail_out = into.size();
    while (stream_.avail_out > 0 && !is_damaged()) {
      if (stream_.avail_in == 0) refill();
      if (state_ == Z_STREAM_END && stream_.avail_in == 0) break;
      if (state_ == Z_STREAM_END) inflateReset(&stream_);
      state_ = inflate(&stream_, Z_NO_FLUSH);
    }
    return into.size() - stream_.avail_out;
  }

  bool is_damaged() const { return state_ != Z_OK && state_ != Z_STREAM_END; }

 private:
  void refill() {
    input_.resize(std::min<std::int64_t>(size_ - offset_, kPieceBytes));
    file_.read_at(offset_, input_);
    offset_ += std::ssize(input_);
    stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
    stream_.avail_in = input_.size();
  }

  const FileDescriptor& file_;
  std::int64_t size_, offset_ = 0;
  Bytes input_;
  z_stream stream_{};
  int state_ = Z_OK;
};

class GzipBytes : public ByteSource {
 public:
  explicit GzipBytes(FileDescriptor file) : file_(std::move(file)), stream_(file_) {
    while (extend_window()) drop_before(end_);
    size_ = end_;
  }

  std::int64_t size() const override { return size_; }
  bool seeks_cheaply() const override { return false; }

  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    if (offset < begin()) {
      stream_.emplace(file_);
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
    const auto count = std::int64_t(stream_->read(std::span(window_).subspan(kept)));
    if (stream_->is_damaged())
      throw Malformed("expected a whole gzip file, but found it truncated or damaged");
    window_.resize(kept + count);
    end_ += count;
    return count > 0;
  }

  FileDescriptor file_;
  std::optional<Inflater> stream_;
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
  const FileDescriptor start = file.descriptor(kPieceBytes);
  head.resize(Inflater(start).read(std::as_writable_bytes(std::span(head))));
  return head;
}

std::unique_ptr<ByteSource> gzip_contents(const InputFile& file) {
  return std::make_unique<GzipBytes>(file.descriptor(file.size()));
}

}  // namespace tessel::files
