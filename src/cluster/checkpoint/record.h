// What a machine must remember about a job, besides the tiles.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "base/job/point.h"

namespace tessel::checkpoint {

/// A store is named by the first coordinator that it promises anything, so a machine whose disk was
/// erased is a new machine. The names that one coordinator gives are consecutive.
using StoreId = std::uint64_t;

struct Epoch {
  std::uint32_t number = 0;
  std::uint32_t tag = 0;  // Its coordinator's, so that two coordinators never share an epoch.
  auto operator<=>(const Epoch&) const = default;
  TESSEL_FIELDS(number, tag)
};

using job::Point;

/// The end of iteration 0 stands for the start of the job, which needs no tiles.
struct CheckpointId {
  Epoch epoch;  // In which it was written.
  std::int64_t iteration = 0, interim = 0;

  static CheckpointId at(Epoch epoch, Point point) {
    return {epoch, point.iteration, point.interim};
  }
  Point point() const { return {iteration, interim}; }
  bool is_start() const { return point() == Point(); }
  bool operator==(const CheckpointId&) const = default;
  auto operator<=>(const CheckpointId& other) const {
    return std::pair(epoch, point()) <=> std::pair(other.epoch, other.point());
  }

  template <class Archive>
  void serialize(Archive& archive) {
    Point stored = point();
    archive(epoch, stored);
    if (stored != point()) *this = at(epoch, stored);
  }
};

/// The tiles begin <= t < end.
struct TileRun {
  int begin = 0, end = 0;
  bool empty() const { return begin >= end; }
  bool contains(int tile) const { return begin <= tile && tile < end; }
  bool overlaps(TileRun other) const { return begin < other.end && other.begin < end; }
  auto operator<=>(const TileRun&) const = default;
  TESSEL_FIELDS(begin, end)
};

/// A store seems to hold these tiles of this checkpoint. Only reading them proves it.
struct Holding {
  CheckpointId checkpoint;
  TileRun tiles;
  TESSEL_FIELDS(checkpoint, tiles)
};

/// Where a machine takes and serves copies of tiles. Only those who know `token` are heard.
struct BulkAddress {
  std::string address, token;
  TESSEL_FIELDS(address, token)
};

/// The first tile below `tiles` that none of `runs` has.
std::optional<int> first_gap(std::vector<TileRun> runs, int tiles);

/// A set of voters, kept as runs of names. Its size follows the machines replaced, not their
/// number.
class Configuration {
 public:
  explicit Configuration(std::vector<StoreId> voters = {});

  bool contains(StoreId store) const;
  std::size_t size() const;
  std::vector<StoreId> voters() const;
  bool operator==(const Configuration&) const = default;
  TESSEL_FIELDS(runs_)

 private:
  std::map<StoreId, std::uint32_t> runs_;  // The first name of each, and how many it has.
};

/// A later version of the record supersedes an earlier one.
struct RecordVersion {
  Epoch epoch;
  CheckpointId checkpoint;
  std::uint32_t revision = 0;
  auto operator<=>(const RecordVersion&) const = default;
  TESSEL_FIELDS(epoch, checkpoint, revision)
};

/// Says that `checkpoint` is whole on two machines, and who may go on from it.
struct Record {
  Epoch epoch;
  std::uint32_t revision = 0;  // Counts the changes of `configurations` within the epoch.
  CheckpointId checkpoint;
  /// Whoever follows this record needs a majority of each. As in Raft's joint consensus, the last
  /// is the new one, and those before it are dropped once a majority of each has the record.
  std::vector<Configuration> configurations;
  /// Counts the times that the job has begun without its record's voters: from nothing, from the
  /// archive, or by consent. Machines that were given up may go on with ever later epochs.
  std::uint32_t generation = 0;
  /// A client must accept this epoch, and may not have. Until then no successor can do without one.
  bool awaits_client = false;
  /// The first epoch that began from the same checkpoint as this one. Only reading a checkpoint
  /// proves it, so all earlier epochs' copies stay until it is saved again.
  Epoch first_attempt;

  RecordVersion version() const { return {epoch, checkpoint, revision}; }
  /// The epoch has begun. Keeps only the last configuration.
  void settle();
  /// Names `committed` instead, if that is a later checkpoint of its own epoch.
  void advance(const CheckpointId& committed);
  TESSEL_FIELDS(epoch, revision, checkpoint, configurations, generation, awaits_client,
                first_attempt)
};

/// What a node must not forget when it restarts.
struct HardState {
  Epoch promised;  // The machine takes no part in an earlier epoch.
  std::optional<Record> record;
  StoreId store = 0;  // 0 until its first promise.
  TESSEL_FIELDS(promised, record, store)
};

}  // namespace tessel::checkpoint
