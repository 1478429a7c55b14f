#include "tools/resident/connection.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "base/files/formats/members.h"
#include "base/files/reader.h"

namespace tessel::resident {
namespace {

bool receive(const FileDescriptor& socket, void* into, std::int64_t bytes) {
  return bytes == 0 || TEMP_FAILURE_RETRY(recv(socket.get(), into, bytes, MSG_WAITALL)) == bytes;
}

template <class Named>
std::string list_of(const std::vector<Named>& all) {
  std::vector<std::string> names;
  for (const Named& each : all)
    if (std::ranges::count(names, each.name) == 0) names.push_back(each.name);
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

/// The function's own entry, or its variant for the arguments that are given.
const Entry* variant_for(const Interface& interface, const Entry& function,
                         const std::set<std::string>& given) {
  std::optional<std::vector<std::string>> fewest_lacking;
  for (const Entry& entry : interface.entries) {
    const auto is_given = [&](const std::string& name) { return given.contains(name); };
    if (entry.span != function.span || std::ranges::any_of(entry.call.left_out, is_given)) continue;
    std::vector<std::string> lacking;
    std::ranges::set_difference(entry.call.needed, given, std::back_inserter(lacking));
    if (lacking.empty()) return &entry;
    if (!fewest_lacking || lacking.size() < fewest_lacking->size()) fewest_lacking = lacking;
  }
  throw UserError(fmt::format(
      "pass `{}` to `{}` too. More than three of its defaults cannot be copied, so only the last "
      "of those can be left out",
      fmt::join(fewest_lacking.value(), "`, `"), function.name));
}

}  // namespace

void Connection::send(WireKind kind, const std::string& text) const {
  const WireHeading heading{kind, std::ssize(text)};
  socket().write(std::string(reinterpret_cast<const char*>(&heading), sizeof heading) + text);
}

job::Caller::Request Connection::next_request(const std::string& refusal) {
  if (!std::exchange(has_greeted_, true)) send(kWireInterface, interface_.to_json());
  send(refusal.empty() ? kWireDone : kWireRefused, refusal);
  for (WireHeading heading; receive(socket(), &heading, sizeof heading);) {
    std::string name(heading.bytes, '\0');
    if (!receive(socket(), name.data(), heading.bytes)) break;
    try {
      const bool wants_shapes = heading.kind == kWireDescribe;
      return {numbers_for(name, wants_shapes), wants_shapes};
    } catch (const UserError& error) {
      send(kWireRefused, error.what());
    }
  }
  return {std::vector<std::int64_t>(interface_.request_length())};
}

std::vector<std::int64_t> Connection::numbers_for(const std::string& name,
                                                  bool wants_shapes) const {
  const auto named = std::ranges::find(interface_.entries, name, &Entry::name);
  if (named == interface_.entries.end())
    throw UserError(fmt::format("the program has no function or input `{}`; it has {}", name,
                                list_of(interface_.entries)));
  std::set<std::string> given = files::argument_names(arguments().get());
  const Entry* entry = wants_shapes ? &*named : variant_for(interface_, *named, given);
  if (!entry->obstacle.empty())
    throw UserError(
        fmt::format("`{}` cannot be called from outside, because {}", name, entry->obstacle));
  if (wants_shapes && !entry->regions.empty())
    throw UserError(fmt::format("`{}` is generic, so its arguments have no fixed shapes", name));

  const auto shape_of = [&](const std::string& argument) {
    return files::describe(files::in_memory(arguments().get(), argument)).shape;
  };
  std::vector<std::int64_t> numbers{entry - interface_.entries.data() + 1};
  for (const Parameter& parameter : entry->parameters) {
    const bool is_given = given.erase(parameter.name);
    numbers.push_back(is_given ? files::volume(shape_of(parameter.name)) : -1);
    if (!is_given && !parameter.has_default && !wants_shapes)
      throw UserError(fmt::format("`{}` needs the argument `{}`", name, parameter.name));
  }
  if (!given.empty())
    throw UserError(fmt::format("`{}` has no parameter `{}`; it has {}", name, *given.begin(),
                                list_of(entry->parameters)));
  for (const GenericRegion& region : entry->regions) {
    const files::Shape shape = shape_of(region.parameter);
    const std::int64_t d = region.dimension + (region.dimension < 0 ? std::ssize(shape) : 0);
    numbers.push_back(d >= 0 && d < std::ssize(shape) ? shape[d] : 0);
  }
  numbers.resize(interface_.request_length());
  return numbers;
}

}  // namespace tessel::resident
