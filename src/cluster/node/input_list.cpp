#include "cluster/node/input_list.h"

#include <fcntl.h>

#include <iomanip>
#include <sstream>

#include "base/file.h"

namespace tessel::node {

job::Inputs InputList::read() const {
  job::Inputs inputs;
  std::istringstream file(folder_->read("inputs").value_or(""));
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    job::Input input;
    int kind = 0;
    char end = 0;
    words >> kind >> std::quoted(input.path) >> std::quoted(input.dataset) >>
        std::quoted(input.array) >> std::quoted(input.called) >> input.hash >>
        std::quoted(input.chosen) >> end;
    input.kind = job::Input::Kind(kind);
    if (end == ';') inputs.emplace(input.name(), input);
  }
  return inputs;
}

bool InputList::add(const job::Input& input) const {
  // The newline comes first, to end any line that was torn.
  std::ostringstream line;
  line << '\n'
       << int(input.kind) << ' ' << std::quoted(input.path) << ' ' << std::quoted(input.dataset)
       << ' ' << std::quoted(input.array) << ' ' << std::quoted(input.called) << ' ' << input.hash
       << ' ' << std::quoted(input.chosen) << " ;";
  try {
    folder_->open("inputs", O_WRONLY | O_CREAT | O_APPEND).write(line.str());
    return true;
  } catch (const WorldError&) {
    return false;
  }
}

void InputList::sync() const {
  if (const auto file = folder_->open_if_present("inputs", O_RDONLY)) file->sync();
}

void InputList::clear() const { folder_->remove("inputs"); }

}  // namespace tessel::node
