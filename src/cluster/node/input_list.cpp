#include "cluster/node/input_list.h"

#include <iomanip>
#include <sstream>

#include "cluster/node/moves.h"

namespace tessel::node {

job::Inputs InputList::read() const {
  job::Inputs inputs;
  std::istringstream file(list_.read());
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
  return relocation_in(list_.folder())(inputs);
}

bool InputList::add(const job::Input& input) const {
  // The newline comes first, to end any line that was torn.
  std::ostringstream line;
  line << '\n'
       << int(input.kind) << ' ' << std::quoted(input.path) << ' ' << std::quoted(input.dataset)
       << ' ' << std::quoted(input.array) << ' ' << std::quoted(input.called) << ' ' << input.hash
       << ' ' << std::quoted(input.chosen) << " ;";
  try {
    list_.append(line.str());
    return true;
  } catch (const WorldError&) {
    return false;
  }
}

}  // namespace tessel::node
