#include "cluster/node/input_list.h"

#include <fcntl.h>

#include <fstream>
#include <iomanip>
#include <sstream>

#include "base/file.h"

namespace tessel::node {

job::Inputs InputList::read() const {
  job::Inputs inputs;
  std::ifstream file(path_);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    job::Input input;
    int kind = 0;
    char end = 0;
    words >> kind >> std::quoted(input.path) >> std::quoted(input.dataset) >>
        std::quoted(input.array) >> input.hash >> input.stamp >> end;
    input.kind = job::Input::Kind(kind);
    if (end == ';') inputs.emplace(input.name(), input);
  }
  return inputs;
}

void InputList::add(const job::Input& input) const {
  // The newline comes first, to end any line that was torn.
  std::ofstream(path_, std::ios::app)
      << '\n'
      << int(input.kind) << ' ' << std::quoted(input.path) << ' ' << std::quoted(input.dataset)
      << ' ' << std::quoted(input.array) << ' ' << input.hash << ' ' << input.stamp << " ;";
}

void InputList::sync() const {
  if (const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC), path_); file)
    file.sync();
}

void InputList::clear() const { std::filesystem::remove(path_); }

}  // namespace tessel::node
