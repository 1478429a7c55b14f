// Fetching and reducing by a pattern that is used only once, so that a Plan would not repay its
// making. Indices travel with the elements, along the team's routes. All calls are collective.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/tree.h"
#include "comm/scatter/moves.h"
#include "comm/scatter/piece.h"

namespace tessel::scatter {

/// Takes each request to its rank, where `answer` gets all that came, by sender, and replaces the
/// bytes of each. Then the bytes of each of `requests`, which are in order of rank, are its answer.
void fetch_once(collectives::Team& team, std::vector<collectives::Parcel>& requests,
                const std::function<void(std::span<collectives::Parcel>)>& answer);

/// Those who name the same `leader` all get what it makes of their `values`, joined in order of
/// rank.
template <class Value>
std::vector<Value> pool(collectives::Team& team, Rank leader, const std::vector<Value>& values,
                        auto make) {
  using collectives::Parcel;
  std::vector<Parcel> requests{Parcel::of(leader, values)};
  fetch_once(team, requests, [&](std::span<Parcel> received) {
    std::vector<Value> all;
    for (const Parcel& parcel : received)
      all.insert(all.end(), parcel.as<Value>().begin(), parcel.as<Value>().end());
    const std::vector<Value> made = make(std::move(all));
    for (Parcel& parcel : received) parcel = Parcel::of(parcel.rank, made);
  });
  const auto answer = requests[0].as<Value>();
  return {answer.begin(), answer.end()};
}

/// Takes pieces to their owners: a reduce-scatter that keeps the order of the fixed tree.
///
/// After each stage of the routes a worker has all that its group had for some owners, and combines
/// what makes up whole nodes of the tree. So however hot a root is, its owner gets only a few
/// elements for it from each of a few workers. What a worker has for itself does not travel.
class ReduceOnce {
 public:
  /// Is given pieces as `combine` is, and may make one that stands for them all.
  using Merger = std::function<std::optional<Piece>(std::span<const Piece>, Arena&)>;

  /// A combiner for each reduction. The elements of one without `append` are only carried, but for
  /// what its merger does, if it has one.
  ReduceOnce(collectives::Team& team, std::vector<Combiner> combiners,
             std::vector<Merger> mergers = {});

  /// Whether one worker owns several times its share of all workers' pieces.
  bool is_crowded(std::span<const Piece> pieces) const;
  /// Replaces `pieces` with those that this worker owns, which last as long as this object. If they
  /// are crowded, they take more stages, so that more of them are combined on the way.
  void run(std::vector<Piece>& pieces, bool are_crowded = false);
  /// The same. But for the price of a round it asks whether each worker has only a few owners to
  /// serve, and if so sends straight to those.
  void run_nearly_local(std::vector<Piece>& pieces);

  /// `pieces` are all that some node of the tree has for one block, in order of source. The result
  /// lasts until the next call. Not collective.
  Piece combine(std::span<const Piece> pieces);

 private:
  Piece combine(std::span<const Piece> pieces, const std::function<char*(std::size_t)>& take);
  Piece combine_alike(std::span<const Piece> pieces, const std::function<char*(std::size_t)>& take);
  std::optional<Piece> combine_with_widest(std::span<const Piece> pieces,
                                           const std::function<char*(std::size_t)>& take);
  Piece combine_any(std::span<const Piece> pieces, const std::function<char*(std::size_t)>& take);
  void combine_nodes(collectives::Run ranks, std::vector<Piece>& pieces);

  collectives::Team& team_;
  std::vector<Combiner> combiners_;
  std::vector<Merger> mergers_;
  PieceFormat format_;
  Buffer latest_, registers_;
  std::vector<TileId> sources_;  // The latest that `combine_alike` met,
  collectives::TreeFold fold_;   // and their fold.
  std::vector<transport::Buffer> messages_;
  std::vector<collectives::Parcel> parcels_;
  Arena arena_;
};

/// By reduction, then owner and block, then source.
void sort_pieces(std::vector<Piece>& pieces);

}  // namespace tessel::scatter
