#include "comm/collectives/combining_tree.h"

#include <algorithm>
#include <cstring>

namespace tessel::collectives {
namespace {

using transport::prefetch;

constexpr int kArity = 4;
constexpr std::size_t kShareFromBytes = 4096, kSliceBytes = 256;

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

/// Followed by a vertex and two notices for each seat. Those are used only when work is shared.
struct CombiningTree::Board {
  Notice forest, result;

  static std::size_t bytes_for(std::size_t seats) {
    return sizeof(Board) + seats * (sizeof(Vertex) + 2 * sizeof(Notice));
  }
  Vertex* vertices() { return reinterpret_cast<Vertex*>(this + 1); }
  Notice* own_forests(std::size_t seats) { return reinterpret_cast<Notice*>(vertices() + seats); }
  Notice* combined_slices(std::size_t seats) { return own_forests(seats) + seats; }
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
  if (is_leader()) {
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

void CombiningTree::arrive(const Packing& packing) {
  ++round_;
  std::byte* own = reserve(own_, own_fold_.registers() * packing.bytes());
  packing.fold_tiles(own_fold_, own);

  sharing_ = shares_work(packing);
  if (sharing_) return post(board_->own_forests(seats_)[seat_], own);
  if (const std::byte* forest = climb(packing, own)) post(board_->forest, forest);
}

void CombiningTree::help(const Packing& packing) {
  if (!sharing_) return;
  plan_slices(packing);
  const std::span mine(std::ranges::lower_bound(slices_, seat_, {}, &Slice::seat),
                       std::ranges::upper_bound(slices_, seat_, {}, &Slice::seat));
  if (mine.empty()) return;
  const std::span notices(board_->own_forests(seats_), seats_);
  await_all(notices);
  forests_.clear();
  for (const Notice& notice : notices) forests_.push_back(endpoint_.at(notice.offset));
  std::byte* registers = reserve(slice_registers_, everyone_->fold.registers() * packing.bytes());
  for (const Slice& slice : mine) {
    for (const auto [seat, node] : everyone_->origins)
      prefetch({forests_[seat] + node * packing.bytes() + slice.offset, slice.bytes});
    packing.merge(*everyone_, forests_.data(), registers, slice.field, slice.parts);
    count_read(everyone_->origins.size() * slice.bytes);
  }
  post(board_->combined_slices(seats_)[seat_], registers);
}

const std::byte* CombiningTree::forest(const Packing& packing) {
  if (!levels_.empty()) count_read(nodes() * packing.bytes());
  if (sharing_) return collect_slices(packing);
  const std::byte* forest = await(board_->forest);
  prefetch({forest, packing.bytes()});
  return forest;
}

void CombiningTree::announce_results(const Packing& packing) {
  if (levels_.empty()) return;
  packing.pack_results(reserve(result_, packing.bytes()));
  post(board_->result, result_.data());
}

const std::byte* CombiningTree::result(const Packing& packing) {
  const std::byte* result = await(board_->result);
  prefetch({result, packing.bytes()});
  count_read(packing.bytes());
  return result;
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

bool CombiningTree::shares_work(const Packing& packing) const {
  if (packing.bytes() < kShareFromBytes || seats_ == 1 || endpoint_.is_crowded()) return false;
  std::size_t divisible = 0;
  for (std::size_t f = 0; f < packing.count(); ++f)
    if (packing.field(f).parts > 1) divisible += packing.field(f).bytes();
  return 2 * divisible > packing.bytes();
}

std::byte* CombiningTree::reserve(transport::Buffer& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer = endpoint_.allocate(endpoint_.rank(), bytes);
  return buffer.data();
}

void CombiningTree::plan_slices(const Packing& packing) {
  if (!everyone_) {
    std::vector<Forest> forests;
    for (int seat = 0; seat < seats_; ++seat) forests.push_back(forest_of({seat, seat + 1}));
    everyone_.emplace(forests, ownership_.tiles());
  }
  slices_.clear();
  const std::size_t share = std::max(kSliceBytes, packing.bytes() / seats_);
  int seat = 0;
  for (std::size_t f = 0, given = 0; f < packing.count(); ++f) {
    const Field& field = packing.field(f);
    for (std::size_t begin = 0, end; begin < field.parts; begin = end) {
      const std::size_t wanted =
          ((seat + 1) * share - given + field.part_bytes - 1) / field.part_bytes;
      end = seat == seats_ - 1 ? field.parts : std::min(field.parts, begin + wanted);
      slices_.push_back({seat,
                         f,
                         {begin, end},
                         packing.offset(f) + begin * field.part_bytes,
                         (end - begin) * field.part_bytes});
      given += slices_.back().bytes;
      if (seat < seats_ - 1 && given >= (seat + 1) * share) given = ++seat * share;
    }
  }
}

const std::byte* CombiningTree::collect_slices(const Packing& packing) {
  const std::span notices(board_->combined_slices(seats_), slices_.back().seat + 1);
  await_all(notices);
  collected_.resize(nodes() * packing.bytes());
  for (std::size_t node = 0; node < collected_.size(); node += packing.bytes()) {
    const auto bytes_of = [&](const Slice& slice) {
      return endpoint_.at(notices[slice.seat].offset) + node + slice.offset;
    };
    for (const Slice& slice : slices_) prefetch({bytes_of(slice), slice.bytes});
    for (const Slice& slice : slices_)
      std::memcpy(&collected_[node + slice.offset], bytes_of(slice), slice.bytes);
  }
  return collected_.data();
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

std::byte* CombiningTree::await(const Notice& notice) {
  endpoint_.wait_until([&] { return notice.round.load(std::memory_order_acquire) == round_; });
  return endpoint_.at(notice.offset);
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
