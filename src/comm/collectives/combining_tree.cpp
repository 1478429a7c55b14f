#include "comm/collectives/combining_tree.h"

#include <algorithm>
#include <cstring>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace tessel::collectives {
namespace {

using transport::prefetch;

constexpr int kArity = 4;
constexpr std::size_t kSliceBytes = 256;

/// Cuts seats where their ranks are multiples of a power of 4. With the usual numbers of tiles each
/// child then brings just one node of the fixed tree.
std::vector<Run> children_of(Run seats, Rank first_rank) {
  const int first = first_rank + seats.begin, last = first_rank + seats.end - 1;
  int block = 1;
  while (last / block - first / block >= kArity) block *= kArity;
  std::vector<Run> children;
  for (int begin = seats.begin; begin < seats.end; begin = children.back().end)
    children.push_back({begin, std::min(seats.end, begin + block - (first_rank + begin) % block)});
  return children;
}

/// Other cores hold the lines of `to`, which is aligned to 16. An ordinary store would wait to take
/// each from them.
void copy_past_caches(std::byte* to, const std::byte* from, std::size_t bytes) {
  std::size_t done = 0;
#ifdef __x86_64__
  for (; done + sizeof(__m128i) <= bytes; done += sizeof(__m128i))
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + done),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + done)));
  _mm_sfence();
#endif
  std::memcpy(to + done, from + done, bytes - done);
}

}  // namespace

/// Says where some bytes are, once they are ready.
struct alignas(128) CombiningTree::Notice {
  std::atomic<std::uint64_t> round;
  std::uint64_t offset;
};

struct alignas(128) CombiningTree::Vertex {
  std::atomic<std::uint64_t> arrivals;
  std::uint64_t forests[kArity];
};

/// Followed by a vertex and three notices for each seat.
struct CombiningTree::Board {
  Notice forest;

  static std::size_t bytes_for(std::size_t seats) {
    return sizeof(Board) + seats * (sizeof(Vertex) + 3 * sizeof(Notice));
  }
  Vertex* vertices() { return reinterpret_cast<Vertex*>(this + 1); }
  Notice* own_forests(std::size_t seats) { return reinterpret_cast<Notice*>(vertices() + seats); }
  Notice* combined_slices(std::size_t seats) { return own_forests(seats) + seats; }
  Notice* results(std::size_t seats) { return combined_slices(seats) + seats; }
};

CombiningTree::CombiningTree(transport::Endpoint& endpoint, const Ownership& ownership,
                             const TreeFold& own_fold)
    : endpoint_(endpoint),
      ownership_(ownership),
      leader_(endpoint.rank() - endpoint.seat()),
      seats_(endpoint.seats()),
      seat_(endpoint.seat()),
      own_fold_(own_fold) {
  const transport::Tag tag = endpoint.new_tag();
  std::uint64_t offset;
  if (seat_ == 0) {
    const std::size_t bytes = alignof(Board) + Board::bytes_for(seats_);
    std::memset(reserve(board_memory_, bytes), 0, bytes);
    offset = (endpoint.offset_of(board_memory_.data()) / alignof(Board) + 1) * alignof(Board);
    for (Rank rank = leader_ + 1; rank < leader_ + seats_; ++rank)
      endpoint.send(rank, tag, std::as_bytes(std::span(&offset, 1)));
  } else {
    offset = endpoint.receive(leader_, tag, sizeof offset).as<std::uint64_t>()[0];
  }
  board_ = reinterpret_cast<Board*>(endpoint.at(offset));
  plan_levels();
}

// Slower workers may still be reading these, so they are never used again.
CombiningTree::~CombiningTree() {
  for (transport::Buffer* buffer : {&board_memory_, &slice_registers_, &result_}) buffer->release();
  for (Level& level : levels_) level.registers.release();
}

