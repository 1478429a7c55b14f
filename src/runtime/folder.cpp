#include "runtime/folder.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/files/lender.h"
#include "runtime/file_steps.h"
#include "runtime/members/member_files.h"

namespace tessel::runtime {

namespace {

bool is_glob(const job::Inputs::value_type& entry) {
  const job::Input& input = entry.second;
  return input.kind == job::Input::Kind::listing && !files::only_match(input.dataset);
}

}  // namespace

files::Footprint empty_footprint(const Worker& worker) {
  return {worker.job.input_directory, worker.job.output_directory,
          worker.job.submitter.addresses.empty() ? nullptr : worker.host.lender()};
}

files::Found Folder::search(const files::Search& search) {
  if (worker_.member_files) return worker_.member_files->search(search);
  const std::string& pattern = search.pattern;
  const files::Footprint& so_far = footprint();
  // A resident job's caller has each output at once, and may have removed it.
  if (const auto name = files::only_match(pattern);
      name && so_far.first_write(*name) != 0 &&
      (!worker_.caller || !files::find_matches(worker_.job.output_directory, pattern).empty()))
    return {{*name}};
  return worker_.caller ? search_afresh(search) : files::Found{as_first_seen(pattern)};
}

void Folder::note_search(const std::string& pattern) {
  if (worker_.member_files || files::only_match(pattern)) return;
  files::Footprint& so_far = footprint();
  so_far.add_look(pattern, worker_.caller ? versions_.at(pattern).back() : as_first_seen(pattern));
}

void Folder::expect_unsought(const std::string& path) {
  // The job may have searched before the save from which it has resumed.
  const bool is_first = !std::exchange(has_checked_a_write_, true);
  if (footprint_ || (is_first && std::ranges::any_of(worker_.inputs.all(), is_glob)))
    footprint().expect_unsought(path);
}

std::int64_t Folder::first_write(const std::string& name) {
  return (worker_.member_files ? worker_.member_files->footprint() : footprint()).first_write(name);
}

files::Footprint& Folder::footprint() {
  if (!footprint_) {
    footprint_ = empty_footprint(worker_);
    for (const auto& entry : worker_.inputs.all())
      if (is_glob(entry)) footprint_->add_look(entry.second.dataset, files::names_in(entry.second));
  }
  for (const auto& all = worker_.written.list(); series_seen_ < all.size(); ++series_seen_)
    footprint_->add_write(all[series_seen_].file.path, all[series_seen_].series);
  return *footprint_;
}

files::Names Folder::look(const std::string& pattern) {
  files::Names here = files::find_matches(worker_.job.input_directory, pattern);
  const bool is_complete = here.size() == 1 && files::exact_pattern(here[0]) == pattern;
  if (!is_complete && !worker_.job.submitter.addresses.empty())
    here = files::united(here, worker_.host.lender()->find_matches(pattern, here));
  return here;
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
      heard ? heard.mapped() : files::listing_of(directory, pattern, look(pattern));
  if (submitter && !heard) submitter->note_listing(listing);
  worker_.inputs.adopt(listing);
  return files::names_in(listing);
}

/// A resident job's caller changes the folder between calls.
files::Found Folder::search_afresh(const files::Search& search) {
  std::vector<files::Names>& versions = versions_[search.pattern];
  if (search.version) return {versions.at(*search.version), *search.version};
  files::Names now = look(search.pattern);
  if (versions.empty() || versions.back() != now) versions.push_back(std::move(now));
  return {versions.back(), std::ssize(versions) - 1};
}

files::Lists::Folder folder_for_lists(Worker& worker) {
  const auto search = [&](const files::Search& asked) {
    const std::string bytes = dense::from_rank_0(worker.team, [&] {
      const files::Found found = worker.folder.search(asked);
      if (!asked.version) worker.folder.note_search(asked.pattern);
      return encoding::encode(found);
    });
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
