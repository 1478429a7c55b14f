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
  copies_.clear();
}

FileToRead MemberFiles::choose(Question question, const files::Location& as_output,
                               const files::Location& as_input) {
  using Kind = files::WriteTable::Meant::Kind;
  files::WriteTable::Meant meant = own().table.meant_by(as_output, as_input);
  const std::string path = meant.location.path;
  const files::WriteTable whole = own().table.find(path) ? whole_table(path) : new_table();
  files::Location as_named = as_output;
  as_named.path = path;
  // The job may have replaced a link that led to the member's dataset.
  if (meant.kind == Kind::named && whole.last_write_to(as_named) == meant.write)
    return read_back(meant, whole);
  Answer answer = ask_(std::move(question));
  // The job may have written the dataset itself, or company for the member's only one.
  const std::string jobs = answer.file.is_input ? "" : answer.file.location.named_dataset();
  if (meant.kind == Kind::lone) {
    if (answer.error.empty() && (jobs.empty() || jobs == meant.location.named_dataset()))
      return read_back(meant, whole);
    meant.kind = Kind::missing;
    meant.location.name_dataset("");
  }
  if (files::file_name_of(jobs) != files::file_name_of(as_output.meant_dataset()))
    own().table.expect_found(meant);
  Opened opened{member_, as_output};
  if (!answer.file.is_input) opened.location.name_dataset(answer.file.location.named_dataset());
  if (answer.file.is_input) opened.input = answer.file.location;
  events_.emplace_back(std::move(opened));
  if (!answer.error.empty()) throw UserError(answer.error);
  const std::string& found = answer.file.is_input ? answer.file.location.path : answer.file.asked;
  if (whole.find(found)) {
    files::Location variable = answer.file.location;
    variable.path = found;
    answer.file.location.grown = whole.grown_shape(variable);
  }
  return answer.file;
}

files::Found MemberFiles::search(const files::Search& search) {
  Answer answer = ask_({.search = search});
  if (!answer.error.empty()) throw UserError(answer.error);
  if (!search.version) events_.emplace_back(Searched{member_, search.pattern});
  if (const auto name = files::only_match(search.pattern); name && footprint().first_write(*name))
    return {{*name}};
  return answer.found;
}

files::WriteTable MemberFiles::new_table() const {
  return files::WriteTable(worker_.job.submitter.addresses.empty() ? nullptr
                                                                   : worker_.host.lender());
}

files::WriteTable MemberFiles::whole_table(const std::string& path) {
  files::WriteTable whole = new_table();
  whole.set(path, ask_({.record_of = path}).record.under(own().table.file(path)));
  return whole;
}

const MemberFiles::Own& MemberFiles::own() {
  if (!own_) own_ = Own{new_table(), empty_footprint(worker_)};
  while (own_->events < events()) {
    const Event& event = events_[own_->events++];
    if (const auto* opened = std::get_if<Opened>(&event); opened && opened->intake)
      own_->table.add(opened->location.path, *opened->intake);
    const auto* write = std::get_if<Wrote>(&event);
    if (!write) continue;
    files::Shape stored = dense::shape_of(write->region);
    unfold(write->array_in(worker_.plan).element, stored);
    own_->table.add(write->location.path, files::part_written(write->location),
                    {own_->events, stored});
    own_->footprint.add_write(write->location.path, own_->events);
  }
  return *own_;
}

void MemberFiles::write(Wrote write) {
  if (worker_.team.rank() == 0) events_.emplace_back(std::move(write));
}

void MemberFiles::note_input(const files::Location& input) {
  events_.emplace_back(Opened{.member = member_, .location = input, .input = input});
}

void MemberFiles::note_intake(const std::string& path, const files::Intake& intake) {
  events_.emplace_back(Opened{member_, {path}, intake});
}

FileToRead MemberFiles::read_back(const files::WriteTable::Meant& meant,
                                  const files::WriteTable& whole) {
  files::Location location = meant.location;
  events_.emplace_back(Opened{member_, location});  // An earlier member may have made it longer.
  location.grown = whole.grown_shape(location);
  const auto [folder, is_new] = copies_.try_emplace(meant.write, location.path);
  location.path = folder->second.path() / files::file_name_of(location.path);
  if (is_new) make_copy(std::get<Wrote>(events_[meant.write - 1]), location.path, whole);
  return {location, false, "", meant.location.path};
}

void MemberFiles::make_copy(const Wrote& write, const std::string& path,
                            const files::WriteTable& whole) {
  files::Location copy = write.location;
  copy.path = path;
  const plan::Array& array = write.array_in(worker_.plan);
  const files::Declared declared = describe(array, dense::shape_of(write.region));
  TeamOfOne alone;
  dense::ArrayFiles writer(alone.team);
  Instance instance = instance_to_write(alone.team, write.values, write.region, array.element);
  const files::DraftOptions options{.old = whole.with_loan({write.location.path}),
                                    .intakes = whole.intakes_for(write.location),
                                    .is_read_back = true};
  if (instance.is_sparse())
    sparse::write_entries(writer, copy, declared, instance.sparse->sorted(alone.team), options);
  else
    writer.write(copy, declared, *instance.dense, options);
}

Answer answer_member(Worker& worker, const Question& question) try {
  if (question.search) return {.found = worker.folder.search(*question.search)};
  if (const std::string& path = question.record_of; !path.empty())
    return {.record = worker.member_files ? worker.member_files->whole_table(path).file(path)
                                          : worker.written.table().file(path)};
  Answer answer{choose_file(worker, {"", {{question.path}}, question.subject})};
  worker.written.end_read();
  return answer;
} catch (const files::Changed&) {
  throw;
} catch (const UserError& error) {
  return {.error = error.what()};
}

void note_opened(Worker& worker, const Opened& opened) {
  if (opened.intake) note_intake(worker, opened.location.path, *opened.intake);
}

void expect_unwritten(Worker& worker, const files::Location& input) {
  if (worker.member_files != nullptr) return worker.member_files->note_input(input);
  worker.written.expect_unwritten(input);
}

bool has_changed(Worker& worker, const Opened& opened, std::int64_t after, std::int64_t last) {
  const files::WriteTable& table =
      worker.member_files ? worker.member_files->table() : worker.written.table();
  return !opened.intake && table.has_changed(opened.location, after, last);
}

}  // namespace tessel::runtime::members
