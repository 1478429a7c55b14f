#include "runtime/folder.h"

#include "base/encoding.h"
#include "base/files/lender.h"
#include "base/files/paths.h"
#include "runtime/file_steps.h"
#include "runtime/members/member_files.h"

namespace tessel::runtime {

files::WrittenNames no_names_yet(const Worker& worker, const std::string& directory) {
  return files::WrittenNames(
      directory, worker.job.input_directory,
      worker.job.submitter.addresses.empty() ? nullptr : worker.host.lender());
}

files::Found Folder::search(const files::Search& search) {
  if (worker_.member_files) return worker_.member_files->search(search);
  if (worker_.caller) return search_afresh(search);
  const auto& [pattern, moment] = search;
  const std::int64_t writes = moment.empty() ? worker_.written.writes() : moment[0];
  return {files::united(as_first_seen(pattern), written().find(pattern, 0, writes)), {writes}};
}

files::Names Folder::written_between(const std::string& pattern, std::int64_t after,
                                     std::int64_t last) {
  if (worker_.member_files) return worker_.member_files->written().find(pattern, after, last);
  return written().find(pattern, after, last);
}

const files::WrittenNames& Folder::written() {
  if (!names_)
    names_ = {no_names_yet(worker_, worker_.job.output_directory),
              no_names_yet(worker_, worker_.job.input_directory)};
  for (const auto& all = worker_.written.list(); series_seen_ < all.size(); ++series_seen_) {
    const job::Output& write = all[series_seen_];
    names_->all.add(write.file.path, write.series);
    if (!write.waits) names_->among_inputs.add(write.file.path, write.series);
  }
  return names_->all;
}

files::Names Folder::look(const std::string& pattern) {
  files::Names here = files::find_matches(worker_.job.input_directory, pattern);
  const bool is_complete = here.size() == 1 && files::exact_pattern(here[0]) == pattern;
  if (!is_complete && !worker_.job.submitter.addresses.empty())
    here = files::united(here, worker_.host.lender()->find_matches(pattern, here));
  return here;
}

/// The job's files may be published by now, but a later run need not write them all.
files::Names Folder::without_own(const std::string& pattern, const files::Names& names) {
  written();
  files::Names own = names_->among_inputs.find(pattern), others;
  std::erase_if(own, [&](const std::string& name) {
    std::error_code ignored;
    return is_directory(std::filesystem::path(worker_.job.input_directory) / name, ignored);
  });
  std::ranges::set_difference(names, own, std::back_inserter(others));
  return others;
}

files::Names Folder::as_first_seen(const std::string& pattern) {
  const std::string& directory = worker_.job.input_directory;
  const job::Inputs& known = worker_.inputs.all();
  const std::string name = files::listing_of(directory, pattern).name();
  if (known.contains(name)) {
    worker_.inputs.adopt(known.at(name));
    return files::names_in(known.at(name));
  }
  // An earlier rank 0 may have had another copy of the job's directory, and so may a later one.
  files::Lender* const submitter = worker_.host.saves() ? worker_.host.lender() : nullptr;
  if (!submitters_) submitters_ = submitter ? submitter->known_listings() : job::Inputs();
  const auto heard = submitters_->extract(name);
  const job::Input listing =
      heard ? heard.mapped()
            : files::listing_of(directory, pattern, without_own(pattern, look(pattern)));
  if (submitter && !heard) submitter->note_listing(listing);
  worker_.inputs.adopt(listing);
  return files::names_in(listing);
}

/// A resident job's caller changes the folder between calls, and has each output at once.
files::Found Folder::search_afresh(const files::Search& search) {
  std::vector<files::Names>& versions = versions_[search.pattern];
  if (!search.moment.empty()) return {versions.at(search.moment[0]), {search.moment[0]}};
  files::Names own = written().find(search.pattern);
  std::erase_if(own, [&](const std::string& name) {
    return files::find_matches(worker_.job.output_directory, files::exact_pattern(name)).empty();
  });
  files::Names now = files::united(look(search.pattern), own);
  if (versions.empty() || versions.back() != now) versions.push_back(std::move(now));
  return {versions.back(), {std::ssize(versions) - 1}};
}

files::Lists::Folder folder_for_lists(Worker& worker) {
  const auto search = [&](const files::Search& asked) {
    const std::string bytes = dense::from_rank_0(
        worker.team, [&] { return encoding::encode(worker.folder.search(asked)); });
    return encoding::decode<files::Found>(bytes).value();
  };
  const auto claim_input = [&](const std::string& path) {
    if (!file_to_read(worker, {"", {{path}}}).is_input) files::refuse_lines_of_own_file(path);
  };
  return {search, claim_input,
          [&](const std::string& path) { return lines_of_input(worker, path); }};
}

void run_step(Worker& worker, const plan::Ask& ask) {
  worker.traps.settle();
  try {
    std::ranges::copy(worker.lists.answer(ask.verb, worker.frame.format(ask.text), ask.type),
                      worker.frame.at(ask.result));
  } catch (const files::BadText& mistake) {
    worker.traps.raise({.code = "run", .message = mistake.what(), .labels = {{ask.span, ""}}});
  }
}

}  // namespace tessel::runtime
