// Reads and adds a job's facts. The order of its writes and syncs is all here, so that the
// simulator can cut the power between any two.
#pragma once

#include <functional>
#include <memory>

#include "base/file.h"
#include "cluster/life/job_state.h"

namespace tessel::life {

/// The folder of facts. A power cut may undo any change to its names since the last `sync`.
/// Failures are WorldErrors.
class Shelf {
 public:
  virtual ~Shelf() = default;

  virtual std::vector<std::string> names() = 0;
  virtual std::optional<std::string> read(const std::string& name) = 0;
  /// The name appears with all the text or not at all. `durability` is the file's, not the name's.
  virtual void put(const std::string& name, std::string_view text, Durability durability) = 0;
  /// False if there is no such file.
  virtual bool rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  virtual void sync() = 0;
};

/// Any number of threads, processes and machines may use the same shelf at once.
class Book {
 public:
  /// Without a `job`, it knows of no saves.
  explicit Book(std::shared_ptr<Shelf> shelf, JobId job = 0)
      : shelf_(std::move(shelf)), job_(job) {}

  JobId job() const { return job_; }
  JobState state() const;
  std::optional<JobState> state_if_readable() const;
  /// The same for whoever will act or speak on it: a writer may not have synced its fact yet, or
  /// have been killed before it could.
  JobState lasting_state() const;
  /// Nothing if the fact has been superseded meanwhile, or its text is damaged.
  std::optional<std::string> text_of(const Fact& fact) const;

  void add(Run run, const Statement& what, Durability durability, std::string_view text = {}) const;
  void sync() const { shelf_->sync(); }

  /// Adds the `Begun` of the next turn, and removes what is superseded. Returns the state before.
  JobState begin(Run run, std::uint64_t keeper, bool is_on_network) const;
  /// Adds the `Voted` that follows `last`, and makes it the last. A keeper does this for each save,
  /// so the new fact takes over the old one's file: that needs one sync, and no room.
  void vote(Run run, std::optional<Fact>& last, const protocol::Memory& memory) const;
  /// Once this returns, no later keeper forgets the save.
  void note_save(const protocol::Unheard& news) const;
  /// The same for a save that is to be shown, where `known` is the last that `state` has given.
  void make_lasting(const protocol::Witness& saved, const protocol::Witness& known) const;
  /// For a coordinator that sends its nodes away.
  void dismiss(const protocol::Outcome& outcome, std::uint32_t nonce, std::string_view text) const;
  /// Sends away every node that shares the directory and has started by now.
  void close() const;
  /// Returns the wish's serial number. The caller holds the directory's door.
  std::int64_t ask(Wish wish) const;
  /// If a finished job's outputs wait, hands `publish` their list, and then notes that they are in
  /// place. Only the holder of the keeper's lock may call it. Returns whether they waited.
  bool publish(const std::function<void(const std::string& list)>& publish) const;
  /// In place of that, before the files on the list are removed.
  void abandon_outputs() const;
  /// For a directory that is given to another job: removes all that a change to tunables goes by.
  void forget_tuning() const;

 private:
  std::vector<Fact> facts() const;
  void sync_and_remove(const std::vector<std::string>& names) const;

  std::shared_ptr<Shelf> shelf_;
  JobId job_;
};

}  // namespace tessel::life
