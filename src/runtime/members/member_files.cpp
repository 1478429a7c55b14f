#include "runtime/members/member_files.h"

#include <algorithm>

#include "base/file.h"
#include "base/files/paths.h"
#include "data/sparse/array_files.h"

namespace tessel::runtime::members {

void MemberFiles::begin_member(std::int64_t member) {
  member_ = member;
  folder_.reset();
}

FileToRead MemberFiles::choose(Question question, const files::Location& as_output) {
  if (const Wrote* const write = own_write(as_output)) return read_back(*write, as_output);
  const Answer answer = ask_(std::move(question));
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

files::WrittenNames MemberFiles::written() const {
  files::WrittenNames names(worker_.job.output_directory);
  for (std::int64_t i = 0; i < events(); ++i)
    if (const auto* write = std::get_if<Wrote>(&events_[i])) names.add(write->location.path, i + 1);
  return names;
}

void MemberFiles::write(Wrote write) {
  if (worker_.team.rank() == 0) events_.emplace_back(std::move(write));
}

bool MemberFiles::has_written(const files::Location& location, std::int64_t earlier_events) const {
  return std::any_of(events_.begin() + earlier_events, events_.end(), [&](const Event& event) {
    const auto* write = std::get_if<Wrote>(&event);
    return write && files::place_of(write->location) == files::place_of(location);
  });
}

/// The only dataset of a new HDF5 file will do, whatever its name.
const Wrote* MemberFiles::own_write(const files::Location& location) const {
  const std::string entry = files::entry_of(location.path), place = files::place_of(location);
  std::map<std::string, const Wrote*> latest;
  for (const Event& event : events_)
    if (const auto* write = std::get_if<Wrote>(&event);
        write && files::entry_of(write->location.path) == entry)
      latest[files::place_of(write->location)] = write;
  if (latest.size() == 1 && location.dataset.empty() && location.is_own_file)
    return latest.begin()->second;
  return latest[place];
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
  if (instance.is_sparse())
    sparse::write_entries(writer, copy, declared, instance.sparse->sorted(alone.team), {});
  else
    writer.write(copy, declared, *instance.dense);
  const std::string asked = std::exchange(location.path, copy.path);
  return {location, false, "", asked};
}

}  // namespace tessel::runtime::members
