#include "cluster/checkpoint/archive.h"

#include <fmt/format.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/errors.h"
#include "cluster/checkpoint/folders.h"

namespace tessel::checkpoint {
namespace {

constexpr char kNoRoom[] = "did-not-fit";

/// The job's log and outputs may need the room. The mark is for writers that come later.
[[noreturn]] void give_room_back(const OwnFolder& folder) {
  const auto remove_copies = [&] {
    for (const std::string& name : folder.names())
      if (name != kNoRoom) folder.remove(name);
  };
  remove_copies();
  open_to_write(folder.path(kNoRoom));
  remove_copies();
  throw WorldError("cannot write " + folder.path() + ": No space left on device, or in the quota");
}

/// If the other tiles are as large as these.
bool has_room_for_all(const OwnFolder& folder, const Manifest& manifest, int tiles) {
  double bytes = 0;
  for (const Part& part : manifest.parts) bytes += part.is_optional() ? 0 : double(part.bytes);
  struct statvfs disk {};
  return ::statvfs(folder.path().c_str(), &disk) == 0 &&
         double(disk.f_bavail) * double(disk.f_frsize) >
             bytes * tiles / (manifest.tiles.end - manifest.tiles.begin);
}

void write_compactly(CopyReader& from, Manifest manifest, const FileDescriptor& to,
                     const std::function<void()>& after_each_part) {
  std::vector<std::byte> buffer(kMaxPartBytes);
  std::uint64_t end = Superblock::kEnd;
  // The archive is written whole each time, and a stop waits for it.
  std::erase_if(manifest.parts, std::mem_fn(&Part::is_optional));
  for (Part& part : manifest.parts) {
    if (!from.read_part(part, buffer)) {
      throw WorldError(fmt::format("this machine's copy of tile {} is damaged", part.tile));
    }
    part.offset = end;
    to.write_at(end, std::span(buffer).first(part.bytes));
    end += part.bytes;
    after_each_part();
  }
  std::string encoded = encode(manifest);
  Superblock superblock = Superblock::of(manifest, encoded, end);
  to.write_at(end, std::as_bytes(std::span(encoded)));
  to.write_at(0, std::as_bytes(std::span(&superblock, 1)));
  to.sync();
}

}  // namespace

std::filesystem::path Archive::directory_of(const CheckpointId& checkpoint) const {
  return directory_ /
         fmt::format("iteration-{}.epoch-{}-{:08x}{}", checkpoint.iteration,
                     checkpoint.epoch.number, checkpoint.epoch.tag,
                     checkpoint.interim > 0 ? fmt::format(".interim-{}", checkpoint.interim) : "");
}

std::vector<CheckpointId> Archive::checkpoints() const {
  std::vector<CheckpointId> found;
  for (const std::string& name : names_in(directory_)) {
    CheckpointId id;
    std::sscanf(name.c_str(), "iteration-%" SCNd64 ".epoch-%u-%x.interim-%" SCNd64, &id.iteration,
                &id.epoch.number, &id.epoch.tag, &id.interim);
    if (directory_of(id).filename() == name) found.push_back(id);
  }
  return found;
}

std::vector<CheckpointId> Archive::whole() const {
  std::vector<CheckpointId> found;
  for (const CheckpointId& checkpoint : checkpoints()) {
    std::vector<TileRun> runs;
    for (const CopyName& name : copies_in(directory_of(checkpoint))) runs.push_back(name.tiles);
    if (!first_gap(std::move(runs), tiles_)) found.push_back(checkpoint);
  }
  std::ranges::sort(found);
  return found;
}

CheckpointId Archive::latest() const {
  CheckpointId latest;
  for (const CheckpointId& one : whole())
    latest = std::ranges::max(one, latest, {}, &CheckpointId::point);
  return latest;
}

void Archive::add(const CheckpointId& checkpoint, CopyReader& copy,
                  const std::function<void()>& after_each_part, const CheckpointId& proven) const {
  std::optional<Manifest> manifest = copy.manifest(checkpoint);
  if (!manifest) throw WorldError("this machine's copy of the checkpoint is damaged");
  make_folder(directory_);
  if (manifest->tiles.begin == 0) {
    CheckpointId kept = latest();
    for (const CheckpointId& old : checkpoints()) {
      if (old < checkpoint && old != kept && old != proven) remove_if_present(directory_of(old));
    }
  }

  const OwnFolder folder = make_folder(directory_of(checkpoint));
  const std::string name = CopyName{checkpoint.epoch, manifest->tiles}.file_name();
  const std::string draft = name + "." + unique_suffix();
  if (folder.has(kNoRoom) && has_room_for_all(folder, *manifest, tiles_)) folder.remove(kNoRoom);
  try {
    errno = 0;
    const FileDescriptor to = open_to_write(folder.path(draft));
    if (folder.has(kNoRoom)) throw WorldError(kNoRoom);
    write_compactly(copy, *manifest, to, after_each_part);
    folder.rename(draft, name);
  } catch (const WorldError&) {
    const bool lacks_room = errno == ENOSPC || errno == EDQUOT || folder.has(kNoRoom);
    folder.remove(draft);
    if (lacks_room && !std::ranges::count(whole(), checkpoint)) give_room_back(folder);
    throw;
  }
  folder.sync();
}

}  // namespace tessel::checkpoint
