#include "runtime/survey.h"

#include <fmt/core.h>

#include <sstream>

namespace tessel::runtime {

std::string storage_reason(const plan::Array& array, const std::optional<sparse::Sorted>& entries) {
  const bool annotated = array.storage != Storage::automatic;
  if (!entries)
    return annotated ? "dense, as annotated" : "dense, since over a third of it is nonzero";
  return fmt::format("sparse, {}: {} of {:.0f} elements are nonzero",
                     annotated ? "as annotated" : "since it is mostly zeros", entries->count,
                     entries->shape.size());
}

void note_storage(Worker& worker) {
  for (const auto& [serial, instance] : worker.instances.all()) {
    const plan::Array& array = worker.plan.arrays[instance->declared_as];
    if (array.is_temporary || instance->version() == instance->version_read) continue;
    const bool was_noted = worker.storage_reasons.contains(instance->declared_as);
    if (instance->is_sparse())
      worker.storage_reasons[instance->declared_as] =
          fmt::format("sparse, {}: {} of {:.0f} elements are nonzero",
                      array.storage == Storage::automatic ? "since it is computed from few entries"
                                                          : "as annotated",
                      instance->sparse->nonzeros(worker.team), instance->sparse->shape().size());
    else if (was_noted || array.is_queried)
      worker.storage_reasons[instance->declared_as] =
          "dense, since its latest statement visited every index";
  }
}

void note_method(Worker& worker, std::string method) {
  if (!worker.job.survey) return;
  const Span span = worker.plan.steps[plan::StepId(worker.progress.next.value - 1)].spans.front();
  worker.query_methods[{span.file, line_of(worker.plan.sources, span)}] = std::move(method);
}

void print_survey(Worker& worker) {
  const auto print = [&](const std::string& line) {
    worker.host.print(worker.progress.lines++, line);
  };
  std::map<plan::ArrayId, std::string> reasons = worker.storage_reasons;
  const auto& operators = worker.products.descriptions();
  for (const auto& [id, description] : operators) reasons.try_emplace(id, "computed");

  print("");
  print(fmt::format("Storage of these inputs, in {} tiles", worker.team.tiles()));
  if (reasons.empty()) print("  all are dense");
  for (const auto& [id, reason] : reasons) {
    print(fmt::format("  `{}` is {}", worker.plan.arrays[id].name, reason));
    std::istringstream lines(operators.contains(id) ? operators.at(id) : "");
    for (std::string line; std::getline(lines, line);) print("    " + line);
    if (const auto& shared = worker.products.shared_readings(); shared.contains(id))
      print(fmt::format("    a product and the one with its transpose that follows read it {}",
                        shared.at(id) ? "once" : "twice"));
  }
  for (const auto& [place, method] : worker.query_methods)
    if (!method.empty())
      print(fmt::format(
          "  {}{} {}",
          place.first == FileId() ? "line " : worker.plan.sources[place.first].name + ":",
          place.second, method));
}

}  // namespace tessel::runtime
