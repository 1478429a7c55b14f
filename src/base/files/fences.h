// Which of a job's workers may replace files in a directory, and whether it is the submitter's.
//
//   .tessel-JOB-fence-TENURE-*   lets the workers of that tenure publish, for as long as it exists
//   .tessel-JOB-sign             says that this is the submitter's own directory, and no copy
//
// A writer makes its fence, and then looks at the others. It gives way to a later one, and removes
// earlier ones and then their drafts. A draft is renamed only if the fence was seen after the draft
// was made. So however long a worker was frozen, it cannot undo a later tenure's write.
// Only this user's own files count.
#pragma once

#include <optional>
#include <string>

#include "base/errors.h"
#include "base/file.h"
#include "base/job/tenure.h"

namespace tessel::files {

struct Superseded : WorldError {
  Superseded()
      : WorldError("other workers have taken over the outputs, or their directory was removed") {}
};

/// The one comparison by which an older writer is refused, at a directory and at the submitter.
inline void expect_not_before(const job::Tenure& writer, const job::Tenure& latest) {
  if (writer < latest) throw Superseded();
}

/// Whether `fence` is given, and gone.
bool has_fallen(const std::string& fence);
/// Throws `Superseded` if so.
void expect_unfenced(const std::string& fence);

/// For a hidden file that counts only if it is no copy. It starts with its `identity_of`, and
/// reading gives the rest.
std::string identity_of(const FileDescriptor& file);
std::optional<std::string> read_unless_copied(const std::string& path);

class Fences {
 public:
  explicit Fences(std::string job) : job_(std::move(job)) {}

  /// Makes the directory if need be, and in it a fence whose name is new. Returns its path, or
  /// nothing if this user may not write there.
  std::string put_up(const std::string& directory, const job::Tenure& tenure) const;
  /// Having put up its fence, a writer shuts out all earlier ones, or throws `Superseded`.
  void take_over(const std::string& directory, const job::Tenure& tenure) const;
  /// All zeros if there is no fence.
  job::Tenure latest_in(const std::string& directory) const;

  /// Does nothing if the directory cannot be written.
  void sign(const std::string& directory) const;
  /// Whether it has the very file that `sign` made, or one above it in the same mount has.
  bool is_signed(const std::string& directory) const;
  void unsign(const std::string& directory) const;

  /// Removes the fences and the job's drafts, for good.
  void clear(const std::string& directory) const;

 private:
  bool has_sign(const std::string& directory) const;

  std::string job_;
};

}  // namespace tessel::files