bool CombiningTree::arrive(const Packing& packing, std::span<const Slice> lanes) {
  ++round_;
  std::byte* own = reserve(own_, own_fold_.registers() * packing.bytes());
  sharing_ = seats_ > 1 && !endpoint_.is_crowded() && is_worth_slicing(packing);
  if (sharing_ && packing.count() == 1 && ownership_.tiles_of(endpoint_.rank()).size() == 1)
    copy_past_caches(own, packing.field(0).states, packing.field(0).bytes());
  else
    packing.fold_tiles(own_fold_, own);

  if (!sharing_) {
    if (const std::byte* forest = climb(packing, own)) post(board_->forest, forest);
    return false;
  }
  post(board_->own_forests(seats_)[seat_], own);
  if (!everyone_) {
    std::vector<Forest> forests;
    for (int seat = 0; seat < seats_; ++seat) forests.push_back(forest_of({seat, seat + 1}));
    everyone_.emplace(forests, ownership_.tiles());
  }
  if (lanes.empty())
    cut_into_slices(packing, seats_, kSliceBytes, slices_);
  else
    slices_.assign(lanes.begin(), lanes.end());
  forests_.assign(seats_, nullptr);
  return !slices_of(slices_, seat_).empty();
}

/// It asks for each seat's states as soon as they are posted, so only the last seat's are missed.
bool CombiningTree::try_to_help(const Packing& packing) {
  const std::span mine = slices_of(slices_, seat_);
  const std::size_t first = mine.front().offset, end = mine.back().offset + mine.back().bytes;
  const Notice* const notices = board_->own_forests(seats_);
  bool all_are_here = true;
  for (int seat = 0; seat < seats_; ++seat) {
    if (forests_[seat] != nullptr) continue;
    if (notices[seat].round.load(std::memory_order_acquire) != round_) {
      all_are_here = false;
      continue;
    }
    forests_[seat] = endpoint_.at(notices[seat].offset);
    for (const auto [from, node] :
         std::ranges::equal_range(everyone_->origins, seat, {}, &Merge::Origin::forest))
      prefetch({forests_[seat] + node * packing.bytes() + first, end - first});
  }
  if (!all_are_here) return false;
  std::byte* registers = reserve(slice_registers_, everyone_->fold.registers() * packing.bytes());
  for (const Slice& slice : mine) {
    packing.merge(*everyone_, forests_.data(), registers, slice.field, slice.parts);
    count_read(everyone_->origins.size() * slice.bytes);
  }
  post(board_->combined_slices(seats_)[seat_], registers);
  return true;
}

/// If the fields are sliced, a lane is the slice that this worker has combined itself.
bool CombiningTree::has_forest() const {
  return sharing_ || board_->forest.round.load(std::memory_order_acquire) == round_;
}

const std::byte* CombiningTree::forest(const Packing& packing, std::span<const Slice> wanted,
                                       const Packing& part) {
  collected_.resize(std::max(collected_.size(), nodes() * part.bytes()));
  targets_.clear();
  for (const Slice& slice : wanted)
    targets_.push_back({slice.offset, slice.bytes, &collected_[part.offset(targets_.size())]});
  collect_forest(packing, part.bytes());
  return collected_.data();
}

void CombiningTree::take_results(const Packing& packing) {
  aim_at_results(packing);
  collect_forest(packing, 0);
}

void CombiningTree::announce_results() { post(board_->results(seats_)[seat_], result_.data()); }

void CombiningTree::take_results(const Packing& packing, std::span<const Slice> fetched) {
  aim_at_results(packing);
  collect(packing, fetched, board_->results(seats_), 1, 0);
}

Forest CombiningTree::forest_of(Run seats) const {
  return cover(ownership_.tiles_of({leader_ + seats.begin, leader_ + seats.end}),
               ownership_.tiles());
}

void CombiningTree::plan_levels() {
  for (Run group{0, seats_}; group.size() > 1;) {
    const std::vector<Run> children = children_of(group, leader_);
    Level level;
    level.vertex =
        board_->vertices() + children[1].begin;  // No other vertex divides the seats there.
    level.children = static_cast<int>(children.size());
    std::vector<Forest> forests;
    for (const Run child : children) {
      if (child.contains(seat_)) level.place = static_cast<int>(forests.size());
      forests.push_back(forest_of(child));
      level.nodes.push_back(forests.back().size());
    }
    level.merge = Merge(forests, ownership_.tiles());
    group = children[level.place];
    levels_.insert(levels_.begin(), std::move(level));
  }
}

