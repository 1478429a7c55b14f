#include "cluster/node/fact_folder.h"

#include <fcntl.h>

#include <atomic>
#include <cstdio>

namespace tessel::node {
namespace {

constexpr char kName[] = "job.facts";

class FactFolder final : public life::Shelf {
 public:
  explicit FactFolder(JobFolder job) : job_(std::move(job)) {}

  std::vector<std::string> names() override {
    // Only opening it by its name makes NFS look for news.
    FileDescriptor(
        ::openat(job_->descriptor().get(), kName, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC))
        .close();
    const auto folder = job_->find_folder(kName);
    return folder ? folder->names() : std::vector<std::string>();
  }

  std::optional<std::string> read(const std::string& name) override {
    const auto folder = job_->find_folder(kName);
    return folder ? folder->read(name) : std::nullopt;
  }

  void put(const std::string& name, std::string_view text, Durability durability) override {
    const OwnFolder folder = job_->make_folder(kName);
    const std::string draft = text.empty() ? name : name + "." + unique_suffix() + ".partial";
    const FileDescriptor file = folder.open(draft, O_WRONLY | O_CREAT);
    try {
      file.write(text);
      if (durability == Durability::synced) file.sync();
      if (draft != name) folder.rename(draft, name);
    } catch (const WorldError&) {
      if (draft != name) folder.remove(draft);
      throw;
    }
  }

  bool rename(const std::string& from, const std::string& to) override {
    const auto folder = job_->find_folder(kName);
    if (!folder || !folder->has(from)) return false;
    folder->rename(from, to);
    return true;
  }

  void remove(const std::string& name) override {
    if (const auto folder = job_->find_folder(kName)) folder->remove(name);
  }

  void sync() override {
    job_->make_folder(kName).sync();
    if (!is_own_name_synced_) job_->sync();
    is_own_name_synced_ = true;
  }

 private:
  JobFolder job_;
  std::atomic<bool> is_own_name_synced_ = false;
};

}  // namespace

life::Book book_in(JobFolder folder, life::JobId job) {
  return life::Book(std::make_shared<FactFolder>(std::move(folder)), job);
}

}  // namespace tessel::node
