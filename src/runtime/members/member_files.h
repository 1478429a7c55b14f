#pragma once

#include <functional>

#include "base/files/footprint.h"
#include "base/files/publishing/temporary.h"
#include "base/files/write_table.h"
#include "runtime/members/contribution.h"

namespace tessel::runtime::members {

/// What reading and writing mean in a member. It reads by itself. But a write is only noted, with
/// its values, and the job makes the file when the member's turn comes. Only a team's leader
/// chooses files and keeps notes.
class MemberFiles {
 public:
  using Ask = std::function<Answer(Question)>;
  MemberFiles(Worker& worker, std::vector<Event>& events, Ask ask)
      : worker_(worker), events_(events), ask_(std::move(ask)) {}

  void begin_member(std::int64_t member);

  /// The locations are as in `WriteTable::meant_by`.
  FileToRead choose(Question question, const files::Location& as_output,
                    const files::Location& as_input);
  /// Among the job's files, and the member's own.
  files::Found search(const files::Search& search);
  void write(Wrote write);
  void end_read() { copies_.clear(); }
  void note_intake(const std::string& path, const files::Intake& intake);

  /// For an `each` inside the member.
  void note_input(const files::Location& input);
  std::int64_t events() const { return std::ssize(events_); }
  const files::Footprint& footprint() { return own().footprint; }
  const files::WriteTable& table() { return own().table; }
  /// Of that file alone, with the member's over the job's, whose writes have negative numbers.
  files::WriteTable whole_table(const std::string& path);

  std::string unread_input;  // As in Failed.

 private:
  /// The member's writes among so many events. Each has its event's place for a number, from 1.
  struct Own {
    files::WriteTable table;
    files::Footprint footprint;
    std::int64_t events = 0;
  };
  const Own& own();
  files::WriteTable new_table() const;
  FileToRead read_back(const files::WriteTable::Meant& meant, const files::WriteTable& whole);
  void make_copy(const Wrote& write, const std::string& path, const files::WriteTable& whole);

  Worker& worker_;
  std::vector<Event>& events_;  // Of the member that is running.
  Ask ask_;
  std::int64_t member_ = 0;
  std::optional<Own> own_;
  /// By the write. The members of an inner `each` may be reading several at once.
  std::map<std::int64_t, files::PrivateFolder> copies_;
};

// The other side, for rank 0 of the job or member whose `each` it is.

Answer answer_member(Worker& worker, const Question& question);
/// When the member's turn comes.
void note_opened(Worker& worker, const Opened& opened);
/// Only then does the job know of the writes before it, and only the job can follow all links.
void expect_unwritten(Worker& worker, const files::Location& input);
/// Whether a write after the one number, up to the other, changed what the member would find.
bool has_changed(Worker& worker, const Opened& opened, std::int64_t after, std::int64_t last);

}  // namespace tessel::runtime::members
