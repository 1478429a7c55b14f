#include "cluster/launch/kept_writes.h"

#include <fcntl.h>

#include "base/files/publishing/replacing.h"
#include "cluster/launch/publishing.h"

namespace tessel::launch {
namespace {

constexpr char kFolder[] = "outputs.kept", kMark[] = "finished";

/// One of the files of each stage that the job may read from, by that stage's name.
std::map<std::string, job::StagedFile> stages_of(const std::vector<job::Output>& writes) {
  std::map<std::string, job::StagedFile> stages;
  for (const job::Output& write : writes)
    if (write.is_kept) stages[write.file.stage] = write.file;
  return stages;
}

void link_all(const OwnFolder& from, const OwnFolder& to) {
  for (const std::string& name : from.names())
    files::link_or_copy(FileDescriptor::open(from.path(name), O_RDONLY), to.descriptor(), name);
  to.sync();
}

}  // namespace

void keep_writes(const Ledger& ledger, const std::vector<job::Output>& writes) try {
  const std::map<std::string, job::StagedFile> stages = stages_of(writes);
  const std::optional<life::Fact> finish = ledger.book().state().finish;
  if (stages.empty() || !finish || has_kept_writes(ledger)) return;
  ledger.folder()->remove(kFolder);
  const OwnFolder kept = ledger.folder()->make_folder(kFolder);
  for (const auto& [name, file] : stages)
    if (const auto stage = files::Stage::find(file))
      link_all(stage->folder(), kept.make_folder(name));
  kept.replace(kMark, finish->name);
} catch (const WorldError&) {
  ledger.folder()->remove(kFolder);
}

bool has_kept_writes(const Ledger& ledger) {
  const std::optional<OwnFolder> kept = ledger.folder()->find_folder(kFolder);
  const std::optional<life::Fact> finish = ledger.book().state().finish;
  return kept && finish && kept->read(kMark) == finish->name;
}

void stage_kept_writes(const Ledger& ledger) {
  for (const auto& [name, file] : stages_of(listed_writes(ledger.folder())))
    if (const auto kept = ledger.folder()->make_folder(kFolder).find_folder(name))
      link_all(*kept, files::Stage::make(file).folder());
}

}  // namespace tessel::launch
