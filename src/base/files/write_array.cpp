#include "base/files/write_array.h"

#include <fmt/core.h>

#include "base/files/fingerprint.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/user_files.h"

namespace tessel::files {

void write_and_publish(const Location& location, const Declared& array, DraftOptions options,
                       const Filling& fill) {
  HeldWrites one;
  one.write(location, array, std::move(options), fill);
  one.publish();
}

void write_array(const Location& location, const Declared& array, const std::byte* elements,
                 DraftOptions options) {
  HeldWrites one;
  one.write(location, array, elements, std::move(options));
  one.publish();
}

HeldWrites::~HeldWrites() {
  for (const std::string& stage : stages_) remove_stage(stage);
}

void HeldWrites::write(const Location& location, const Declared& array, DraftOptions options,
                       const Filling& fill) {
  expect_format_to_hold(location, array.element, int(array.shape.size()));
  expect_allowed_output(location.path);
  std::map<std::string, job::Output>& earlier = writes_[entry_of(location.path)];
  const std::string path = earlier.empty() ? location.path : earlier.begin()->second.file.path;
  ++count_;
  job::Output write{.file = {path, stage_name(job_, secret_, path),
                             staged_name(fmt::format("{}-", count_), location.path)},
                    .shown = to_string(location),
                    .number = count_,
                    .series = count_};
  if (format_of(location) == Format::hdf5)
    write.dataset = full_name(dataset_to_write(location, array));
  const Stage stage = Stage::make(write.file);
  options.instead = stage.path(write.file.name);
  stages_.insert(directory_of(options.instead));
  options.durability = Durability::cached;
  options.old = Location{location.path};
  options.placement = &write.placement;
  if (earlier.contains(write.dataset)) options.earlier = earlier.at(write.dataset).placement;
  Draft draft(location, array, options);
  fill(draft.address());
  draft.publish();
  write.file.bytes = stage.size_of(write.file.name).value_or(0);
  write.waits = options.is_read_back;
  if (const auto replaced = earlier.find(write.dataset); replaced != earlier.end()) {
    write.series = replaced->second.series;
    stage.remove(replaced->second.file.name);
  }
  earlier[write.dataset] = write;
}

Location HeldWrites::place_of(const WriteTable::Meant& meant) const {
  Location place = meant.location;
  if (writes_.empty()) return place;
  if (const auto file = writes_.find(entry_of(place.path));
      file != writes_.end() && meant.write != 0) {
    const std::map<std::string, job::Output>& held = file->second;
    if (const auto write = held.find(held.contains("") ? "" : place.named_dataset());
        write != held.end()) {
      place.path = Stage::make(write->second.file).path(write->second.file.name);
      return place;
    }
  }
  for (const std::string& other : linked_files(place))
    if (writes_.contains(entry_of(other))) refuse_link_to_written(place, other);
  return place;
}

void HeldWrites::publish() {
  std::vector<job::Output> all;
  for (const auto& [entry, datasets] : writes_)
    for (const auto& [dataset, write] : datasets) all.push_back(write);
  UserFiles files([](const std::string& text) { fmt::print(stderr, "tessel: {}\n", text); });
  PublishingLog none;
  Publisher(files, none).finish(all);
}

void HeldWrites::write(const Location& location, const Declared& array, const std::byte* elements,
                       DraftOptions options) {
  const std::int64_t count = volume(array.shape);
  const bool is_list = lists_entries(format_of(location));
  EntryCounts counts;
  if (is_list)
    visit_nonzeros(array, 0, count, elements, NegativeZeros::kept,
                   [&](const Entries& entries) { counts.add(array.element, entries); });
  options.entries = counts.listed(counts.choice());
  write(location, array, options, [&](const DraftAddress& draft) {
    Writer writer(location, array, draft);
    if (is_list) {
      std::int64_t written = 0;
      visit_nonzeros(array, 0, count, elements, counts.choice(), [&](const Entries& entries) {
        writer.write_entries(written, entries);
        written += entries.size();
      });
    } else {
      writer.write_run(0, count, elements);
    }
    writer.finish();
  });
}

}  // namespace tessel::files
