#pragma once

#include <span>
#include <vector>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/routes.h"
#include "data/reductions/bins.h"
#include "data/reductions/merger.h"

namespace tessel::reductions {

/// Takes pieces to the owners of their bins: an order-keeping reduce-scatter.
///
/// After each stage of the team's routes a worker has all that its group had for some owners, and
/// combines what makes up whole nodes of the fixed tree. So however hot a key is, its owner gets
/// only a few states of it from each of a few workers.
class Courier {
 public:
  struct Cargo {
    Operation operation;
    const Bins* bins;
  };

  /// A piece's `reduction` is an index into `cargoes`.
  Courier(collectives::Team& team, std::vector<Cargo> cargoes, Merger& merger, Arena& arena);

  /// Replaces `pieces` with those of this worker's bins, which last as long as the courier.
  void carry(std::vector<Piece>& pieces);
  /// The same in one step and without combining, for when each worker has few owners to serve.
  void carry_directly(std::vector<Piece>& pieces);

  int owner_of(const Piece& piece) const;

 private:
  void combine_nodes(collectives::Run ranks, std::vector<Piece>& pieces);
  void forward(const collectives::Stage& stage, std::vector<Piece>& pieces);

  collectives::Team& team_;
  transport::Tag tag_;
  std::vector<Cargo> cargoes_;
  std::vector<std::size_t> state_bytes_;
  Merger& merger_;
  Arena& arena_;
  std::vector<transport::Buffer> messages_;
  std::vector<collectives::Parcel> parcels_;
};

/// By reduction, then bin, then source.
void sort_pieces(std::vector<Piece>& pieces);

}  // namespace tessel::reductions