std::byte* CombiningTree::reserve(transport::Buffer& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer = endpoint_.allocate_shared(endpoint_.rank(), bytes);
  return buffer.data();
}

void CombiningTree::aim_at_results(const Packing& packing) {
  targets_.clear();
  for (std::size_t f = 0; f < packing.count(); ++f)
    targets_.push_back({packing.offset(f), packing.field(f).bytes(), packing.field(f).result});
}

void CombiningTree::collect_forest(const Packing& packing, std::size_t stride) {
  if (sharing_) return collect(packing, slices_, board_->combined_slices(seats_), nodes(), stride);
  const Slice whole{.seat = 0, .offset = 0, .bytes = packing.bytes()};
  collect(packing, {&whole, 1}, &board_->forest, nodes(), stride);
}

void CombiningTree::collect(const Packing& packing, std::span<const Slice> slices,
                            const Notice* notices, std::size_t nodes, std::size_t stride) {
  const auto end_of = [](const auto& bytes) { return bytes.offset + bytes.bytes; };
  slices = {std::ranges::upper_bound(slices, targets_.front().offset, {}, end_of),
            std::ranges::lower_bound(slices, end_of(targets_.back()), {}, &Slice::offset)};
  await_all({notices + slices.front().seat, notices + slices.back().seat + 1});
  const auto for_each_piece = [&](auto visit) {
    auto slice = slices.begin();
    for (auto target = targets_.begin(); target != targets_.end() && slice != slices.end();) {
      const std::size_t first = std::max(slice->offset, target->offset),
                        end = std::min(end_of(*slice), end_of(*target));
      const std::byte* const from = endpoint_.at(notices[slice->seat].offset) + first;
      for (std::size_t node = 0; node < nodes; ++node)
        visit(std::span(from + node * packing.bytes(), end - first),
              target->to + node * stride + (first - target->offset));
      if (end == end_of(*slice)) ++slice;
      if (end == end_of(*target)) ++target;
    }
  };
  std::size_t bytes = 0;
  for_each_piece([&](std::span<const std::byte> from, std::byte*) {
    prefetch(from);
    bytes += from.size();
  });
  for_each_piece([](auto from, std::byte* to) { std::memcpy(to, from.data(), from.size()); });
  if (seats_ > 1) count_read(bytes);
}

const std::byte* CombiningTree::climb(const Packing& packing, const std::byte* forest) {
  for (Level& level : levels_) {
    level.vertex->forests[level.place] = endpoint_.offset_of(forest);
    if (++level.vertex->arrivals % level.children != 0) return nullptr;
    const std::byte* forests[kArity];
    for (int child = 0; child < level.children; ++child) {
      forests[child] = endpoint_.at(level.vertex->forests[child]);
      prefetch({forests[child], level.nodes[child] * packing.bytes()});
      if (child != level.place) count_read(level.nodes[child] * packing.bytes());
    }
    std::byte* registers = reserve(level.registers, level.merge.fold.registers() * packing.bytes());
    packing.merge(level.merge, forests, registers);
    forest = registers;
  }
  return forest;
}

void CombiningTree::post(Notice& notice, const std::byte* bytes) {
  notice.offset = endpoint_.offset_of(bytes);
  notice.round.store(round_, std::memory_order_release);
  endpoint_.wake_machine();
}

void CombiningTree::await_all(std::span<const Notice> notices) {
  endpoint_.wait_until([&] {
    bool all = true;  // With no early exit, the misses overlap.
    for (const Notice& notice : notices)
      all &= notice.round.load(std::memory_order_acquire) == round_;
    return all;
  });
}

// Only the reader knows what passed, so it counts the sending too. Totals over workers are right.
void CombiningTree::count_read(std::size_t bytes) {
  endpoint_.counters().count_sent(bytes);
  endpoint_.counters().count_received(bytes);
}

}  // namespace tessel::collectives
