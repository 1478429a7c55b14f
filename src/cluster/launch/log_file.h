#pragma once

#include <mutex>

#include <atomic>
#include "base/hash.h"
#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// The printed lines in a job's directory. They are kept twice: `printed` is what viewers and later
/// runs go by, and `log` is the user's, who may rotate, edit or remove it. Either is mended from
/// the other.
class LogFile {
 public:
  /// Keeps what was `synced`, or nothing unless all that is intact. The rest may be torn.
  LogFile(node::JobFolder folder, const LogLength& synced);

  /// Whether either file has that much intact.
  static bool is_whole(const OwnFolder& folder, const LogLength& length);
  /// The bytes from `begin` up to `length`, if there are any and either file has that much intact.
  static std::optional<std::string> intact_text(const OwnFolder& folder, const LogLength& length,
                                                std::int64_t begin);

  /// Whether everything so far has been written. What a full disk refuses is written later.
  bool append(std::string_view text);
  std::int64_t written_bytes() const { return written_; }
  /// Of all that has been appended, written or not.
  std::uint64_t hash() const { return hasher_.value(); }
  /// All that has been appended from that byte on, written or not.
  std::string text_from(std::int64_t begin);
  std::uint64_t hash_of_first(std::int64_t bytes) const;
  /// Has the next `append` make `log` anew if the user has changed it. An edited one is kept under
  /// another name.
  void mend();
  /// For a job's end: compares all of `log`, mends it, and syncs it if it can.
  void settle_copy();
  /// Makes so many bytes survive a power cut, or throws. It may run beside the other methods.
  void sync(std::int64_t bytes);

 private:
  void set_aside(const char* prefix) const;
  void open_copy();

  node::JobFolder folder_;
  FileDescriptor printed_, copy_;
  std::int64_t written_ = 0, copied_ = 0;
  Hasher hasher_;

  std::mutex mutex_;
  std::string tail_;  // All from `tail_start_` on: what is not yet written, or not yet synced.
  std::int64_t tail_start_ = 0;
  std::atomic<bool> has_failed_ =
      false;  // A write or a sync, since the whole tail was last written.
};

}  // namespace tessel::launch
