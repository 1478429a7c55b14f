#include "cluster/checkpoint/frozen_copy.h"

#include <algorithm>
#include <cstring>

#include "base/buffer.h"

namespace tessel::checkpoint {
namespace {

class FrozenCopy final : public CopyReader {
 public:
  explicit FrozenCopy(std::uint64_t size) : memory_(size, Contents::zeros) {}

  std::span<std::byte> bytes() const {
    return std::as_writable_bytes(std::span(memory_.data(), memory_.size()));
  }

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    if (offset > memory_.size() || into.size() > memory_.size() - offset) return false;
    std::ranges::copy(bytes().subspan(offset, into.size()), into.begin());
    return true;
  }

 private:
  Buffer memory_;
};

}  // namespace

std::unique_ptr<CopyReader> freeze(CopyReader& copy, const CheckpointId& checkpoint,
                                   OptionalParts optional) {
  std::optional<Manifest> manifest = copy.manifest(checkpoint);
  if (!manifest) return nullptr;
  std::vector<std::byte> buffer;
  std::erase_if(manifest->parts, [&](const Part& part) {
    if (!part.is_optional()) return false;
    if (optional == OptionalParts::dropped) return true;
    buffer.resize(part.bytes);
    return !copy.read_part(part, buffer);
  });
  const std::vector<Part> sources = manifest->parts;
  std::uint64_t end = Superblock::kEnd;
  for (Part& part : manifest->parts) part.offset = std::exchange(end, end + part.bytes);
  const std::string encoded = encode(*manifest);
  const Superblock superblock = Superblock::of(*manifest, encoded, end);

  auto frozen = std::make_unique<FrozenCopy>(end + encoded.size());
  const std::span<std::byte> bytes = frozen->bytes();
  std::memcpy(bytes.data(), &superblock, sizeof superblock);
  std::memcpy(bytes.data() + end, encoded.data(), encoded.size());
  for (std::size_t i = 0; i < sources.size(); ++i)
    if (!copy.read_part(sources[i], bytes.subspan(manifest->parts[i].offset))) return nullptr;
  return frozen;
}

}  // namespace tessel::checkpoint
