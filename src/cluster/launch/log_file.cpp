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

constexpr std::int64_t kStep = 1 << 20;

Hasher hash_of_start(const FileDescriptor& file, std::int64_t bytes) {
  Hasher hasher;
  for (std::int64_t begin = 0; begin < bytes; begin += kStep)
    hasher.add(bytes_of(file, begin, std::min(bytes, begin + kStep)));
  return hasher;
}

/// The hasher of the file's start, if that is the log of this length.
std::optional<Hasher> verified(const OwnFolder& folder, const char* name, const LogLength& length) {
  if (length.bytes == 0) return Hasher();
  const auto file = folder.open_if_present(name, O_RDONLY);
  if (!file || file->size() < length.bytes) return std::nullopt;
  Hasher hasher = hash_of_start(*file, length.bytes);
  if (hasher.value() != length.hash) return std::nullopt;
  return hasher;
}

bool begin_alike(const FileDescriptor& one, const FileDescriptor& other, std::int64_t bytes) {
  for (std::int64_t begin = 0; begin < bytes; begin += kStep) {
    const std::int64_t end = std::min(bytes, begin + kStep);
    if (bytes_of(one, begin, end) != bytes_of(other, begin, end)) return false;
  }
  return true;
}

}  // namespace

bool LogFile::is_whole(const OwnFolder& folder, const LogLength& length) {
  return verified(folder, Ledger::kPrinted, length) || verified(folder, Ledger::kLog, length);
}

std::optional<std::string> LogFile::intact_text(const OwnFolder& folder, const LogLength& length,
                                                std::int64_t begin) {
  if (begin >= length.bytes) return std::nullopt;
  for (const char* name : {Ledger::kPrinted, Ledger::kLog}) {
    const auto file = folder.open_if_present(name, O_RDONLY);
    if (!file || file->size() < length.bytes) continue;
    ::posix_fadvise(file->get(), begin - begin % kStep, 0, POSIX_FADV_DONTNEED);  // Ask the server.
    // The hash is of the very bytes that are returned, since the file may change meanwhile.
    std::string text = bytes_of(*file, begin, length.bytes);
    Hasher hasher = hash_of_start(*file, begin);
    hasher.add(text);
    if (hasher.value() == length.hash) return text;
  }
  return std::nullopt;
}

LogFile::LogFile(node::JobFolder folder, const LogLength& synced)
    : folder_(std::move(folder)), printed_(folder_->open(Ledger::kPrinted, O_RDWR | O_CREAT)) {
  std::optional<Hasher> intact = verified(*folder_, Ledger::kPrinted, synced);
  if (!intact) {
    intact = verified(*folder_, Ledger::kLog, synced);
    if (intact) put(printed_, 0, bytes_of(folder_->open(Ledger::kLog, O_RDONLY), 0, synced.bytes));
    printed_.sync();
  }
  const bool is_whole = intact.has_value();
  if (intact) hasher_ = std::move(*intact);
  tail_start_ = written_ = is_whole ? synced.bytes : 0;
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
  hasher_.add(text);
  try {
    put(printed_, written_, std::string_view(tail_).substr(written_ - tail_start_));
    written_ = tail_start_ + std::ssize(tail_);
    if (!copy_) open_copy();
    copy_.write(bytes_of(printed_, copied_, written_));
    copied_ = written_;
    return true;
  } catch (const WorldError&) {
  } catch (const Untrusted&) {
  }
  // On NFS this may be the one report that earlier writes were dropped.
  has_failed_ = true;
  copy_.close();  // It may have taken a part.
  return false;
}

std::string LogFile::text_from(std::int64_t begin) {
  const std::scoped_lock lock(mutex_);
  if (begin >= tail_start_) return tail_.substr(begin - tail_start_);
  return bytes_of(printed_, begin, tail_start_) + tail_;
}

std::uint64_t LogFile::hash_of_first(std::int64_t bytes) const {
  return hash_of_start(printed_, bytes).value();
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
  try {
    if (has_failed_.exchange(false)) {
      const std::scoped_lock lock(mutex_);
      put(printed_, tail_start_, tail_);
    }
    printed_.sync();
  } catch (const WorldError&) {
    has_failed_ = true;
    throw;
  }
  if (!is_named(*folder_, Ledger::kPrinted, printed_))
    throw WorldError(printed_.name() + " has been removed");
  if (const auto copy = folder_->open_if_present(Ledger::kLog, O_RDONLY)) copy->sync();
  const std::scoped_lock lock(mutex_);
  if (has_failed_) throw WorldError("cannot write " + printed_.name());
  if (bytes > tail_start_) tail_.erase(0, bytes - std::exchange(tail_start_, bytes));
}

}  // namespace tessel::launch
