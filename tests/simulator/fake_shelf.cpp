#include "simulator/fake_shelf.h"

#include <algorithm>

namespace tessel::simulator {

FakeShelf::File* FakeShelf::find(const std::string& name) {
  const auto found =
      std::ranges::find_if(files_, [&](const File& file) { return file.names.back() == name; });
  return found == files_.end() ? nullptr : &*found;
}

std::vector<std::string> FakeShelf::names() {
  between_("");
  std::vector<std::string> names;
  for (const File& file : files_)
    if (!file.names.back().empty()) names.push_back(file.names.back());
  between_("");
  return names;
}

std::optional<std::string> FakeShelf::read(const std::string& name) {
  between_("");
  const File* file = find(name);
  return file ? std::optional(file->text) : std::nullopt;
}

void FakeShelf::put(const std::string& name, std::string_view text, Durability durability) {
  between_("");
  if (!find(name)) files_.push_back({{"", name}, std::string(text)});
  find(name)->is_text_synced |= durability == Durability::synced;
  between_("puts " + name);
}

bool FakeShelf::rename(const std::string& from, const std::string& to) {
  between_("");
  File* file = find(from);
  if (!file) return false;
  file->names.push_back(to);
  between_("renames " + from + " to " + to);
  return true;
}

void FakeShelf::remove(const std::string& name) {
  between_("");
  if (File* file = find(name)) file->names.emplace_back();
  between_("removes " + name);
}

void FakeShelf::sync() {
  between_("");
  for (File& file : files_) file.names = {file.names.back()};
  forget_removed();
  between_("syncs");
}

void FakeShelf::cut_power() {
  for (File& file : files_) {
    file.names = {file.names[chance_.below(file.names.size())]};
    if (!file.is_text_synced) file.text.clear();
  }
  forget_removed();
}

void FakeShelf::forget_removed() {
  std::erase_if(files_, [](const File& file) { return file.names.back().empty(); });
}

std::vector<life::Fact> FakeShelf::facts() const {
  std::vector<life::Fact> facts;
  for (const File& file : files_)
    if (auto fact = life::parse_fact(file.names.back())) facts.push_back(std::move(*fact));
  return facts;
}

}  // namespace tessel::simulator
