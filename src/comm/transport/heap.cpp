#include "comm/transport/heap.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/large_memory.h"
#include "base/rounding.h"

namespace tessel::transport {
namespace {

constexpr std::size_t kChoosyBytes = 8 << 10, kLargeBytes = 64 << 10;
constexpr int kReprieve = 240;
constexpr std::align_val_t kAlignment{alignof(BufferHeader)};

/// Capacities go 256, 384, 512, 768, ..., headers included.
std::size_t capacity_of(std::size_t size_class) {
  return (2 + size_class % 2) * kApart << size_class / 2;
}

std::uint32_t class_for(std::size_t capacity) {
  if (capacity <= 2 * kApart) return 0;
  const std::uint32_t even = 2 * std::bit_width((capacity - 1) / (2 * kApart));
  return capacity <= capacity_of(even - 1) ? even - 1 : even;
}

/// What the note of a spilled message holds.
struct Spilled {
  std::uint64_t place = 0, capacity = 0, bytes = 0;
};

std::size_t page_bytes() { return sysconf(_SC_PAGESIZE); }

void drop_pages_within(BufferHeader* buffer, std::size_t capacity) {
  const std::size_t page = page_bytes();
  const auto start = reinterpret_cast<std::uintptr_t>(buffer);
  const std::uintptr_t first = round_up(start, page), last = (start + capacity) / page * page;
  if (first < last) madvise(reinterpret_cast<void*>(first), last - first, MADV_REMOVE);
}

BufferHeader* stamp(void* memory, std::size_t bytes, int owner, std::uint32_t size_class) {
  return new (memory)
      BufferHeader{.bytes = bytes, .holders = 1, .owner = owner, .size_class = size_class};
}

}  // namespace

void Buffer::drop() {
  std::atomic<std::uint32_t>& holders = header_->holders;
  if (holders.load(std::memory_order_acquire) != 1 && holders.fetch_sub(1) != 1) return;
  heap_->free(header_);
}

Heap::Heap(const SharedMemory& memory, int seat)
    : shared_header_(*reinterpret_cast<SharedHeader*>(memory.data())),
      shared_bytes_(memory.size()),
      file_(fcntl(memory.descriptor(), F_DUPFD_CLOEXEC, 0), "the workers' shared memory"),
      seat_(seat) {}

Buffer Heap::allocate_shared(std::size_t bytes, int reader) {
  if (bytes > shared_bytes_) throw std::bad_alloc();
  const std::uint32_t size_class = class_for(sizeof(BufferHeader) + bytes);
  SizeClass& same = classes_[size_class];
  const bool is_choosy = bytes >= kChoosyBytes;
  if (is_choosy || same.free.size() == same.trimmed) collect_returned();
  if (same.free.empty()) same.free.push_back({cut(capacity_of(size_class)), reader});
  if (is_choosy) {
    const auto mapped = std::span(same.free).subspan(same.trimmed);
    const auto known = std::ranges::find(mapped, reader, &Spare::reader);
    if (known != mapped.end()) std::rotate(known, known + 1, mapped.end());
  }
  if (same.free.size() == same.trimmed) same.reprieve = kReprieve;
  BufferHeader* memory = same.free.back().buffer;
  same.free.pop_back();
  same.trimmed = std::min(same.trimmed, same.free.size());
  same.idle = std::min(same.idle, same.free.size());
  stamp(memory, bytes, seat_, size_class)->reader = reader;
  return {*this, memory};
}

Buffer Heap::allocate_private(std::size_t bytes) {
  const std::size_t room = sizeof(BufferHeader) + bytes;
  void* const memory = bytes < kLeastLargeBytes ? operator new(room, kAlignment)
                                                : allocate_large(room, Contents::anything);
  return {*this, stamp(memory, bytes, -1, 0)};
}

bool Heap::has_room_for(std::size_t bytes) {
  if (bytes < kChoosyBytes) return true;
  if (bytes > shared_bytes_) return false;
  const std::uint32_t size_class = class_for(sizeof(BufferHeader) + bytes);
  if (!classes_[size_class].free.empty()) return true;
  collect_returned();
  // Others may be cutting too, so each counts on no more than its share of the other half.
  const std::uint64_t capacity = capacity_of(size_class), half = shared_bytes_ / 2;
  return !classes_[size_class].free.empty() || (shared_header_.heap_end + capacity <= half &&
                                                2 * capacity * shared_header_.seats <= half);
}

/// A note keeps its place in the file for good, and so comes back with it to be used again.
Buffer Heap::spill(const Buffer& message) {
  const std::uint32_t size_class = class_for(sizeof(BufferHeader) + message.size());
  std::vector<Spare>& free = classes_[kClasses + size_class].free;
  collect_returned();
  if (free.empty()) {
    const std::uint64_t capacity = round_up(capacity_of(size_class), page_bytes());
    const std::uint64_t place = shared_bytes_ + shared_header_.spilled_bytes.fetch_add(capacity);
    rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
    getrlimit(RLIMIT_FSIZE, &limit);
    if (place + capacity > limit.rlim_cur) throw std::bad_alloc();
    free.push_back({cut(capacity_of(0)), 0});
    new (free.back().buffer + 1) Spilled{.place = place, .capacity = capacity};
  }
  Buffer note(*this, stamp(free.back().buffer, sizeof(Spilled), seat_, kClasses + size_class));
  free.pop_back();
  Spilled& spilled = note.as<Spilled>()[0];
  spilled.bytes = message.size();
  note.header()->envelope = message.header()->envelope;
  file_.write_at(spilled.place, message.bytes());
  return note;
}

Buffer Heap::receive(BufferHeader* buffer) {
  Buffer note(*this, buffer);
  if (buffer->size_class < kClasses) return note;
  const Spilled& spilled = note.as<Spilled>()[0];
  Buffer message = allocate_private(spilled.bytes);
  message.header()->envelope = buffer->envelope;
  file_.read_at(spilled.place, message.bytes());
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, spilled.place,
            spilled.capacity);
  return message;
}

void Heap::free(BufferHeader* buffer) {
  if (buffer->owner < 0 && buffer->bytes >= kLeastLargeBytes) {
    free_large(buffer, sizeof(BufferHeader) + buffer->bytes);
  } else if (buffer->owner < 0) {
    operator delete(buffer, kAlignment);
  } else if (buffer->owner == seat_) {
    classes_[buffer->size_class].free.push_back({buffer, buffer->reader});
  } else {
    shared_header_.seat(buffer->owner).returned.push(shared_header_.base(), buffer);
  }
}

void Heap::trim() {
  collect_returned();
  for (std::size_t size_class = class_for(kLargeBytes); size_class < kClasses; ++size_class) {
    SizeClass& same = classes_[size_class];
    if (same.reprieve > 0 && --same.reprieve > 0) continue;
    for (; same.trimmed < same.idle; ++same.trimmed)
      drop_pages_within(same.free[same.trimmed].buffer, capacity_of(size_class));
    same.idle = same.free.size();
  }
}

void Heap::collect_returned() {
  shared_header_.seat(seat_).returned.drain(shared_header_.base(),
                                            [&](BufferHeader* buffer) { free(buffer); });
}

BufferHeader* Heap::cut(std::size_t capacity) {
  const std::uint64_t offset = shared_header_.heap_end.fetch_add(capacity);
  if (offset + capacity > shared_bytes_) throw std::bad_alloc();
  return reinterpret_cast<BufferHeader*>(shared_header_.base() + offset);
}

}  // namespace tessel::transport
