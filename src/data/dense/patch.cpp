#include "data/dense/patch.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include <emmintrin.h>
namespace tessel::dense {
bool past_caches = false;
namespace {
void stream(const char* from, char* to, std::size_t bytes, std::int64_t ahead) {
  const std::size_t head = -std::uintptr_t(to) % 64;
  std::memcpy(to, from, head);
  std::size_t at = head;
  for (; at + 64 <= bytes; at += 64) {
    __builtin_prefetch(from + at + ahead);
#pragma GCC unroll 4
    for (int k = 0; k < 64; k += 16) _mm_stream_si128((__m128i*)(to + at + k), _mm_loadu_si128((const __m128i*)(from + at + k)));
  }
  std::memcpy(to + at, from + at, bytes - at);
}

/// One loop of a copy, with steps in bytes.
struct Loop {
  std::int64_t count, from_step, to_step;
};

/// A fixed `Bytes` lets the compiler copy short runs without a call.
template <std::size_t Bytes>
void copy_runs(const char* from, char* to, const Loop& loop, std::size_t bytes = Bytes) {
  for (std::int64_t i = 0; i < loop.count; ++i)
    std::memcpy(to + i * loop.to_step, from + i * loop.from_step, Bytes ? Bytes : bytes);
}

/// `loops` is innermost first.
void copy_nest(const char* from, char* to, const Loop* loops, int depth, std::size_t run_bytes) {
  if (depth == 0) {
    std::memcpy(to, from, run_bytes);
    return;
  }
  const Loop& loop = loops[depth - 1];
  if (depth > 1) {
    for (std::int64_t i = 0; i < loop.count; ++i)
      copy_nest(from + i * loop.from_step, to + i * loop.to_step, loops, depth - 1, run_bytes);
  } else if (past_caches && run_bytes >= 256) {
    for (std::int64_t i = 0; i < loop.count; ++i) stream(from + i * loop.from_step, to + i * loop.to_step, run_bytes, loop.from_step);
    _mm_sfence();
  } else if (run_bytes == 4) {
    copy_runs<4>(from, to, loop);
  } else if (run_bytes == 8) {
    copy_runs<8>(from, to, loop);
  } else if (run_bytes == 16) {
    copy_runs<16>(from, to, loop);
  } else {
    copy_runs<0>(from, to, loop, run_bytes);
  }
}

/// Cuts `box` into boxes of at most `most` elements, and visits those in row-major order.
void for_each_half(const Box& box, std::int64_t most, const auto& visit) {
  if (box.size() <= most) return visit(box);
  int d = 0;
  while (box.extent(d) == 1) ++d;
  Box first = box, second = box;
  first.high[d] = second.low[d] = box.low[d] + box.extent(d) / 2;
  for_each_half(first, most, visit);
  for_each_half(second, most, visit);
}

/// Visits the elements of `box` in row-major order: long rows where they lie, or else small boxes,
/// each with a buffer of its size.
void for_each_run(const Patch& patch, const Box& box, std::size_t run_bytes, const auto& take_row,
                  const auto& take_box) {
  if (box.empty() || patch.element_bytes == 0) return;
  const int last = box.rank - 1;
  const std::size_t row_bytes = last < 0 ? 0 : box.extent(last) * patch.element_bytes;
  if (row_bytes >= run_bytes / 16 && patch.step[last] == 1) {
    return for_each_row(box, [&](const Point& row) {
      take_row(std::span(reinterpret_cast<std::byte*>(patch.at(row)), row_bytes));
    });
  }
  const auto most = std::clamp<std::int64_t>(run_bytes / patch.element_bytes, 1, box.size());
  std::vector<std::byte> run(most * patch.element_bytes);
  for_each_half(box, most, [&](const Box& half) {
    take_box(half, std::span(run).first(half.size() * patch.element_bytes));
  });
}

constexpr Point kForwards = {1, 1, 1, 1, 1, 1};

}  // namespace

Patch Patch::packed(const void* data, const Box& box, std::size_t element_bytes) {
  Patch patch{.element_bytes = std::int64_t(element_bytes)};
  std::int64_t step = 1;
  for (int d = box.rank - 1; d >= 0; --d) {
    patch.step[d] = step;
    step *= box.extent(d);
  }
  patch.origin = std::uintptr_t(data) - std::uintptr_t(patch.at(box.low));
  return patch;
}

void copy(const Patch& from, const Point& first, const Point& direction, const Patch& to,
          const Box& box) {
  if (box.empty() || to.element_bytes == 0) return;
  Loop loops[kMaxRank];
  int depth = 0;
  std::int64_t run_bytes = to.element_bytes;
  for (int d = box.rank - 1; d >= 0; --d) {
    const Loop loop{box.extent(d), from.step[d] * direction[d] * to.element_bytes,
                    to.step[d] * to.element_bytes};
    if (loop.count == 1) continue;
    if (depth == 0 && loop.from_step == run_bytes && loop.to_step == run_bytes)
      run_bytes *= loop.count;
    else
      loops[depth++] = loop;
  }
  copy_nest(from.at(first), to.at(box.low), loops, depth, run_bytes);
}

void copy(const Patch& from, const Patch& to, const Box& box) {
  copy(from, box.low, kForwards, to, box);
}

void pack(const Patch& from, const Box& box, void* to) {
  copy(from, Patch::packed(to, box, from.element_bytes), box);
}

void unpack(const void* from, const Patch& to, const Box& box) {
  copy(Patch::packed(from, box, to.element_bytes), to, box);
}

void pack(const Patch& from, const Box& box, std::size_t run_bytes, const ByteSink& sink) {
  for_each_run(from, box, run_bytes, sink, [&](const Box& half, std::span<std::byte> run) {
    pack(from, half, run.data());
    sink(run);
  });
}

void unpack(const ByteSource& source, std::size_t run_bytes, const Patch& to, const Box& box) {
  for_each_run(to, box, run_bytes, source, [&](const Box& half, std::span<std::byte> run) {
    source(run);
    unpack(run.data(), to, half);
  });
}

void fill(const Patch& to, const Box& box, const void* value) {
  copy(Patch{.origin = std::uintptr_t(value), .element_bytes = to.element_bytes}, to, box);
}

}  // namespace tessel::dense
