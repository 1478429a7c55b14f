#include "cluster/node/submitter/streams.h"

#include <fcntl.h>

#include <cstring>

#include "base/encoding.h"
#include "base/files/hdf5/hdf5.h"
#include "cluster/node/submitter/in_shares.h"

namespace tessel::node {
namespace {

/// It packs the next part while the submitter writes the last.
class Stream final : public job::OutputStream {
 public:
  explicit Stream(std::unique_ptr<Call> call) : call_(std::move(call)) {}

  void write_at(std::int64_t offset, std::span<const std::byte> bytes) override {
    constexpr std::size_t kLeastPartBytes = 256 << 10;
    const Extent extent{offset, std::ssize(bytes)};
    part_.append(reinterpret_cast<const char*>(&extent), sizeof extent);
    part_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (part_.size() >= kLeastPartBytes) send();
  }

  void flush() override {
    if (!part_.empty()) send();
    await_request();
  }

  std::uint64_t finish() override {
    call_->send(kWhole);
    const auto hash = encoding::decode<std::uint64_t>(call_->answer().text);
    if (!hash) throw NoAnswer("its answer is malformed");
    return *hash;
  }

 private:
  void await_request() {
    if (std::exchange(is_asked_, true) || call_->is_asked()) return;
    call_->answer();
    throw NoAnswer("it wants no more");
  }

  void send() {
    await_request();
    call_->send(part_);
    part_.clear();
    is_asked_ = false;
  }

  std::unique_ptr<Call> call_;
  std::string part_;
  bool is_asked_ = true;
};

}  // namespace

std::unique_ptr<job::OutputStream> stream_over(std::unique_ptr<Call> call) {
  return std::make_unique<Stream>(std::move(call));
}

ArrivingFile::ArrivingFile(const std::string& path, const Heading& heading)
    : draft_(path, {.shown = heading.file.path}),
      dataset_(heading.location.dataset),
      is_netcdf_(files::is_netcdf({path})),
      bytes_(heading.file.bytes) {
  fallocate(draft_.file().get(), 0, 0, bytes_);  // Only a hint.
}

void ArrivingFile::take(std::string_view part) {
  constexpr std::int64_t kLongExtentBytes = 64 << 10;
  while (!part.empty()) {
    Extent extent{-1};
    if (part.size() >= sizeof extent) std::memcpy(&extent, part.data(), sizeof extent);
    if (extent.offset < 0 || std::size_t(extent.bytes) > part.size() - sizeof extent ||
        extent.offset > bytes_ - extent.bytes)
      throw WorldError("a part of it is malformed");
    draft_.file().write_at(extent.offset,
                           std::as_bytes(std::span(part.substr(sizeof extent, extent.bytes))));
    // The disk works while the rest arrives, so little is left for the sync.
    if (extent.bytes >= kLongExtentBytes)
      sync_file_range(draft_.file().get(), extent.offset, extent.bytes, SYNC_FILE_RANGE_WRITE);
    arrived_ += extent.bytes;
    part.remove_prefix(sizeof extent + extent.bytes);
  }
}

std::uint64_t ArrivingFile::finish() {
  if (arrived_ != bytes_) throw WorldError("not all of it has arrived");
  const auto hash_share = [this](files::Share share) {
    if (dataset_.empty()) return files::hash_share(draft_.path(), share);
    return files::hash_as_staged({draft_.path(), dataset_}, is_netcdf_, share);
  };
  const std::uint64_t hash = in_shares(bytes_, hash_share, std::plus());
  draft_.file().sync();  // Only this descriptor is sure to hear of a write that has failed.
  draft_.publish();
  return hash;
}

}  // namespace tessel::node
