// Inputs that a machine lacks, and reads from the submitter, range by range. Nothing is stored.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/files/fingerprint.h"

namespace tessel::files {

/// `count` stretches of a file, of `bytes` each, whose starts are `stride` apart.
struct Runs {
  std::int64_t offset = 0, bytes = 0, stride = 0, count = 1;
  TESSEL_FIELDS(offset, bytes, stride, count)
};

/// One of the submitter's files, open for reading. For one thread at a time.
class Loan {
 public:
  static constexpr std::int64_t kMostBytesAtOnce = 1 << 20;

  explicit Loan(std::int64_t size) : size_(size) {}
  virtual ~Loan() = default;

  std::int64_t size() const { return size_; }
  /// Short reads that follow one another are fetched ahead, by at most what they have taken so far.
  void read_at(std::int64_t offset, std::span<std::byte> into);
  /// These runs are read next, so many can come in one trip.
  void will_read(const Runs& runs) { expected_ = runs; }

  /// The submitter works these out, since they take all of the file.
  virtual std::uint32_t checksum() = 0;
  virtual Shape cube_of_segy() = 0;

 private:
  /// The runs, end to end.
  virtual std::string fetch(const Runs& runs) = 0;
  Runs runs_to_fetch(std::int64_t offset, std::int64_t bytes);

  std::int64_t size_;
  Runs expected_, held_;
  std::string held_bytes_;
  std::int64_t unbroken_since_ = 0;  // The offset of the last fetch that followed a seek.
};

/// The submitter, as it answers for its files. Each call does there what the function of its name
/// does here, and throws a WorldError if the submitter stays out of reach.
class Lender {
 public:
  virtual ~Lender() = default;

  /// A lender serves one thread. Any other may call this, and nothing else, to get its own.
  virtual std::unique_ptr<Lender> another() const = 0;

  /// Whether this machine sees the submitter's own directory at that path. It asks nobody.
  virtual bool shares(const std::string& directory) const = 0;
  /// In the job's input directory.
  virtual std::vector<std::string> files_named(const std::string& name) = 0;
  /// Likewise. Throws a UserError if one that it would not lend is not among those `here`.
  virtual std::vector<std::string> find_matches(const std::string& pattern,
                                                const std::vector<std::string>& here) = 0;
  /// What the job has seen of folders, unless this machine has that in the job's own directory.
  virtual job::Inputs known_listings() = 0;
  /// Adds to that. When it returns, losing this machine no longer loses the listing.
  virtual void note_listing(const job::Input& listing) = 0;
  /// Also 0 for a file that it does not lend.
  virtual Stamp stamp_of(const std::string& path) = 0;
  virtual std::uint64_t lasting_stamp(const std::string& path) = 0;
  virtual job::Input input_at(const Location& location, Acquaintance acquaintance) = 0;
  virtual std::uint64_t hash_of(const job::Input& input, Acquaintance acquaintance) = 0;
  /// Of an input that this machine has too: false if the submitter has none, or the very same file.
  virtual bool has_other_copy(const job::Input& input) = 0;
  /// Whether that other copy has the hash that `input` has.
  virtual bool is_alike(const job::Input& input, Acquaintance acquaintance) = 0;
  virtual std::vector<std::string> aliases_among(const Location& location,
                                                 std::vector<std::string> names) = 0;
  /// A hash of `entry_of`, for an input or an output.
  virtual std::uint64_t identity_of(const std::string& path) = 0;
  /// Costs nothing until it is read.
  virtual std::shared_ptr<Loan> open(const Location& location, std::int64_t size) = 0;
};

}  // namespace tessel::files
