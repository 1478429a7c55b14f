// Writing for a process that is a whole job by itself, as the interpreter is.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/files/publishing/stage.h"
#include "base/files/write_table.h"
#include "base/files/writer.h"
#include "base/job/outputs.h"

namespace tessel::files {

using Filling = std::function<void(const DraftAddress&)>;

/// Makes a draft in a stage, has `fill` run its Writers, and replaces the user's file at once.
/// `write_array` uses this.
void write_and_publish(const Location& location, const Declared& array, DraftOptions options,
                       const Filling& fill);

/// Writes that lie in a stage until `publish`. Without that, they vanish.
class HeldWrites {
 public:
  HeldWrites() = default;
  HeldWrites(const HeldWrites&) = delete;
  ~HeldWrites();

  void write(const Location& location, const Declared& array, DraftOptions options,
             const Filling& fill);
  /// As `write_array`.
  void write(const Location& location, const Declared& array, const std::byte* elements,
             DraftOptions options);

  /// Where to read that now. Throws a UserError if it links to a file whose writes are held.
  Location place_of(const WriteTable::Meant& meant) const;
  void publish();

 private:
  std::string job_ = name_for_own_run(), secret_ = unique_suffix();
  std::int64_t count_ = 0;
  std::map<std::string, std::map<std::string, job::Output>> writes_;  // By entry and dataset.
  std::set<std::string> stages_;
};

}  // namespace tessel::files
