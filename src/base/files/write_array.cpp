#include "base/files/write_array.h"

#include <fmt/core.h>

#include "base/files/hdf5.h"
#include "base/files/paths.h"
#include "base/files/replacing.h"
#include "base/files/user_files.h"

namespace tessel::files {

void write_and_publish(const Location& location, const Declared& array, DraftOptions options,
                       const std::function<void(const DraftAddress&)>& fill) {
  expect_format_to_hold(location, array.element, array.shape.size());
  expect_allowed_output(location.path);
  job::Output write{
      .file = {location.path, stage_name(name_for_own_run(), unique_suffix(), location.path),
               staged_name("1-", location.path)},
      .shown = to_string(location),
      .number = 1,
      .series = 1};
  if (format_of(location) == Format::hdf5) write.dataset = dataset_to_write(location, array);
  const Stage stage = Stage::make(write.file);
  const auto tidy_up = [&] {
    stage.remove(write.file.name);
    stage.remove_if_empty();
  };
  try {
    options.instead = stage.path(write.file.name);
    options.durability = Durability::cached;
    options.old = Location{location.path};
    options.placement = &write.placement;
    Draft draft(location, array, options);
    fill(draft.address());
    draft.publish();
    write.file.bytes = stage.size_of(write.file.name).value_or(0);
    UserFiles files([](const std::string& text) { fmt::print(stderr, "tessel: {}\n", text); });
    PublishingLog none;
    Publisher(files, none).finish({write});
  } catch (const std::runtime_error&) {
    tidy_up();
    throw;
  }
  tidy_up();
}

void write_array(const Location& location, const Declared& array, const std::byte* elements,
                 DraftOptions options) {
  const std::int64_t count = volume(array.shape);
  const bool is_list = lists_entries(format_of(location));
  EntryCounts counts;
  if (is_list)
    visit_nonzeros(array, 0, count, elements, NegativeZeros::kept,
                   [&](const Entries& entries) { counts.add(array.element, entries); });
  options.entries = counts.listed(counts.choice());
  write_and_publish(location, array, options, [&](const DraftAddress& draft) {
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
