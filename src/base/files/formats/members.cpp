#include "base/files/formats/members.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>

#include "base/errors.h"
#include "base/files/formats/npy.h"
#include "base/files/formats/npz.h"
#include "base/rounding.h"

namespace tessel::files {
namespace {

/// Where each member's bytes begin and end.
std::map<std::string, std::pair<std::int64_t, std::int64_t>> list_members(int memory) {
  std::map<std::string, std::pair<std::int64_t, std::int64_t>> members;
  WireMember member;
  for (std::int64_t at = 0;
       pread(memory, &member, sizeof member, at) == sizeof member && member.name[0];
       at = member.next)
    members[member.name] = {at + sizeof member, member.next};
  return members;
}

/// A C caller states the size of a record apart from its description, which may lack the padding.
std::unique_ptr<Source> open_exactly(std::unique_ptr<ByteSource> contents) {
  auto array = open_npy(std::move(contents));
  const std::int64_t count = volume(array->shape), bytes = array->contents->size() - array->offset;
  if (count > 0 && bytes != count * std::int64_t(array->element.bytes))
    throw Malformed(fmt::format(
        "expected items of the {} bytes that are described, but found {}. Describe padding too, as "
        "in ('', '|V4')",
        array->element.bytes, bytes / count));
  return array;
}

WireResult with_type(WireResult header, Number number) {
  header.kind = "biufc"[int(number.kind)];
  header.item_bytes = number.bytes;
  return header;
}

}  // namespace

std::set<std::string> argument_names(int memory) {
  std::set<std::string> names;
  for (const auto& [name, place] : list_members(memory))
    names.insert(name.substr(0, name.find('/')));
  return names;
}

std::unique_ptr<Source> open_argument(int memory, const std::string& name) {
  const auto members = list_members(memory);
  const auto open = [&](const std::string& member) {
    const auto found = members.find(member);
    if (found == members.end()) throw Malformed("expected an array, but found none");
    const auto [begin, end] = found->second;
    return contents_of(FileDescriptor(fcntl(memory, F_DUPFD_CLOEXEC, 0), "the arguments"), begin,
                       end);
  };
  const auto dense = members.find(name), sparse = members.find(name + "/format");
  if (sparse == members.end() || (dense != members.end() && dense->second > sparse->second))
    return open_exactly(open(name));
  return open_scipy_matrix([&](const std::string& part) { return open(name + "/" + part); });
}

Results::~Results() {
  if (!mapped_.empty()) munmap(mapped_.data(), mapped_.size());
}

void Results::reach(std::int64_t bytes) {
  if (bytes <= std::ssize(mapped_)) return;
  const std::int64_t size = round_up(bytes + bytes / 2, 1 << 20);
  // Unlike a truncation this never shrinks the file, so workers need not take turns.
  if (fallocate(memory_.get(), 0, size - 1, 1) < 0) throw_errno("cannot make room for a result");
  void* const start =
      mapped_.empty() ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_.get(), 0)
                      : mremap(mapped_.data(), mapped_.size(), size, MREMAP_MAYMOVE);
  if (start == MAP_FAILED) throw_errno("cannot make room for a result");
  mapped_ = {static_cast<std::byte*>(start), std::size_t(size)};
}

void Results::put(std::int64_t offset, const std::string& name, WireResult header,
                  std::int64_t next) {
  name.copy(header.member.name, sizeof header.member.name - 1);
  header.member.next = next;
  if (writes_headers_) std::memcpy(&mapped_[offset], &header, sizeof header);
}

Results::Room Results::add(const std::string& name, const Declared& array, bool is_declared_sparse,
                           std::optional<std::int64_t> entries) {
  Shape shape = array.shape;
  const Type& item = unfold(array.element, shape);
  const Element element = element_of(item);
  const std::string description = element.is_record() ? npy_description(item) : "";
  const std::int64_t step = packed_bytes(element);
  const std::int64_t bytes = volume(Shape{entries.value_or(volume(array.shape)),
                                          std::int64_t(packed_bytes(element_of(array.element)))});
  if (bytes >> 48) throw UserError(fmt::format("`{}` is too large to hand to the caller", name));
  if (name.size() >= kWireNameBytes)
    throw UserError(fmt::format("the name `{}` is too long to hand to the caller", name));

  const std::int64_t start = end_, fields = element.is_record() ? element.fields.size() : 0;
  const auto take = [&](std::int64_t count) {
    return std::exchange(end_, round_up(end_ + count, kWireAlignment));
  };
  take((1 + fields) * sizeof(WireResult));
  WireResult header{.kind = 'V',
                    .item_bytes = int(step),
                    .rank = int(shape.size()),
                    .is_declared_sparse = is_declared_sparse,
                    .values = take(bytes),
                    .step = step,
                    .entries = entries.value_or(-1),
                    .rows = take(entries.value_or(0) * sizeof(std::int64_t)),
                    .columns = take(entries.value_or(0) * sizeof(std::int64_t)),
                    .row_count = array.rows(),
                    .description = take(description.size() + 1)};
  std::ranges::copy(shape, header.shape);
  reach(end_);
  if (writes_headers_)
    std::memcpy(&mapped_[header.description], description.c_str(), description.size() + 1);

  const auto after = [&](std::int64_t i) {
    return i == fields ? end_ : start + (i + 1) * std::int64_t(sizeof header);
  };
  put(start, name, fields ? header : with_type(header, element.fields[0].number), after(0));
  WireResult field = header;
  for (std::int64_t i = 0; i < fields; field.values += element.fields[i++].number.bytes)
    put(after(i), name + "." + element.fields[i].name, with_type(field, element.fields[i].number),
        after(i + 1));
  return {&mapped_[header.values], reinterpret_cast<std::int64_t*>(&mapped_[header.rows]),
          reinterpret_cast<std::int64_t*>(&mapped_[header.columns])};
}

void Results::finish() {
  reach(end_ + sizeof(WireResult));
  put(std::exchange(end_, 0), "", {}, 0);
}

}  // namespace tessel::files
