#include "cluster/life/saved_outputs.h"

#include <fmt/format.h>

#include "base/sealed.h"
#include "cluster/life/refusal.h"

namespace tessel::life {

SavedOutputs::SavedOutputs(Attic& attic, files::Publisher& publisher, const Frontier& frontier)
    : attic_(&attic),
      publisher_(&publisher),
      record_{.logged_entries = publisher.logged_entries(), .frontier = frontier.place()} {}

void SavedOutputs::keep(const job::Output& write) {
  const std::string& path = write.file.path;
  if (record_.files.contains(path)) return;
  touches_[path] = publisher_->touches(path);
  record_.files[path] = {.old_name = attic_->keep(path), .has_datasets = !write.dataset.empty()};
}

void SavedOutputs::prepare_for(const job::Output& write, Frontier& frontier) {
  if (write.waits || publisher_->has_published(write)) return;
  keep(write);
  frontier.raise({write.iteration + 1});
}

void SavedOutputs::record(bool has_published) {
  for (auto& [path, file] : record_.files) {
    if (has_published) file.hash = attic_->hash_at(path);
    file.is_shared = publisher_->touches(path) > touches_.at(path);
  }
  attic_->write_record(encode_sealed(record_));
}

void SavedOutputs::record_end(std::optional<std::int64_t> failed_after) {
  if (failed_after)
    record_.frontier.iterations = std::min(record_.frontier.iterations, *failed_after);
  record(/*has_published=*/true);
}

void SavedOutputs::drop() const {
  for (const auto& [path, file] : record_.files)
    if (!file.old_name.empty()) attic_->drop(file.old_name);
}

std::vector<std::string> SavedOutputs::put_back(Attic& attic, files::PublishingLog& log,
                                                Frontier& frontier, bool has_change) {
  const std::optional<std::string> bytes = attic.read_record();
  const std::optional<Record> record = decode_sealed<Record>(bytes.value_or(""));
  if (bytes && !record && has_change)
    throw Refusal(
        "outputs.saved/record in the job's directory is damaged, so the job cannot take back what "
        "it wrote after its last save. Put "
        "that back, or start afresh with another --job");
  if (!record) {
    attic.clear();
    return {};
  }
  const std::size_t logged_entries = log.read().size();
  std::map<std::string, std::string> own;  // With their old names.
  for (const auto& [old_path, file] : record->files) {
    const std::string path = log.present_path(old_path);
    const std::uint64_t hash = attic.hash_at(path);
    // A command that was killed may have put it back already.
    if (hash == 0 || (!file.is_shared && hash == file.hash.value_or(hash)) ||
        (!file.old_name.empty() && hash == attic.hash_of(file.old_name))) {
      own[path] = file.old_name;
    } else if (file.has_datasets && has_change) {
      throw Refusal(
          fmt::format("the change would take back what the job wrote to {} after its last save, "
                      "but others have changed that file too. "
                      "Move it away, and the job puts back the one that it had then",
                      path));
    } else if (file.has_datasets) {
      attic.clear();
      return {};
    }
  }
  std::vector<std::string> paths;
  for (const auto& [path, old_name] : own) {
    attic.restore(old_name, path);
    paths.push_back(path);
  }
  if (logged_entries > record->logged_entries) log.keep_first(record->logged_entries);
  frontier.lower(record->frontier);
  attic.clear();
  return paths;
}

void publish_after_failure(files::Publisher& publisher, std::int64_t saved, Attic& attic,
                           const Frontier& frontier) {
  const std::vector<job::Output> rest = publisher.publish_saved(saved);
  SavedOutputs outputs(attic, publisher, frontier);
  for (const job::Output& write : rest) outputs.keep(write);
  outputs.record(/*has_published=*/false);
  publisher.publish_copies_of_unsaved();
  outputs.record(/*has_published=*/true);
}

}  // namespace tessel::life
