#include "cluster/life/saved_outputs.h"

#include <fmt/format.h>

#include "base/sealed.h"
#include "cluster/life/refusal.h"

namespace tessel::life {

namespace {

/// Whether nothing of anybody else's would go with it.
bool is_own(Attic& attic, const std::string& path, const files::Leftover& leftover) {
  const std::uint64_t hash = attic.hash_at(path);
  return hash == 0 || (!leftover.is_shared && hash == leftover.hash) ||
         (!leftover.old_name.empty() && hash == attic.hash_of(leftover.old_name));
}

/// A save may list these writes under their new names.
void note_repeats(files::Leftover& leftover, const files::Leftover& repeated) {
  for (const auto& [dataset, mark] : repeated.writes)
    if (const auto left = leftover.writes.find(dataset); left != leftover.writes.end() &&
                                                         left->second.number == mark.number &&
                                                         left->second.hash == mark.hash)
      left->second = mark;
}

}  // namespace

SavedOutputs::SavedOutputs(Attic& attic, files::Publisher& publisher, const Frontier& frontier)
    : attic_(&attic), publisher_(&publisher), save_{publisher.logged_entries(), frontier.place()} {}

void SavedOutputs::keep(const job::Output& write) {
  if (write.waits || !publisher_->is_news(write)) return;
  const std::string& path = write.file.path;
  if (!files_.contains(path)) {
    touches_[path] = publisher_->touches(path);
    const files::Leftovers& earlier = publisher_->leftovers();
    const std::string name =
        earlier.contains(path) ? earlier.at(path).old_name : attic_->keep(path);
    if (!earlier.contains(path) && !name.empty()) own_names_.insert(name);
    files_[path] = {.saved_stamp = publisher_->logged_stamp(path), .old_name = name};
  }
  files_[path].writes[write.dataset] = files::Mark::of(write);
}

void SavedOutputs::let_stand(const job::Output& write, Frontier& frontier) {
  if (write.waits || publisher_->has_published(write)) return;
  frontier.raise({write.iteration + 1});
}

void SavedOutputs::record(bool has_published) {
  Record record{publisher_->leftovers(), save_};
  for (auto& [path, file] : files_) {
    if (has_published && record.files.contains(path)) {
      note_repeats(record.files.at(path), file);
      continue;
    }
    if (has_published) file.hash = attic_->hash_at(path);
    file.is_shared = file.has_datasets() && publisher_->touches(path) > touches_.at(path);
    record.files[path] = file;
  }
  attic_->write_record(encode_sealed(record));
}

void SavedOutputs::record_end(std::optional<std::int64_t> failed_after) {
  if (publisher_->is_finishing()) return;
  if (failed_after) save_.frontier.iterations = std::min(save_.frontier.iterations, *failed_after);
  record(/*has_published=*/true);
}

void SavedOutputs::drop() const {
  for (const std::string& name : own_names_) attic_->drop(name);
}

files::Leftovers SavedOutputs::leftovers(Attic& attic, const files::PublishingLog& log) {
  const Record record = decode_sealed<Record>(attic.read_record().value_or("")).value_or(Record{});
  files::Leftovers moved;
  for (const auto& [path, file] : record.files) moved[log.present_path(path)] = file;
  return moved;
}

bool SavedOutputs::take_back(Attic& attic, const std::string& path, const files::Leftover& leftover,
                             bool sets_aside) {
  if (!is_own(attic, path, leftover) || (sets_aside && !attic.set_aside(path))) return false;
  attic.restore(leftover.old_name, path);
  return true;
}

std::vector<std::string> SavedOutputs::go_back(Attic& attic, files::Destinations& destinations,
                                               files::PublishingLog& log, Frontier& frontier,
                                               bool has_change) {
  const std::optional<std::string> bytes = attic.read_record();
  const std::optional<Record> record = decode_sealed<Record>(bytes.value_or(""));
  if (bytes && !record && has_change)
    throw Refusal(
        "outputs.saved/record in the job's directory is damaged, so the job cannot take back what "
        "it wrote after its last save. Put that back, or start afresh with another --job");
  if (!record) {
    attic.clear();
    return {};
  }
  files::Publisher publisher(destinations, log);
  const std::size_t logged_entries = publisher.logged_entries();
  Record next{record->save ? leftovers(attic, log) : publisher.leftovers()};
  std::vector<std::string> paths;
  for (auto& [path, file] : next.files) {
    if (!file.hash) file.hash = attic.hash_at(path);
    if (has_change && file.has_datasets() && !is_own(attic, path, file))
      throw Refusal(
          fmt::format("the change would take back what the job wrote to {} after its last save, "
                      "but others have changed that file too. "
                      "Move it away, and the job puts back the one that it had then",
                      path));
    file.may_recur &= !has_change;
    paths.push_back(path);
  }
  if (const std::optional<Save>& save = record->save) {
    if (logged_entries > save->logged_entries) {
      publisher.remember_versions();
      log.keep_first(save->logged_entries);
    }
    files::Publisher as_saved(destinations, log);
    for (auto& [path, file] : next.files) file.saved_stamp = as_saved.logged_stamp(path);
    if (frontier.place() != save->frontier) frontier.lower(save->frontier);
  }
  // With other values the program may read a file of its user's, where it wrote over that before.
  std::erase_if(next.files, [&](const auto& one) {
    const auto& [path, file] = one;
    return has_change && file.saved_stamp == 0 && !file.old_name.empty() &&
           attic.hash_of(file.old_name) != file.hash &&
           log.take_back(path, file, /*sets_aside=*/true);
  });
  if (next.files.empty())
    attic.clear();
  else
    attic.write_record(encode_sealed(next));
  return paths;
}

void publish_after_failure(files::Publisher& publisher, std::int64_t saved, Attic& attic,
                           const Frontier& frontier, bool has_tunables) {
  const std::vector<job::Output> rest = publisher.publish_saved(saved);
  SavedOutputs outputs(attic, publisher, frontier);
  try {
    for (const job::Output& write : rest) outputs.keep(write);
    outputs.record(/*has_published=*/false);
  } catch (const WorldError&) {
    if (has_tunables) throw;
    outputs.drop();
    return publisher.publish_unsaved();  // A bad input's files are then only named.
  }
  if (has_tunables) publisher.keep_unsaved();
  publisher.publish_unsaved();
  outputs.record(/*has_published=*/true);
}

}  // namespace tessel::life
