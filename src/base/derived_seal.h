// Guards what a worker derives once and reads many times, such as a scatter's lists of indices or
// the copy of a table, against bits that flip in memory.
//
// Its owner says when the data is used, and when it is about to change. The process keeps a list of
// all such data, which runtime/seals.h hashes and checks along with the arrays.
// See journal/checking-memory.md.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/flat.h"

namespace tessel {

/// It must be declared after the data that it guards, so that it is destroyed first. It cannot be
/// assigned to, since the owner's assignment would have freed that data already.
class DerivedSeal {
 public:
  struct Entry {
    std::string name;
    Flat bytes;
    std::uint64_t hash = 0;
    std::chrono::steady_clock::time_point hashed_at;
    std::atomic<bool> is_read = true;  // Since it was last checked.
  };

  DerivedSeal() = default;
  DerivedSeal(DerivedSeal&&) = default;
  DerivedSeal& operator=(DerivedSeal&&) = delete;
  ~DerivedSeal() { open(); }

  /// At each use of the finished data. `flatten` lists it, and it must then stay as it is until
  /// `open`. Data that has changed before is listed only if it is used twice. `name` is for the
  /// user, as in "a copy of an array".
  void use(std::string_view name, const auto& flatten) {
    if (entry_) return note_read();
    if (std::exchange(may_be_passing_, false)) return;
    entry_ = std::make_unique<Entry>(std::string(name));
    flatten(entry_->bytes);
    enlist();
  }
  /// For further uses. Threads may call it at once.
  void note_read() const {
    if (entry_ && !entry_->is_read.load(std::memory_order_relaxed))
      entry_->is_read.store(true, std::memory_order_relaxed);
  }
  /// Before the data is changed or freed. Any damage is reported by the next check.
  void open() {
    if (entry_) strike_off();
    may_be_passing_ = std::exchange(has_been_opened_, true);
  }

 private:
  void enlist();
  void strike_off();

  std::unique_ptr<Entry> entry_;
  bool has_been_opened_ = false, may_be_passing_ = false;
};

inline void add_buffer(Flat& flat, const Buffer& buffer) {
  flat.borrow(std::as_bytes(std::span(buffer.data(), buffer.size())));
}

/// As `owner = {}`, for what has a seal.
void start_afresh(auto& owner) {
  std::destroy_at(&owner);
  std::construct_at(&owner);
}

/// The list is the whole process's, so these cover its members too.
namespace derived {

/// Hashes what is new. It waits while data that did not last has cost over a hundredth of the time.
void seal_new();

/// Other threads may be in the middle of a use, which the next check must then cover too.
enum class Readers { all_done, some_running };
/// Checks what has been read since the last check. Gives the name of any data that has been found
/// damaged since then.
std::optional<std::string> check(Readers readers);
bool has_found_damage();

/// About how long it takes to check everything.
std::chrono::duration<double> cost_of_a_check();

}  // namespace derived
}  // namespace tessel
