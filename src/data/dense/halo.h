#pragma once

#include "data/dense/transfer.h"

namespace tessel::dense {

/// Refreshes ghosts of any width, in one step: a tile hears directly from every tile that its
/// ghosts overlap, so tiles may be thinner than their ghosts. It suits any array with the layout
/// and format of the one that it was made for, one at a time. All calls are collective.
///
/// A refresh is an errand: what has come is unpacked while the worker waits for anything. If only
/// the ghosts on some sides are wanted soon, the others are sent in a wait that follows theirs.
class Halo final : transport::Errand {
 public:
  Halo(collectives::Team& team, const Array& array);
  Halo(const Halo&) = delete;
  ~Halo() { team_.endpoint().end_errand(*this); }

  bool suits(const Array& array) const {
    return array.shared_layout() == layout_ && array.format().lies_like(format_);
  }

  bool has_instalments() const { return transfer_.has_instalments(); }
  /// Sends what it can of the next refresh, while the array is still being written. None may be
  /// under way, and `start` must follow with the final values. Not collective.
  void send_ahead(const Array& array, const Transfer::IsFinal& is_final) {
    transfer_.send_ahead(array, is_final);
  }
  /// Starts a refresh, unless the ghosts are fresh or one is under way.
  /// Unless all sides are `urgent`, the array must stay where it is until `finish`.
  void start(const Array& array, Sides urgent = kAllSides);
  /// Waits for the ghosts on the urgent sides.
  void await_urgent(Array& array);
  /// Ends the refresh that is under way, if any. This must come before the array is written.
  void finish(Array& array);
  bool is_under_way() const { return under_way_; }
  void refresh(Array& array) {
    start(array);
    finish(array);
  }

 private:
  bool advance() override;
  void reach_network() override {}

  collectives::Team& team_;
  SharedLayout layout_;
  Format format_;
  Transfer transfer_;
  std::vector<Patch> targets_;
  std::int64_t uses_ = 0;
  bool under_way_ = false;
  Sides urgent_ = kAllSides;
  const Array* unsent_ = nullptr;  // The source, from when the rest of it is free to leave.
};

}  // namespace tessel::dense
