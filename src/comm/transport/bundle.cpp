#include "comm/transport/bundle.h"

#include <algorithm>
#include <cstring>

#include "comm/transport/message_reader.h"

namespace tessel::transport {
namespace {

struct Label {
  Tag tag;
  std::int32_t to;
  std::uint32_t bytes;
};

struct Routed : Letter {
  Rank via;
};

Tag tag_of(const Letter& letter) { return letter.message.header()->envelope.tag; }

/// Sorts the letters by `key`, and calls `visit` with each run that has the same one.
void for_each_group(std::vector<Routed>& letters, auto key, auto visit) {
  std::ranges::sort(letters, {}, [&](auto& letter) { return std::pair(key(letter), letter.to); });
  for (auto begin = letters.begin(), end = begin; begin != letters.end(); begin = end) {
    end = std::ranges::upper_bound(begin, letters.end(), key(*begin), {}, key);
    visit(std::span(begin, end));
  }
}

Buffer join(std::span<const Routed> letters, Heap& heap) {
  std::size_t bytes = 0;
  for (const Letter& letter : letters) bytes += sizeof(Label) + letter.message.size();
  Buffer joined = heap.allocate_private(bytes);
  joined.header()->envelope = {kBundleTag, letters[0].message.header()->envelope.source};
  for (std::byte* next = joined.data(); const Letter& letter : letters) {
    const Label label{tag_of(letter), letter.to, std::uint32_t(letter.message.size())};
    std::memcpy(next, &label, sizeof label);
    next = std::copy_n(letter.message.data(), label.bytes, next + sizeof label);
  }
  return joined;
}

}  // namespace

std::vector<Letter> bundle(std::vector<Letter> letters, const Placement& placement, int seat,
                           Heap& heap) {
  if (letters.size() <= 1) return letters;
  std::vector<Routed> routed;
  for (Letter& letter : letters) routed.push_back({std::move(letter)});
  letters.clear();
  for_each_group(
      routed,
      [&](const Routed& letter) {
        return std::pair(tag_of(letter), placement.machine_of(letter.to));
      },
      [&](std::span<Routed> same) {
        for (Routed& letter : same) letter.via = same[seat % same.size()].to;
      });
  for_each_group(
      routed, [](const Routed& letter) { return letter.via; },
      [&](std::span<Routed> same) {
        letters.push_back(
            {same[0].via, same.size() == 1 ? std::move(same[0].message) : join(same, heap)});
      });
  return letters;
}

void unbundle(std::span<const std::byte> bytes,
              const std::function<void(Rank, Tag, std::span<const std::byte>)>& take) {
  for (MessageReader reader(bytes, "a bundle"); !reader.is_done();) {
    const auto label = reader.take<Label>();
    take(Rank(label.to), label.tag, reader.take_bytes(label.bytes));
  }
}

}  // namespace tessel::transport
