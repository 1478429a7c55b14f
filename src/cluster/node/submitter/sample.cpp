#include "cluster/node/submitter/sample.h"

#include <algorithm>

#include "base/job/job.h"
#include "compiler/plan/plan.h"

namespace tessel::node {

namespace fs = std::filesystem;

InputSample InputSample::of(const job::Job& job) {
  constexpr int kMostEntries = 1000;
  constexpr std::size_t kMostFiles = 16;
  InputSample sample;
  sample.directory_ = fs::path(job.input_directory) / "";
  try {
    for (const auto& [name, bound] : job.bindings) {
      const std::string path = files::locate(bound).path;
      sample.bound_[path] = files::stamp_of(path);
    }
    const plan::Plan plan = plan::decode(job.executable.plan);
    for (const plan::Extern& function : plan.externs)
      sample.bound_[function.library] = files::stamp_of(function.library);
    sample.has_directory_ = status_if_present(sample.directory_).has_value();
    fs::recursive_directory_iterator entry(sample.directory_,
                                           fs::directory_options::skip_permission_denied);
    for (int seen = 0;
         entry != end(entry) && seen < kMostEntries && sample.inside_.size() < kMostFiles;
         ++entry, ++seen) {
      if (entry->is_regular_file() && entry->hard_link_count() == 1 &&
          sample.lies_inside(entry->path()))
        sample.inside_[entry->path()] = files::stamp_of(entry->path());
    }
  } catch (const std::runtime_error&) {
    return sample;  // It proves less, so the job may have to wait.
  }
  return sample;
}

bool InputSample::lies_inside(const std::string& path) const {
  const auto file = status_if_present(path), directory = status_if_present(directory_);
  std::error_code error;  // Then the paths differ.
  return path.starts_with(directory_) && file && directory && file->st_dev == directory->st_dev &&
         fs::canonical(path, error) ==
             fs::canonical(directory_, error) / path.substr(directory_.size());
}

bool InputSample::rules_out_other_copy(const std::string& path) const {
  const auto is_seen_here = [](const Stamps::value_type& file) {
    return file.second.value != 0 && files::is_one_file(file.second, files::stamp_of(file.first));
  };
  if (const auto bound = bound_.find(path); bound != bound_.end())
    return bound->second.value == 0 || is_seen_here(*bound);
  if (!has_directory_) return fs::path(path).lexically_normal().string().starts_with(directory_);
  return lies_inside(path) && std::ranges::any_of(inside_, [&](const auto& file) {
           return lies_inside(file.first) && is_seen_here(file);
         });
}

}  // namespace tessel::node
