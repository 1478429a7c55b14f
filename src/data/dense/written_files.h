#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/files/publishing/temporary.h"
#include "base/files/relocation.h"
#include "base/files/write_table.h"
#include "base/files/writer.h"
#include "base/job/host.h"

namespace tessel::dense {

/// The list of a job's writes. Only rank 0's is in use, and nothing here is collective.
///
/// Each write makes a file in the job's stage (files/publishing/stage.h) and is reported to the
/// host. No worker touches the destination. A checkpoint holds the list, and reading back goes by
/// that alone, so a recovery finds each file as it was.
///
/// Where this machine does not share the submitter's stage, a file is made in a private folder,
/// delivered, and removed.
class WrittenFiles {
 public:
  /// What a snapshot holds besides the list. Paths are as the program spelt them, since links may
  /// lead elsewhere on another machine or day.
  struct Inputs {
    std::set<std::string> paths;  // With the files that HDF5 inputs link to.
    /// Only the submitter sees the links among its files. So once the job has borrowed a file, each
    /// path that it borrows or writes has a `Lender::identity_of`, and counts as the first of those
    /// that had the same.
    std::map<std::string, std::uint64_t> identities;
    std::map<std::uint64_t, std::string> first_paths;
    /// For `job::Output::input_stamp`, by `entry_of` and dataset: others may change the rest of an
    /// HDF5 file.
    std::map<std::pair<std::string, std::string>, std::uint64_t> stamps;
    std::vector<std::pair<std::string, files::Intake>> intakes;  // With their paths, in order.

    void serialize(auto& archive) {
      archive(paths, identities, first_paths, stamps);
      if (!has_ended(archive)) archive(intakes);  // `tessel export` reads 0.2.0's, which lack them.
    }
  };
  /// A stretch of the list. Its version changes with its bytes, so a save stores only new ones.
  struct Page {
    std::uint64_t version = 0;
    std::shared_ptr<const std::string> bytes;
  };
  /// What the program's reads may do with a path.
  struct Readers {
    bool may_read = false;
    bool may_search = false;  // An `input` looks for a file of that name, with any ending.
  };

  /// A `resident` job's caller has each file as soon as it is written.
  WrittenFiles(const job::Job& job, job::Host& host)
      : job_(job), host_(host), is_resident_(host.caller()) {}
  WrittenFiles(const WrittenFiles&) = delete;

  const Inputs& inputs() const { return inputs_; }
  const std::vector<Page>& snapshot();
  /// Looks at no file. It is then fit for a `snapshot`, and for all else after `find_restored`.
  void restore(Inputs inputs, const std::vector<std::string>& pages,
               const files::Relocation& moved = {});
  /// Throws `files::Changed` if a file that may be read back is not as the job left it.
  void find_restored();

  /// The last write of each series, in the order in which those began.
  const std::vector<job::Output>& list() const { return list_; }
  bool has_written(const std::string& path) const;
  std::int64_t writes() const { return writes_; }
  const files::WriteTable& table() const { return table_; }
  /// As in WriteTable, but it throws for a dataset that is missing.
  files::WriteTable::Meant meant_by(const files::Location& as_output,
                                    const files::Location& as_input);
  /// Where to read such a write, until `end_read`.
  files::Location begin_read(const files::WriteTable::Meant& meant);
  void end_read() { folder_.reset(); }
  void note_input(const files::Location& location);
  /// Refuses an input that a member has read, if it leads to one of the job's own files.
  void expect_unwritten(const files::Location& input);
  void note_intake(const std::string& path, files::Intake intake);

  /// These go round each write.
  /// A replay might make this write as many as `leeway` iterations later.
  files::DraftOptions begin_write(const files::Location& location, const files::Declared& declared,
                                  Readers readers, std::int64_t iteration, std::int64_t leeway = 0);
  const job::Output& current() const { return write_; }
  /// Whether it is in the submitter's own stage.
  bool is_shared() const { return !folder_; }
  /// Where the file is, once it is whole.
  const std::string& current_path() const { return path_; }
  /// Whether `end_write` needs the hash of that file's bytes.
  bool wants_hash() const { return hashes() && write_.dataset.empty(); }
  void end_write(bool is_in_pieces, bool shares_pieces, std::uint64_t hash);
  /// In its place, if the submitter has the file already, and this machine only its outline.
  void end_streamed_write(std::uint64_t hash);
  /// Whether writes get a hash at all. It is the same on every worker.
  bool hashes() const;

  /// Fills in what concerns the outputs.
  void summarise(job::Summary& summary) const;

 private:
  struct File {
    std::string path;
    std::map<std::string, std::size_t> latest;  // Places in the list, by dataset.
    bool waits = false;
    std::string base;  // As in job::Output.
  };

  bool is_lent(const std::string& path) const;
  void identify(const std::string& path);
  void identify_if_lent(const std::string& path);
  std::string entry_of(const std::string& path) const;
  void refuse_links_to_written(const files::Location& location);
  void follow_links();
  std::uint64_t stamp_for_publisher(const files::Location& location) const;
  bool has_caller_changed(const std::string& path);
  std::string deliver_base();
  void record_write(bool is_delivered);
  void index(std::size_t place);
  std::optional<files::Location> old_file(const std::string& entry) const;
  std::string find_intact(const job::Output& write);
  bool is_intact(const job::Output& write, const std::string& path);
  std::string private_path(const job::StagedFile& file);

  const job::Job& job_;
  job::Host& host_;
  bool is_resident_;
  std::string writer_ = unique_suffix();  // In the names of these workers' files.

  Inputs inputs_;
  std::vector<job::Output> list_;  // The last write of each series.
  std::vector<Page> pages_;
  std::set<std::size_t> changed_pages_;
  std::int64_t writes_ = 0, writes_in_snapshot_ = 0;

  files::WriteTable table_{job_.submitter.addresses.empty() ? nullptr : host_.lender(),
                           [this](const std::string& path) { return entry_of(path); }};
  // By `entry_of`.
  std::map<std::string, File> files_;
  std::set<std::string> read_;
  std::map<std::string, std::uint64_t> left_as_;  // In a resident job, its stamp after each use.

  std::map<std::string, files::Location> hdf5_inputs_;  // By their text.
  std::vector<std::string> unfollowed_;                 // Those whose links are not known.
  std::multimap<std::string, std::string> linked_;      // From those to entries.
  std::map<std::int64_t, std::uint64_t> stamps_;        // Of the files that were hashed, by series.

  // The write or reading in progress.
  job::Output write_;
  std::string path_;
  std::optional<files::PrivateFolder> folder_;
};

}  // namespace tessel::dense
