#include "cluster/node/shared_list.h"

#include <fcntl.h>

#include <algorithm>

#include "base/file.h"

namespace tessel::node {

void SharedList::for_each_file(const std::function<void(const FileDescriptor&)>& visit) const {
  if (const auto file = folder_->open_if_present(name_, O_RDONLY)) visit(*file);
  const auto workers = folder_->find_folder(workers_folder());
  if (!workers) return;
  std::vector<std::string> names = workers->names();
  std::ranges::sort(names);
  for (const std::string& name : names)
    if (const auto file = workers->open_if_present(name, O_RDONLY)) visit(*file);
}

std::string SharedList::read() const {
  std::string texts;
  for_each_file([&](const FileDescriptor& file) { texts += file.read_to_end(); });
  return texts;
}

bool SharedList::exists() const { return folder_->has(name_) || folder_->has(workers_folder()); }

void SharedList::append(std::string_view text) const {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
  if (writer_ == Writer::keeper) return folder_->open(name_, kFlags).write(text);
  static const std::string this_process = unique_suffix();
  folder_->make_folder(workers_folder()).open(this_process, kFlags).write(text);
}

void SharedList::sync() const {
  for_each_file([](const FileDescriptor& file) { file.sync(); });
}

void SharedList::clear() const {
  folder_->remove(workers_folder());
  folder_->remove(name_);
}

}  // namespace tessel::node
