#include "cluster/launch/log_file.h"

#include <fcntl.h>

namespace tessel::launch {
namespace {

std::string bytes_of(const FileDescriptor& file, std::int64_t begin, std::int64_t end) {
  std::string text(end - begin, 0);
  file.read_at(begin, std::as_writable_bytes(std::span(text)));
  return text;
}

void put(const FileDescriptor& file, std::int64_t offset, std::string_view text) {
  file.write_at(offset, std::as_bytes(std::span(text)));
}

bool begin_alike(const FileDescriptor& one, const FileDescriptor& other, std::int64_t bytes) {
  constexpr std::int64_t kStep = 1 << 20;
  for (std::int64_t begin = 0; begin < bytes; begin += kStep) {
    const std::int64_t end = std::min(bytes, begin + kStep);
    if (bytes_of(one, begin, end) != bytes_of(other, begin, end)) return false;
  }
  return true;
}

}  // namespace

LogFile::LogFile(node::JobFolder folder, std::int64_t synced_bytes, bool will_sync)
    : folder_(std::move(folder)),
      printed_(folder_->open(Ledger::kPrinted, O_RDWR | O_CREAT)),
      will_sync_(will_sync) {
  if (printed_.size() < synced_bytes) {
    const auto copy = folder_->open_if_present(Ledger::kLog, O_RDONLY);
    if (copy && copy->size() >= synced_bytes) put(printed_, 0, bytes_of(*copy, 0, synced_bytes));
    printed_.sync();
  }
  const bool is_whole = printed_.size() >= synced_bytes;
  tail_start_ = written_ = is_whole ? synced_bytes : 0;
  printed_.resize(written_);
  const auto copy = folder_->open_if_present(Ledger::kLog, O_RDWR);
  if (copy && copy->size() > written_) {
    if (!is_whole) set_aside("log.cut-short-");
    if (is_whole && begin_alike(*copy, printed_, written_)) copy->resize(written_);
  }
  append("");
}

void LogFile::set_aside(const char* prefix) const {
  folder_->rename(Ledger::kLog, prefix + unique_suffix().substr(0, 8));
}

void LogFile::open_copy() {
  constexpr int kFlags = O_RDWR | O_CREAT | O_APPEND;
  FileDescriptor copy = folder_->open(Ledger::kLog, kFlags);
  if (copy.size() > written_ || !begin_alike(copy, printed_, copy.size())) {
    set_aside("log.edited-");
    copy = folder_->open(Ledger::kLog, kFlags);
  }
  copied_ = copy.size();
  copy_ = std::move(copy);
}

bool LogFile::append(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  tail_ += text;
  try {
    put(printed_, written_, std::string_view(tail_).substr(written_ - tail_start_));
    written_ = tail_start_ + std::ssize(tail_);
    if (!will_sync_) {
      tail_.clear();
      tail_start_ = written_;
    }
    if (!copy_) open_copy();
    copy_.write(bytes_of(printed_, copied_, written_));
    copied_ = written_;
    return true;
  } catch (const WorldError&) {
  } catch (const Untrusted&) {
  }
  copy_.close();  // It may have taken a part.
  return false;
}

void LogFile::mend() {
  try {
    if (copy_ && copy_.size() == copied_ && is_named(*folder_, Ledger::kLog, copy_)) return;
  } catch (const WorldError&) {
  }
  copy_.close();
}

void LogFile::settle_copy() try {
  copy_.close();
  if (!append("")) return;
  copy_.sync();
  folder_->sync();
} catch (const WorldError&) {
  // `printed` has the lines, and the next command tries again.
}

void LogFile::sync(std::int64_t bytes) {
  // After a failure the kernel may drop the pages, and then call the next sync a success.
  if (std::exchange(has_sync_failed_, true)) {
    const std::scoped_lock lock(mutex_);
    put(printed_, tail_start_, tail_);
  }
  printed_.sync();
  has_sync_failed_ = false;
  if (!is_named(*folder_, Ledger::kPrinted, printed_))
    throw WorldError(printed_.name() + " has been removed");
  if (const auto copy = folder_->open_if_present(Ledger::kLog, O_RDONLY)) copy->sync();
  const std::scoped_lock lock(mutex_);
  if (bytes > tail_start_) tail_.erase(0, bytes - std::exchange(tail_start_, bytes));
}

}  // namespace tessel::launch
