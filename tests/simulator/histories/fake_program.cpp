#include "simulator/histories/fake_program.h"

#include "base/encoding.h"
#include "base/hash.h"

namespace tessel::simulator {

life::Limits FakeProgram::limits() {
  return {{"first", {}}, {"limit", {.reopened_by = {"limit"}}}};
}

int FakeProgram::value_of(const std::string& name, int preset) const {
  return values_.contains(name) ? std::stoi(values_.at(name)) : preset;
}

void FakeProgram::tune(const job::Changes& changes) {
  while (made_.size() < changes.size()) {
    const job::Change& change = changes[made_.size()];
    if (!change.is_placed || iteration_ < change.applied ||
        !change.place.is_reached_at({iteration_, std::ssize(lines_)}))
      return;
    values_ = life::latest_values(values_, {&change, 1});
    made_.emplace_back(change).applied = iteration_;
  }
}

FakeProgram::State FakeProgram::step() {
  if (is_in_first_loop_ && trip_ >= value_of("first")) {
    is_in_first_loop_ = false;
    trip_ = 0;
  }
  const bool is_over = !is_in_first_loop_ && trip_ >= value_of("limit");
  digest_ =
      hash_text(encoding::encode(std::pair(value_of("step", 1), is_over ? -1 : trip_)), digest_);
  const auto happens = [&](int bit, int odds) { return (digest_ >> bit) % odds == 0; };
  if (is_over || happens(0, 2)) lines_.push_back(digest_);
  if (happens(8, 3)) write("out/latest");
  if (is_over) {
    write("out/result");
    if (replaces_model_) write(kModel);
    return State::finished;
  }
  if (happens(16, 4)) write("out/" + std::to_string(digest_));
  if (happens(24, 4)) write("out/all.h5", "/" + std::to_string(digest_));
  if (iteration_ == value_of("fails_at", -1)) return State::failed;
  ++trip_;
  ++iteration_;
  return State::iterating;
}

void FakeProgram::write(const std::string& path, const std::string& dataset) {
  job::Output output{.file = {path}, .dataset = dataset, .iteration = iteration_};
  output.series = output.number = std::ssize(writes_) + 1;
  output.waits = output.is_kept = path == kModel;
  for (const auto& [earlier, value] : writes_) {
    if (earlier.file.path != path || earlier.dataset != dataset) continue;
    output.series = earlier.series;
    output.revision = earlier.revision + 1;
  }
  writes_.push_back({output, digest_});
}

std::vector<job::Output> FakeProgram::list() const {
  std::vector<job::Output> all;
  all.reserve(writes_.size());
  for (const Write& write : writes_) all.push_back(write.output);
  return job::last_writes(all);
}

}  // namespace tessel::simulator
