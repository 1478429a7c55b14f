#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "comm/collectives/slices.h"
#include "comm/collectives/tiles.h"
#include "comm/transport/endpoint.h"

namespace tessel::collectives {

/// The part of an all-reduce inside one machine: a software combining tree in shared memory.
///
/// Each vertex has up to four children, and the workers are the leaves. The last child to arrive at
/// a vertex combines what all of them brought, and carries that up. So nobody waits except for the
/// result, and on a crowded host a round needs each worker to be scheduled only once. But where
/// each has a core, long fields are instead sliced, and every worker combines one slice.
///
/// A worker's *seat* is its rank within the machine, and seat 0 is the leader.
class CombiningTree {
 public:
  /// `own_fold` combines the tiles of this worker, and must outlive this object.
  CombiningTree(transport::Endpoint& endpoint, const Ownership& ownership,
                const TreeFold& own_fold);
  ~CombiningTree();

  /// In the machine's forest.
  std::size_t nodes() const {
    return (levels_.empty() ? own_fold_ : levels_.back().merge.fold).outputs().size();
  }

  /// Brings the states of this worker's tiles. If long fields are sliced, it is into these `lanes`,
  /// or without any, among all the seats. Returns whether this worker has a slice. Never waits.
  bool arrive(const Packing& packing, std::span<const Slice> lanes);
  /// Combines that slice, if all have arrived.
  bool try_to_help(const Packing& packing);

  /// Whether `forest` would return at once, for this worker's lane.
  bool has_forest() const;
  /// Packs some of the machine's forest as `part` says, whose fields are those
  /// `wanted`. It lasts until the next call.
  const std::byte* forest(const Packing& packing, std::span<const Slice> wanted,
                          const Packing& part);
  /// If this is the only machine: waits for the fields' results, and writes them.
  void take_results(const Packing& packing);

  /// With several machines, each of the first few seats fetches some of the results. Once it has
  /// read their `forest`, it writes them to their places in this packed node, and announces them.
  std::byte* room_for_results(const Packing& packing) { return reserve(result_, packing.bytes()); }
  void announce_results();
  /// Waits for all that, and writes the fields' results.
  void take_results(const Packing& packing, std::span<const Slice> fetched);

 private:
  struct Notice;
  struct Vertex;
  struct Board;

  /// A vertex on this worker's way up.
  struct Level {
    Vertex* vertex = nullptr;
    int children = 0, place = 0;
    Merge merge;
    std::vector<std::size_t> nodes;  // In each child's forest.
    transport::Buffer registers;
  };

  /// Bytes of a packed node, and where to copy them.
  struct Target {
    std::size_t offset, bytes;
    std::byte* to;
  };

  Forest forest_of(Run seats) const;
  void plan_levels();
  std::byte* reserve(transport::Buffer& buffer, std::size_t bytes);
  void aim_at_results(const Packing& packing);
  /// Fills the targets from each node of the machine's forest. Their nodes are `stride` apart.
  void collect_forest(const Packing& packing, std::size_t stride);
  /// The same from any packed nodes, each of whose `slices` is behind the notice of its seat.
  void collect(const Packing& packing, std::span<const Slice> slices, const Notice* notices,
               std::size_t nodes, std::size_t stride);
  /// Returns the machine's forest if this worker was the last to arrive.
  const std::byte* climb(const Packing& packing, const std::byte* forest);
  void post(Notice& notice, const std::byte* bytes);
  void await_all(std::span<const Notice> notices);
  void count_read(std::size_t bytes);

  transport::Endpoint& endpoint_;
  Ownership ownership_;
  Rank leader_;
  int seats_, seat_;
  const TreeFold& own_fold_;
  std::vector<Level> levels_;
  std::optional<Merge> everyone_;  // Of all the seats' forests at once.
  transport::Buffer board_memory_, own_, slice_registers_, result_;
  Board* board_ = nullptr;
  std::uint64_t round_ = 0;
  bool sharing_ = false;
  std::vector<Slice> slices_;              // By seat.
  std::vector<const std::byte*> forests_;  // By seat, of those that have been seen to arrive.
  std::vector<Target> targets_;            // By offset.
  std::vector<std::byte> collected_;
};

}  // namespace tessel::collectives
