#include "runtime/members/member_files.h"

#include <algorithm>

#include "base/file.h"
#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "data/sparse/array_files.h"

namespace tessel::runtime::members {

void MemberFiles::begin_member(std::int64_t member) {
  member_ = member;
  own_.reset();
  folder_.reset();
}

FileToRead MemberFiles::choose(Question question, const files::Location& as_output,
                               const files::Location& as_input) {
  using Kind = files::WriteTable::Meant::Kind;
  files::WriteTable::Meant meant = own().table.meant_by(as_output, as_input);
  const auto own_write = [&] {
    return read_back(std::get<Wrote>(events_[meant.write - 1]), meant.location);
  };
  if (meant.kind == Kind::named) return own_write();
  const Answer answer = ask_(std::move(question));
  // The job may have written the dataset itself, or company for the member's only one.
  const std::string jobs = answer.file.is_input ? "" : answer.file.location.named_dataset();
  if (meant.kind == Kind::lone) {
    if (answer.error.empty() && (jobs.empty() || jobs == meant.location.named_dataset()))
      return own_write();
    meant.kind = Kind::missing;
    meant.location.name_dataset("");
  }
  if (files::file_name_of(jobs) != files::file_name_of(as_output.meant_dataset()))
    own().table.expect_found(meant);
  Opened opened{member_, as_output};
  if (!answer.file.is_input) opened.location.name_dataset(answer.file.location.named_dataset());
  events_.emplace_back(std::move(opened));
  if (!answer.error.empty()) throw UserError(answer.error);
  return answer.file;
}

files::Found MemberFiles::search(const files::Search& search) {
  Answer answer = ask_({.search = search});
  if (search.moment.empty()) events_.emplace_back(Searched{member_, search.pattern});
  if (!answer.error.empty()) throw UserError(answer.error);
  auto& [names, moment] = answer.found;
  if (!search.moment.empty() && search.moment.size() <= moment.size())
    return answer.found;  // It was first made outside the loop.
  moment.push_back(search.moment.empty() ? events() : search.moment[moment.size()]);
  return {files::united(names, written().find(search.pattern, 0, moment.back())), moment};
}

const MemberFiles::Own& MemberFiles::own() {
  const job::Job& job = worker_.job;
  if (!own_)
    own_ = Own{files::WriteTable(job.submitter.addresses.empty() ? nullptr : worker_.host.lender()),
               files::WrittenNames(job.output_directory, job.input_directory)};
  while (own_->events < events()) {
    const auto* write = std::get_if<Wrote>(&events_[own_->events++]);
    if (!write) continue;
    own_->table.add(write->location.path, files::part_written(write->location), own_->events);
    own_->names.add(write->location.path, own_->events);
  }
  return *own_;
}

void MemberFiles::write(Wrote write) {
  if (worker_.team.rank() == 0) events_.emplace_back(std::move(write));
}

FileToRead MemberFiles::read_back(const Wrote& write, files::Location location) {
  folder_.emplace(location.path);
  files::Location copy = write.location;
  copy.path = folder_->path() / files::file_name_of(location.path);
  const plan::Array& array = write.array_in(worker_.plan);
  const files::Declared declared = describe(array, dense::shape_of(write.region));
  TeamOfOne alone;
  dense::ArrayFiles writer(alone.team);
  Instance instance = instance_to_write(alone.team, write.values, write.region, array.element);
  const files::DraftOptions options{.old = files::Location{location.path}, .is_read_back = true};
  if (instance.is_sparse())
    sparse::write_entries(writer, copy, declared, instance.sparse->sorted(alone.team), options);
  else
    writer.write(copy, declared, *instance.dense, options);
  const std::string asked = std::exchange(location.path, copy.path);
  return {location, false, "", asked};
}

Answer answer_member(Worker& worker, const Question& question) try {
  if (question.search) return {.found = worker.folder.search(*question.search)};
  Answer answer{choose_file(worker, {"", {{question.path}}, question.subject})};
  worker.written.end_read();
  return answer;
} catch (const files::Changed&) {
  throw;
} catch (const UserError& error) {
  return {.error = error.what()};
}

void note_opened(Worker&, const Opened&) {}

bool has_changed(Worker& worker, const Opened& opened, std::int64_t after, std::int64_t) {
  return worker.member_files ? worker.member_files->has_written(opened.location, after)
                             : worker.written.last_write_to(opened.location) > after;
}

}  // namespace tessel::runtime::members
