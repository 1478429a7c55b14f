#include "runtime/caller_steps.h"

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/reader.h"
#include "comm/collectives/setup.h"
#include "data/sparse/array_files.h"
#include "runtime/file_steps.h"

namespace tessel::runtime {
namespace {

std::optional<std::string> name_in_path(const plan::File& file) {
  if (file.path.size() != 1 || !file.path[0].literal.starts_with(job::kCallerPrefix))
    return std::nullopt;
  return file.path[0].literal.substr(job::kCallerPrefix.size());
}

}  // namespace

CallerSteps::CallerSteps(Worker& worker, job::Caller& caller)
    : worker_(worker), caller_(caller), results_(caller.results(), worker.team.rank() == 0) {}

std::optional<std::string> CallerSteps::name_of_input(const plan::File& file) const {
  const bool is_given =
      !file.name.empty() && files::argument_names(caller_.arguments().get()).contains(file.name);
  return is_given ? file.name : name_in_path(file);
}

std::optional<std::string> CallerSteps::name_of_output(const plan::File& file) const {
  const bool is_unbound =
      !file.name.empty() && !files::bound_output(worker_.job.bindings, file.name);
  return is_unbound ? file.name : name_in_path(file);
}

files::Location CallerSteps::location_of(const std::string& name) const {
  return files::in_memory(caller_.arguments().get(), name);
}

void CallerSteps::read(const std::string& name, Instance& instance,
                       const files::Declared& declared) {
  if (name == job::kNextRequest) return take_request(instance);
  const bool skips = !refusal_.empty() || (request_ && request_->wants_shapes);
  if (name == job::kArgumentsWereRead) return fill(instance, {!skips});
  if (name == job::kArgumentsFit) return fill(instance, {refusal_.empty()});
  if (name.starts_with(job::kTooSmall)) {
    if (refusal_.empty())
      refusal_ = "the argument `" + name.substr(job::kTooSmall.size()) +
                 "` has far fewer elements than its parameter's region has indices";
    return fill(instance, {0});
  }
  const bool is_new = instance.version() == 0;
  instance.needs_zeros |= is_new;  // The compiler counted on its being read.
  if (skips && refusal_.empty()) results_.add(name, declared, false, /*entries=*/0);
  if (!refusal_.empty()) return;
  if (skips && !files::argument_names(caller_.arguments().get()).contains(name)) return;

  bool is_touched = false;
  try {
    dense::together(worker_.team, [&] { files::Reader(location_of(name), declared); });
    if (skips) return;
    is_touched = true;
    read_into(worker_, instance, location_of(name));
  } catch (const UserError& error) {
    // An input that is half replaced must never be used. Entries replace a sparse array at once.
    if (!request_ || (is_touched && !is_new && !instance.is_sparse())) throw;
    refusal_ = error.what();
  }
}

void CallerSteps::take_request(Instance& instance) {
  results_.finish();
  collectives::barrier(worker_.team);
  const std::string bytes = dense::from_rank_0(
      worker_.team, [&] { return encoding::encode(caller_.next_request(refusal_)); });
  request_ = encoding::decode<job::Caller::Request>(bytes).value();
  refusal_.clear();
  worker_.files.forget_checksums();
  fill(instance, request_->numbers);
}

/// The array has one element, which is made of these.
void CallerSteps::fill(Instance& instance, const std::vector<std::int64_t>& numbers) {
  dense::Array& array = worker_.instances.for_writing(instance);
  TESSEL_CHECK(array.element_bytes() == numbers.size() * sizeof(std::int64_t),
               "a request has the wrong size");
  for (const dense::Tile& tile : array.tiles())
    if (!tile.box.empty()) dense::fill(tile.patch, tile.box, numbers.data());
  array.mark_written();
}

void CallerSteps::write(const std::string& name, Instance& instance,
                        const files::Declared& declared) {
  if (instance.is_sparse() && declared.element.fields.empty())
    return write_entries(name, instance, declared);
  const dense::Array& array = worker_.instances.dense(instance);
  std::byte* const out =
      results_
          .add(name, declared, worker_.plan.arrays[instance.declared_as].storage == Storage::sparse)
          .values;
  const files::Element element = files::element_of(declared.element);
  const std::size_t bytes = files::packed_bytes(element);
  const dense::Box whole = array.region().box();
  Bytes buffer;
  for (const dense::Tile& tile : array.tiles()) {
    const dense::Box box = array.layout().box(tile.number);
    if (box.empty()) continue;
    const std::int64_t length = box.extent(box.rank - 1);
    for_each_row(box, [&](const dense::Point& start) {
      const auto* row = reinterpret_cast<const std::byte*>(tile.patch.at(start));
      std::memcpy(out + whole.offset_of(start) * bytes, files::pack(element, row, length, buffer),
                  length * bytes);
    });
  }
}

void CallerSteps::write_entries(const std::string& name, Instance& instance,
                                const files::Declared& declared) {
  const auto& matrix = instance.sparse->sorted(worker_.team);
  std::int64_t own = 0;
  sparse::visit_entries(matrix, [&](const files::Entries& entries) { own += entries.size(); });
  std::int64_t at = collectives::exclusive_sums(worker_.team, {&own, 1})[0];
  const files::Results::Room room = results_.add(
      name, declared, worker_.plan.arrays[instance.declared_as].storage == Storage::sparse,
      collectives::sum_of_all(worker_.team, own));
  const files::Element element = files::element_of(declared.element);
  Bytes buffer;
  sparse::visit_entries(matrix, [&](const files::Entries& entries) {
    std::ranges::copy(entries.rows, room.rows + at);
    std::ranges::copy(entries.columns, room.columns + at);
    std::memcpy(room.values + at * element.bytes,
                files::pack(element, entries.values, entries.size(), buffer),
                entries.size() * element.bytes);
    at += entries.size();
  });
}

}  // namespace tessel::runtime
