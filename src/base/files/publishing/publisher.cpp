#include "base/files/publishing/publisher.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/file.h"
#include "base/files/location.h"
#include "base/files/paths.h"
#include "base/files/publishing/counts.h"

namespace tessel::files {
namespace {

using namespace std::chrono_literals;

// A merge is made at once if it copies so little. Otherwise it waits for the clock, and for long
// enough that merging takes a small share of the time. See journal/write-once.md.
constexpr std::int64_t kLittleBytes = 1 << 20;
constexpr auto kLongestWait = 10min;
constexpr int kWaitsPerMerge = 20;

}  // namespace

std::string name_several(const std::vector<std::string>& names, std::size_t most) {
  std::string text;
  for (std::size_t i = 0; i < std::min(names.size(), most); ++i)
    text += (i == 0 ? "" : ", ") + names[i];
  if (names.size() > most) text += fmt::format(" and {} more", names.size() - most);
  return text;
}

std::string Destinations::folder_of(const std::string& path) {
  return directory_of(target_of(path));
}

std::optional<std::int64_t> Destinations::count_in(const std::string& folder,
                                                   const std::string& job) {
  return read_count(count_path(folder, job));
}

bool Destinations::set_count(const std::string& folder, const std::string& job,
                             std::int64_t count) {
  return write_count(count_path(folder, job), count);
}

void Publisher::hear(std::vector<job::Output> writes) {
  std::ranges::sort(writes, {}, &job::Output::number);
  if (highest_heard_ == 0 && !writes.empty()) begin_count();  // There may have been no directory.
  bool has_gap = false;
  for (job::Output& write : writes) {
    has_gap |= write.number > highest_heard_ + 1;
    highest_heard_ = std::max(highest_heard_, write.number);
    if (has_gap) whole_after_ = std::max(whole_after_, write.iteration);
    if (has_gap) whole_from_ = std::max(whole_from_, write.number);
    bring_forward_those_before(write);
    unsaved_.emplace(write.iteration, std::move(write));
  }
}

/// In an `each`, a replay may make a write at an earlier iteration than the lost epoch did. The
/// lost writes to that file must still be admitted first, or they would supersede it.
void Publisher::bring_forward_those_before(const job::Output& write) {
  for (auto later = unsaved_.upper_bound(write.iteration); later != unsaved_.end();) {
    const auto other = later++;
    if (other->second.number <= write.number && other->second.file.path == write.file.path)
      unsaved_.emplace(write.iteration, std::move(unsaved_.extract(other).mapped()));
  }
}

void Publisher::read_log() {
  if (!has_recovered_) {
    for (const job::Output& write : log_.standing()) {
      files_[write.file.path].published[write.dataset] = Mark::of(write);
      files_[write.file.path].predates_log = true;
    }
    std::vector<Entry> entries;
    for (const std::string& bytes : log_.read())
      entries.push_back(encoding::decode<Entry>(bytes).value());
    for (Entry& entry : entries) {
      entry.candidate.file.path = log_.present_path(entry.candidate.file.path);
      entry.candidate.aside = log_.present_path(entry.candidate.aside);
      for (const auto& [directory, count] : std::exchange(entry.counts, {}))
        entry.counts[log_.present_path(directory)] = count;
      if (in_doubt_) believe(*in_doubt_);
      in_doubt_ = std::move(entry);
    }
    has_recovered_ = true;
  }
}

void Publisher::recover() {
  read_log();
  if (in_doubt_) resolve_doubt();
}

std::size_t Publisher::logged_entries() {
  recover();
  return entries_;
}

std::vector<job::Output> Publisher::published_writes() {
  read_log();
  std::vector<job::Output> writes;
  const auto include = [&](const std::string& path, const std::map<std::string, Mark>& marks) {
    for (const auto& [dataset, mark] : marks) writes.push_back(mark.write_to(path, dataset));
  };
  for (const auto& [path, file] : files_) include(path, file.published);
  if (in_doubt_) include(in_doubt_->candidate.file.path, in_doubt_->marks);
  return writes;
}

std::int64_t Publisher::beyond_published() {
  std::int64_t beyond = 0;
  for (const job::Output& write : published_writes())
    beyond = std::max(beyond, write.iteration + 1);
  return beyond;
}

void Publisher::keep_counts(const std::string& job, const std::string& output_directory,
                            bool are_lasting) {
  counted_job_ = job;
  are_counts_lasting_ = are_lasting;
  output_directory_ = output_directory;
  begin_count();
}

void Publisher::begin_count() {
  if (counted_job_.empty() || destinations_.count_in(output_directory_, counted_job_)) return;
  read_log();
  if (is_put_back(output_directory_)) return;
  destinations_.set_count(output_directory_, counted_job_, highest_count_ + (in_doubt_ ? 1 : 0));
}

bool Publisher::is_counted_in(const std::string& directory, const std::string& path) const {
  return path.starts_with(directory + "/") || destinations_.folder_of(path) == directory;
}

/// One that has no count and no output has been emptied or made anew by its user.
bool Publisher::is_put_back(const std::string& directory) const {
  const auto known = counts_.find(directory);
  const bool was_counted =
      known != counts_.end() || (in_doubt_ && in_doubt_->counts.contains(directory));
  if (!was_counted || counted_job_.empty()) return false;
  if (const std::optional<std::int64_t> found = destinations_.count_in(directory, counted_job_))
    return known != counts_.end() && *found < known->second;
  return are_counts_lasting_ && std::ranges::any_of(files_, [&](const auto& entry) {
           const auto& [path, file] = entry;
           return !file.published.empty() && destinations_.look_at(path) &&
                  is_counted_in(directory, path);
         });
}

void Publisher::remove_counts() {
  if (!counted_job_.empty()) remove_count(output_directory_, counted_job_);
  for (const auto& [directory, count] : std::exchange(counts_, {}))
    remove_count(directory, counted_job_);
}

/// A count that has fallen is left so, for `finish` to find. The log's rises all the same, since a
/// newer backup may follow.
Publisher::Counts Publisher::raise_counts(const std::string& path) const {
  Counts raised;
  if (counted_job_.empty()) return raised;
  std::set<std::string> directories{destinations_.folder_of(path)};
  if (path.starts_with(output_directory_ + "/")) directories.insert(output_directory_);
  // One number for all, since two names may lead to one directory.
  std::int64_t next = highest_count_ + 1;
  // The log may have been taken back, and a backup may have any number that was ever used.
  for (const std::string& directory : directories)
    next = std::max(next, destinations_.count_in(directory, counted_job_).value_or(0) + 1);
  for (const std::string& directory : directories)
    if (is_put_back(directory) || destinations_.set_count(directory, counted_job_, next))
      raised[directory] = next;
  return raised;
}

std::string Publisher::word_of_put_back(const std::vector<job::Output>& last_writes) {
  for (const auto& [directory, count] : counts_) {
    if (!is_put_back(directory)) continue;
    std::vector<std::string> lost;
    for (const job::Output& write : last_writes) {
      const std::string& path = write.file.path;
      if (is_counted_in(directory, path) && has_published(write) && is_missing(write))
        lost.push_back(to_string(Location{path, write.dataset}));
    }
    if (!lost.empty())
      return fmt::format("what it wrote to {} was lost when {} was put back to an older state",
                         name_several(lost), directory);
  }
  return "";
}

bool Publisher::has_lost(const std::vector<job::Output>& writes) {
  const std::vector<job::Output> last_writes = job::last_writes(writes);
  const auto is_lost = [&](const job::Output& write) {
    return !has_published(write) && !destinations_.has(write.file);
  };
  return std::ranges::any_of(last_writes, is_lost) || !word_of_put_back(last_writes).empty();
}

void Publisher::resolve_doubt() {
  const Candidate& candidate = in_doubt_->candidate;
  destinations_.settle(candidate);
  // Another run may have cleared a killed one's stage away, with the candidate.
  const std::optional<Destinations::Look> now = destinations_.look_at(candidate.file.path);
  if (destinations_.has(candidate.file) || (now && now->stamp == candidate.old_stamp)) {
    log_.keep_first(entries_);
    if (in_doubt_->is_copy) destinations_.remove(candidate.file);
  } else {
    believe(*in_doubt_);
  }
  in_doubt_.reset();
}

void Publisher::believe(const Entry& entry) {
  File& file = files_[entry.candidate.file.path];
  for (const auto& [dataset, mark] : entry.marks) file.published[dataset] = mark;
  if (file.stamp != 0 && !entry.marks.contains("")) {
    file.touches += entry.candidate.old_stamp != file.stamp;
    file.was_removed |= entry.candidate.old_stamp == 0;
  }
  file.stamp = entry.candidate.stamp;
  for (const auto& [directory, count] : entry.counts) highest_count_ = counts_[directory] = count;
  ++entries_;
}

void Publisher::publish(job::Point point, Merging merging) {
  recover();
  const std::int64_t saved = point.iteration;
  // Not with the save that superseded them: its news may be overtaken by that of going back.
  const bool is_news = std::exchange(saved_, saved) < saved || saved == kAll;
  if (saved > whole_after_) admit_before(saved);
  if (saved == held_.point.iteration && held_.count >= whole_from_) admit_held();
  work(merging);
  if (!is_news || point.is_shortcut()) return;
  for (const job::Output& write : std::exchange(superseded_, {}))
    if (!is_needed(files_[write.file.path], write)) destinations_.remove(write.file);
}

void Publisher::publish_unsaved() {
  recover();
  admit_before(kAll);
  work(Merging::now);
}

std::vector<job::Output> Publisher::unsaved_writes() {
  std::vector<job::Output> writes;
  for (const auto& [iteration, write] : unsaved_)
    if (!has_published(write)) writes.push_back(write);
  return writes;
}

void Publisher::admit_before(std::int64_t iteration) {
  for (; !unsaved_.empty() && unsaved_.begin()->first < iteration; unsaved_.erase(unsaved_.begin()))
    admit(unsaved_.begin()->second);
}

void Publisher::admit_held() {
  const auto end = unsaved_.upper_bound(held_.point.iteration);
  for (auto next = unsaved_.begin(); next != end && next->second.number <= held_.count;
       next = unsaved_.erase(next))
    admit(next->second);
}

void Publisher::admit(const job::Output& write) {
  File& file = files_[write.file.path];
  if (is_wanted(file, write)) enqueue(file, write);
  // One that is behind what is published may yet be the last, if the user has mended an input.
  const auto last = file.published.find(write.dataset);
  const bool is_held =
      write.is_kept || (last != file.published.end() && last->second.number > write.number);
  const auto earlier = file.kept.extract(write.dataset);
  if (is_held) file.kept[write.dataset] = write;
  release(file, write);
  if (earlier) release(file, earlier.mapped());
}

/// A repeated write is not published again, unless it has left nothing there, or other values: the
/// user may have mended an input since the job failed.
bool Publisher::is_wanted(const File& file, const job::Output& write) {
  const auto last = file.published.find(write.dataset);
  if (last == file.published.end() || write.number > last->second.number) return true;
  if (write.number < last->second.number) return false;
  return write.hash != last->second.hash ||
         (write.file.name != last->second.name &&
          (write.hash == 0 || !destinations_.look_at(write.file.path)) &&
          destinations_.has(write.file));
}

void Publisher::enqueue(File& file, const job::Output& write) {
  Series& series = file.pending[write.series];
  const job::Output earlier = std::exchange(series.latest, write);
  const bool is_first = earlier.number == write.series && !write.dataset.empty();
  if (is_first && earlier.number < write.number)
    series.first = earlier;
  else if (earlier.number > 0)
    release(file, earlier);
  if (write.revision > 0) file.replaced_bytes[write.dataset] = write.file.bytes;
  file.waits = write.waits;
  if (file.waits && saved_ == kAll && (write.dataset.empty() || write.input_stamp != 0) &&
      !file.awaited_stamp)
    file.awaited_stamp =
        write.input_stamp != 0
            ? write.input_stamp
            : destinations_.look_at(write.file.path).value_or(Destinations::Look{}).stamp;
  queue_.erase({file.turn, write.file.path});
  file.turn = std::max(file.turn, write.number);
  if (file.waits)
    put_off_.erase(write.file.path);
  else
    queue_.emplace(file.turn, write.file.path);
}

bool Publisher::is_needed(const File& file, const job::Output& write) {
  const auto is_it = [&](const job::Output& other) { return other.file.name == write.file.name; };
  const auto kept = file.kept.find(write.dataset);
  const auto series = file.pending.find(write.series);
  return (kept != file.kept.end() && is_it(kept->second)) ||
         (series != file.pending.end() &&
          (is_it(series->second.latest) || (series->second.first && is_it(*series->second.first))));
}

void Publisher::release(File& file, const job::Output& write) {
  if (is_needed(file, write)) return;
  if (write.is_kept)
    superseded_.push_back(write);
  else
    destinations_.remove(write.file);
}

void Publisher::work(Merging merging) {
  const Clock::time_point now = Clock::now();
  for (const auto& [path, since] : put_off_)
    if (merging == Merging::now || now - since >= kLongestWait)
      queue_.emplace(files_[path].turn, path);
  for (; !queue_.empty(); queue_.erase(queue_.begin())) {
    const std::string& path = queue_.begin()->second;
    File& file = files_[path];
    if (merging == Merging::now || is_due(path, file)) {
      publish_file(file);
      put_off_.erase(path);
    } else {
      put_off_.emplace(path, now);
    }
  }
}

/// The job's first write to a file is never put off, so that a refusal comes early.
bool Publisher::is_due(const std::string& path, const File& file) {
  if (file.published.empty() || file.published.contains("")) return true;
  const auto since = put_off_.find(path);
  if (since != put_off_.end() &&
      Clock::now() - since->second >=
          std::max<Clock::duration>(kLongestWait, kWaitsPerMerge * file.last_merge))
    return true;
  std::int64_t copied = destinations_.look_at(path).value_or(Destinations::Look{}).bytes;
  for (const auto& [dataset, bytes] : file.replaced_bytes)
    if (file.published.contains(dataset)) copied -= bytes;
  return copied <= kLittleBytes;
}

/// A write whose file has gone is passed over. Either a later one follows, or `finish` names it.
std::vector<Placing> Publisher::steps_for(const File& file, std::int64_t before) {
  std::map<std::int64_t, Placing> in_order;
  for (const auto& [first, series] : file.pending) {
    const job::Output* write = &series.latest;
    if (!destinations_.has(write->file)) write = series.first ? &*series.first : nullptr;
    if (!write || (write != &series.latest && !destinations_.has(write->file))) continue;
    const auto last = file.published.find(write->dataset);
    const bool is_done = last != file.published.end() && (last->second.number > write->number ||
                                                          last->second.name == write->file.name);
    if (is_done || write->number >= before) continue;
    if (!write->dataset.empty() && (last == file.published.end() || last->second.number < first))
      in_order[first] = {write, /*has_values=*/false};
    in_order[write->number] = {write};
  }
  std::vector<Placing> steps;
  for (const auto& [number, step] : in_order) {
    if (!steps.empty() && steps.back().write == step.write) steps.pop_back();
    steps.push_back(step);
  }
  return steps;
}

void Publisher::publish_file(File& file) {
  const Clock::time_point began = Clock::now();
  for (std::vector<Placing> steps; !(steps = steps_for(file)).empty();) {
    try {
      replace(file, steps);
      break;
    } catch (const RefusedWrite& refusal) {
      steps = steps_for(file, refusal.number);
      // An input gets all of the job's writes, or none.
      if (!steps.empty() && !steps.back().write->waits) replace(file, steps);
      throw;
    } catch (const std::runtime_error&) {
      recover();
      // A worker may have removed one meanwhile.
      const auto is_there = [&](Placing step) { return destinations_.has(step.write->file); };
      if (std::ranges::all_of(steps, is_there)) throw;
    }
  }
  file.last_merge = Clock::now() - began;
  file.replaced_bytes.clear();
  for (const auto& [first, series] : std::exchange(file.pending, {})) {
    release(file, series.latest);
    if (series.first) release(file, *series.first);
    if (series.latest.is_in_pieces && has_published(series.latest))
      destinations_.remove_old_pieces(series.latest, /*is_last=*/false);
  }
}

void Publisher::replace(File& file, const std::vector<Placing>& steps) {
  const job::Output& last = *steps.back().write;
  TESSEL_CHECK(!in_doubt_, "a file is replaced while the log's last entry is in doubt");
  TESSEL_CHECK(!file.waits || is_finishing_, "an input is replaced before its job has finished");
  for (const auto [write, has_values] : steps)
    TESSEL_CHECK(!file.published.contains(write->dataset) ||
                     file.published.at(write->dataset).number <= write->number,
                 "a write is published over a later one");
  const auto now = file.awaited_stamp ? destinations_.look_at(last.file.path) : std::nullopt;
  Entry entry{destinations_.prepare({.steps = steps,
                                     .own_stamp = file.stamp,
                                     .keeps_old = now && now->stamp != file.awaited_stamp,
                                     .may_use_up = is_finishing_ || !last.is_kept})};
  entry.is_copy = entry.candidate.file.name != last.file.name;
  for (const auto [write, has_values] : steps)
    if (has_values) entry.marks[write->dataset] = Mark::of(*write);
  entry.counts = raise_counts(last.file.path);
  in_doubt_ = entry;
  log_.append(encoding::encode(entry));
  destinations_.rename(entry.candidate);
  destinations_.settle(entry.candidate);
  believe(entry);
  in_doubt_.reset();
}

void Publisher::give_up_from(std::int64_t number) {
  for (auto& [path, file] : files_)
    std::erase_if(file.pending,
                  [&](const auto& series) { return series.second.latest.number >= number; });
}

bool Publisher::has_published(const job::Output& write) {
  recover();
  const File& file = files_[write.file.path];
  const auto last = file.published.find(write.dataset);
  return last != file.published.end() && last->second.number == write.number &&
         last->second.hash == write.hash &&
         (write.hash != 0 || last->second.name == write.file.name);
}

/// The log may be an old one.
bool Publisher::finds_in_place(const job::Output& write) {
  if (!destinations_.holds(write)) return false;
  files_[write.file.path].published[write.dataset] = Mark::of(write);
  return true;
}

void Publisher::finish(const std::vector<job::Output>& writes) {
  recover();
  // What was heard may be of iterations that were lost. The list is of those that count.
  unsaved_.clear();
  queue_.clear();
  put_off_.clear();
  for (auto& [path, file] : files_) {
    file.pending.clear();
    file.kept.clear();
  }
  std::vector<job::Output> lost;
  const std::vector<job::Output> last_writes = job::last_writes(writes);
  for (const job::Output& write : last_writes) {
    if (has_published(write)) continue;
    std::map<std::string, Mark>& published = files_[write.file.path].published;
    // An input may be its user's only copy, so what replaces it is checked first.
    if (destinations_.has(write.file) && !(write.waits && destinations_.is_damaged(write))) {
      if (published.contains(write.dataset) && published[write.dataset].number > write.number)
        published.erase(write.dataset);
    } else if (!finds_in_place(write)) {
      lost.push_back(write);
    }
  }
  is_finishing_ = true;
  hear(writes);
  admit_before(kAll);
  work(Merging::now);
  std::vector<std::string> names;
  for (const job::Output& write : lost)
    if (!has_published(write) && !finds_in_place(write))
      names.push_back(to_string(Location{write.file.path, write.dataset}));
  if (!names.empty())
    throw LostOutput(fmt::format("what it wrote to {} was lost before it could be put there",
                                 name_several(names)));
  if (const std::string word = word_of_put_back(last_writes); !word.empty()) throw LostOutput(word);
  replace_inputs();
  for (const job::Output& write : last_writes) {
    if (!has_published(write))
      throw LostOutput("what it wrote to " + write.file.path + " has just been removed");
    if (write.is_in_pieces) destinations_.remove_old_pieces(write, /*is_last=*/true);
  }
}

/// A job that replaced only some would be run again on a mixture. So each is tried before the first
/// is replaced, and merges, which can still fail for want of room, go first.
void Publisher::replace_inputs() {
  std::vector<File*> waiting;
  for (auto& [path, file] : files_)
    if (!file.pending.empty()) waiting.push_back(&file);
  std::ranges::sort(waiting, {}, [](const File* file) {
    return std::pair(file->pending.begin()->second.latest.dataset.empty(), file->turn);
  });
  for (std::size_t i = 1; i < waiting.size(); ++i) {
    const std::vector<Placing> steps = steps_for(*waiting[i]);
    if (steps.empty()) continue;
    const Candidate trial = destinations_.prepare({.steps = steps, .may_use_up = true});
    destinations_.settle(trial);
    if (trial.file.name != steps.back().write->file.name) destinations_.remove(trial.file);
  }
  std::vector<std::string> replaced;
  for (File* file : waiting) {
    const std::string path = file->pending.begin()->second.latest.file.path;
    try {
      publish_file(*file);
    } catch (const std::runtime_error& error) {
      if (replaced.empty()) throw;
      throw WorldError(fmt::format("{}, and it has already replaced its input {}", error.what(),
                                   name_several(replaced)));
    }
    replaced.push_back(path);
  }
}

bool Publisher::is_missing(const job::Output& write) {
  const std::optional<Destinations::Look> look = destinations_.look_at(write.file.path);
  const File& file = files_[write.file.path];
  if (!look) return true;
  if (look->stamp == file.stamp && file.touches == 0 &&
      (write.dataset.empty() || !file.predates_log))
    return false;
  // Others may add to an HDF5 file.
  return write.hash == 0 ? write.dataset.empty() || file.was_removed : !destinations_.holds(write);
}

std::vector<std::string> Publisher::strays(const std::vector<job::Output>& writes) {
  std::set<std::pair<std::string, std::string>> known;
  for (const job::Output& write : writes) known.emplace(write.file.path, write.dataset);
  std::vector<std::string> names;
  std::vector<job::Output> candidates = log_.earlier_results();
  std::ranges::move(published_writes(), std::back_inserter(candidates));
  for (job::Output& write : candidates) {
    if (write.hash == 0 || known.contains({write.file.path, write.dataset})) continue;
    write.is_in_pieces = !write.dataset.empty() && !destinations_.holds(write);  // Perhaps.
    if (destinations_.holds(write) && known.emplace(write.file.path, write.dataset).second)
      names.push_back(to_string(Location{write.file.path, write.dataset}));
  }
  return names;
}

std::string Publisher::describe_missing(const std::vector<job::Output>& writes) {
  std::set<std::string> named, in_pieces, left_on_machines;
  std::vector<std::string> gone, changed, lacking;
  for (const job::Output& write : job::last_writes(writes)) {
    const std::string& path = write.file.path;
    if (write.is_in_pieces) (write.shares_pieces ? in_pieces : left_on_machines).insert(path);
    if (named.contains(path) || !is_missing(write)) continue;
    named.insert(path);
    (destinations_.look_at(path) ? changed : gone).push_back(path);
  }
  for (const std::string& path : in_pieces)
    if (!named.contains(path) && !left_on_machines.contains(path) &&
        destinations_.lacks_pieces(path))
      lacking.push_back(path);
  std::string word;
  const auto add = [&](const char* what, const std::vector<std::string>& paths) {
    if (!paths.empty()) word += (word.empty() ? "" : "; ") + (what + name_several(paths));
  };
  add("written by the job, but no longer there: ", gone);
  add("changed since the job wrote to it: ", changed);
  add("written by the job, but its pieces are missing: ", lacking);
  // Nothing else tells these from results, so many more are named.
  constexpr std::size_t kMostStrays = 1000;
  if (const auto names = is_finishing_ ? strays(writes) : std::vector<std::string>();
      !names.empty())
    add("written by an earlier run of the job, and no part of its results: ",
        {name_several(names, kMostStrays)});
  return word;
}

}  // namespace tessel::files
