#include "cluster/node/moves.h"

#include "base/encoding.h"

namespace tessel::node {
namespace {

constexpr char kMoves[] = "job.moves";
using History = std::vector<files::Places>;

History history_in(const OwnFolder& job) {
  const std::optional<std::string> bytes = job.read(kMoves);
  if (!bytes) return {};
  std::optional<History> history = encoding::decode<History>(*bytes);
  if (!history) throw WorldError(job.path(kMoves) + " is damaged");
  return std::move(*history);
}

}  // namespace

files::Relocation relocation_in(const OwnFolder& job) { return files::Relocation(history_in(job)); }

void note_places(const OwnFolder& job, const files::Places& before, const files::Places& now) {
  History history = history_in(job);
  if (history.empty()) history = {before};
  if (history.back() == now) return;
  history.push_back(now);
  job.replace(kMoves, encoding::encode(history));
}

void forget_moves(const OwnFolder& job) { job.remove(kMoves); }

}  // namespace tessel::node
