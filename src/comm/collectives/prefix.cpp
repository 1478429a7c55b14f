// Exclusive scans. The state before tile t is the nodes that cover [0, t), folded from the left.
#include <algorithm>

#include "comm/collectives/packing.h"
#include "comm/collectives/setup.h"
#include "comm/collectives/stage_mail.h"
#include "comm/transport/message_reader.h"

namespace tessel::collectives {
namespace {

/// The states of a forest, to which nodes are appended in order, and combined when they can be.
class Stack {
 public:
  Stack(const Field& field, int tiles)
      : field_(&field), tiles_(tiles), stride_(padded(field.bytes())) {}

  std::span<const std::byte> packed() const { return states_; }

  /// Appends the packed nodes that cover `run`.
  void push_forest(TileRun run, const std::byte* packed) {
    const Forest added = cover(run, tiles_);
    const std::size_t kept = nodes_.size();
    nodes_.insert(nodes_.end(), added.begin(), added.end());
    const TreeFold fold(nodes_, tiles_);
    Bytes registers(fold.registers() * stride_);
    fold_parts(
        fold, *field_, field_->parts,
        [&](std::size_t i) { return i < kept ? at(i) : packed + (i - kept) * stride_; },
        [&](std::size_t r) { return registers.data() + r * stride_; });
    nodes_ = fold.outputs();
    registers.resize(nodes_.size() * stride_);
    states_ = std::move(registers);
  }

  /// Leaves `result` alone if there are no nodes.
  void fold_into(std::byte* result) {
    if (!nodes_.empty()) std::copy_n(at(0), field_->bytes(), result);
    for (std::size_t i = 1; i < nodes_.size(); ++i) field_->combine(result, at(i), field_->parts);
  }

 private:
  std::byte* at(std::size_t node) { return states_.data() + node * stride_; }

  const Field* field_;
  int tiles_;
  std::size_t stride_;
  Forest nodes_;
  Bytes states_;
};

/// The forest of all the tiles before this worker's.
Stack earlier_tiles(Team& team, const Ownership& ownership, const Field& field) {
  transport::Endpoint& endpoint = team.endpoint();
  const transport::Tag tag = endpoint.new_tag();
  const TileRun own = ownership.tiles_of(team.rank());
  const Stack empty(field, ownership.tiles());
  Stack group = empty, earlier = empty;  // The latest stage's tiles, and those of them before ours.
  for (TileId tile = own.begin; tile < own.end; ++tile)
    group.push_forest({tile, tile + 1}, field.states + (tile - own.begin) * field.stride);

  for (const RouteStage& stage : team.routes().stages()) {
    StageMail mail(team, stage, tag);
    for (const int member : stage.audience()) {
      std::ranges::copy(group.packed(), mail.begin(Rank(member), group.packed().size()));
      mail.send();
    }
    Stack wider = empty;
    for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup) {
      const TileRun tiles = ownership.tiles_of(stage.subgroups[subgroup]);
      if (subgroup != stage.own) {
        const std::size_t bytes = cover(tiles, ownership.tiles()).size() * padded(field.bytes());
        const transport::Buffer forest = mail.receive(Rank(stage.informant_in(subgroup)));
        transport::expect_framed(forest.size() == bytes, "the states of a scan");
        wider.push_forest(tiles, forest.data());
        continue;
      }
      const Stack inner = std::exchange(earlier, wider);
      earlier.push_forest({tiles.begin, own.begin}, inner.packed().data());
      wider.push_forest(tiles, group.packed().data());
    }
    group = std::move(wider);
  }
  endpoint.flush();
  return earlier;
}

void scan_tiles(Team& team, const Ownership& ownership, const Field& field) {
  Stack earlier = earlier_tiles(team, ownership, field);
  const TileRun own = ownership.tiles_of(team.rank());
  for (TileId tile = own.begin; tile < own.end; ++tile) {
    const std::size_t offset = (tile - own.begin) * field.stride;
    earlier.fold_into(field.result + offset);
    earlier.push_forest({tile, tile + 1}, field.states + offset);
  }
}

}  // namespace

void exclusive_scan(Team& team, const Field& field) { scan_tiles(team, team.ownership(), field); }

void exclusive_scan_by_rank(Team& team, const Field& field) {
  scan_tiles(team, Ownership(team.size(), team.size()), field);
}

std::vector<std::int64_t> exclusive_sums(Team& team, std::span<const std::int64_t> counts) {
  std::vector<std::int64_t> sums(counts.size());
  exclusive_scan_by_rank(team, field_of(counts, std::span(sums), std::plus{}));
  return sums;
}

}  // namespace tessel::collectives
