#include "base/files/mount_table.h"

#include <sstream>

#include "base/file.h"

namespace tessel::files {
namespace {

/// The kernel writes white space and backslashes in octal, as \040.
std::string unescaped(std::string text) {
  for (std::size_t at = text.find('\\'); at != text.npos; at = text.find('\\', at + 1))
    text.replace(at, 4, 1, char(std::stoi(text.substr(at + 1, 3), nullptr, 8)));
  return text;
}

}  // namespace

std::optional<std::string> Mount::option(const std::string& name) const {
  std::istringstream all(options);
  for (std::string each; std::getline(all, each, ',');) {
    if (each == name) return "";
    if (each.starts_with(name + "=")) return each.substr(name.size() + 1);
  }
  return std::nullopt;
}

std::vector<Mount> mount_table() {
  std::vector<Mount> mounts;
  std::istringstream lines(read_or_nothing(kMountTable));
  for (std::string line, parent; std::getline(lines, line);) {
    const std::size_t dash = line.find(" - ");
    if (dash == line.npos) continue;
    Mount& mount = mounts.emplace_back();
    std::istringstream(line) >> mount.id >> parent >> mount.device >> mount.root >> mount.point;
    mount.point = unescaped(mount.point);
    std::istringstream(line.substr(dash + 3)) >> mount.type;
    mount.options = line.substr(line.rfind(' ') + 1);
  }
  return mounts;
}

}  // namespace tessel::files
