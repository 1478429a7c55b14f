// The second phase of Paxos: putting each version of an epoch's record on enough machines.
//
// A version is *chosen* once every holder has synced it, and so has a majority of each of its
// configurations. Holders are usually a majority by themselves, and then nothing waits for a spare;
// otherwise the quickest spares make it up. Spares still vote, so that half of the holders can be
// lost. tests/model/epochs.pml checks these rules.
#pragma once

#include <map>

#include "cluster/protocol/choice.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// Orders to holders go down the tree, and are counted there. This sends to spares and counts them.
class Replicator {
 public:
  /// Has all the machines adopt the epoch.
  Replicator(Messenger& messenger, const JobTerms& job, const Choice& choice);

  const Record& record() const { return record_; }
  /// The adoption is chosen, and the holders are being told to settle it.
  void settle() { record_.settle(); }
  /// The holders are being told to record this checkpoint.
  void commit(job::Point point);
  /// That is chosen too, so the copies of earlier epochs are of no more use.
  void note_saved() { has_saved_ = true; }

  void hear_holders(const RecordVersion& accepted) { holders_accepted_ = accepted; }
  void hear_spare(const Peer& spare, const RecordVersion& accepted);
  /// For a version that every holder has.
  bool is_chosen(const RecordVersion& version) const;
  /// False if nothing more can be chosen without it. Otherwise it will be voted out.
  bool lose_spare(const Peer& spare);
  void tick();

 private:
  struct Spare : Voter {
    RecordVersion sent, accepted;
    bool lost = false;
  };

  /// Whether the holders and these spares are a majority of each configuration.
  bool has_quorum(const std::function<bool(const Spare&)>& has_accepted) const;
  void reconfigure();
  void update_spares();
  void update(const Peer& peer, Spare& spare);

  Messenger& messenger_;
  const Roster& roster_;
  Record record_;
  bool has_saved_ = false;
  std::vector<StoreId> holders_;
  std::vector<int> current_holders_in_;  // Each of the configurations that are being adopted.
  std::map<Peer, Spare> spares_;
  RecordVersion holders_accepted_;
  std::optional<RecordVersion> reconfiguring_;
  bool has_losses_ = false;  // That the last configuration still includes.
  int ticks_ = 0;
};

}  // namespace tessel::protocol
