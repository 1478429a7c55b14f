#include "base/files/formats/zip_archive.h"

#include <fmt/core.h>
#include <libdeflate.h>
#include <zip.h>
#include <zlib.h>

#include <algorithm>
#include <ctime>

#include "base/errors.h"
#include "base/files/formats/zip_source.h"
#include "base/files/held_file.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

std::string zip_message(int code) {
  zip_error_t error;
  zip_error_init_with_code(&error, code);
  std::string message = zip_error_strerror(&error);
  zip_error_fini(&error);
  return message;
}

class MemberBytes : public ByteSource {
 public:
  MemberBytes(std::shared_ptr<zip> archive, const zip_stat_t& status, HeldFile* held)
      : archive_(std::move(archive)), status_(status) {
    rewind();
    if (!held || !seeks_cheaply()) return;
    share_ = held->share();
    summed_ = &held->checksum_of(status.name);
  }

  std::int64_t size() const override { return status_.size; }
  std::uint32_t checksum() const { return status_.crc; }
  bool seeks_cheaply() const override { return status_.comp_method == ZIP_CM_STORE; }

  /// A worker's share of the elements begins near its share of the bytes, so short gaps are filled.
  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    constexpr std::int64_t kLongestGap = 4 << 10;
    if (!summed_) return read_only(offset, into);
    const std::int64_t begin = share_.begin(size()), end = share_.end(size());
    if (offset - (begin + summed_->bytes) <= kLongestGap)
      sum_up_to(std::min(offset, end), begin, *summed_);
    read_only(offset, into);
    const std::int64_t next = begin + summed_->bytes,
                       stop = std::min(end, offset + std::ssize(into));
    if (offset <= next && next < stop) add(into.subspan(next - offset, stop - next), *summed_);
  }

  std::uint32_t checksum_of(Share share) {
    HeldFile::Checksum fresh;
    const bool is_begun = summed_ && share.index == share_.index && share.count == share_.count;
    HeldFile::Checksum& sum = is_begun ? *summed_ : fresh;
    sum_up_to(share.end(size()), share.begin(size()), sum);
    return sum.value;
  }

 private:
  static void add(std::span<const std::byte> bytes, HeldFile::Checksum& sum) {
    sum.value =
        libdeflate_crc32(sum.value, bytes.data(), bytes.size());  // Several times zlib's speed.
    sum.bytes += std::ssize(bytes);
  }

  void sum_up_to(std::int64_t end, std::int64_t begin, HeldFile::Checksum& sum) {
    for (Bytes piece; begin + sum.bytes < end; add(piece, sum)) {
      piece.resize(std::min<std::int64_t>(end - begin - sum.bytes, 256 << 10));
      read_only(begin + sum.bytes, piece);
    }
  }

  void read_only(std::int64_t offset, std::span<std::byte> into) {
    errno = 0;
    if (offset != position_) seek(offset);
    read(into);
    std::byte beyond;  // libzip tests the checksum when it is asked for more than there is.
    if (position_ == size() && zip_fread(file_.get(), &beyond, 1) != 0) fail();
  }

  /// libzip may take a failed read for the end of the file, so only errno tells.
  [[noreturn]] void fail() const {
    if (is_trouble(errno)) throw_errno(fmt::format("cannot read {} in an archive", status_.name));
    zip_error_t* error = file_ ? zip_file_get_error(file_.get()) : zip_get_error(archive_.get());
    throw Malformed(fmt::format(
        "expected {} bytes in its member {}, but found damage: {}", size(), status_.name,
        zip_error_code_zip(error) ? zip_error_strerror(error) : "bad size"));
  }

  void rewind() {
    errno = 0;
    file_.reset(zip_fopen_index(archive_.get(), status_.index, 0));
    if (!file_) fail();
    position_ = 0;
  }

  void seek(std::int64_t offset) {
    if (offset < position_ && !seeks_cheaply()) rewind();
    if (seeks_cheaply()) {
      if (zip_fseek(file_.get(), position_ = offset, SEEK_SET) != 0) fail();
      return;
    }
    Bytes skipped(std::min<std::int64_t>(offset - position_, 256 << 10));
    while (position_ < offset)
      read(std::span(skipped).first(std::min<std::int64_t>(offset - position_, skipped.size())));
  }

  void read(std::span<std::byte> into) {
    while (!into.empty()) {
      const zip_int64_t count = zip_fread(file_.get(), into.data(), into.size());
      if (count <= 0) fail();
      position_ += count;
      into = into.subspan(count);
    }
  }

  std::shared_ptr<zip> archive_;
  zip_stat_t status_;
  std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file_{nullptr, zip_fclose};
  std::int64_t position_ = 0;
  Share share_;
  HeldFile::Checksum* summed_ = nullptr;  // Of `share_`, if the file is held.
};

bool add_member(zip* archive, const ZipMember& member, const std::string& stretches_of) {
  zip_source_t* source =
      member.text.empty()
          ? zip_source_file(archive, stretches_of.c_str(), member.offset, member.bytes)
          : zip_source_buffer(archive, member.text.data(), member.text.size(), 0);
  const zip_int64_t index = source ? zip_file_add(archive, member.name.c_str(), source, 0) : -1;
  if (index < 0) {
    zip_source_free(source);
    return false;
  }
  std::tm start_of_1980{.tm_hour = 12, .tm_mday = 1, .tm_year = 80, .tm_isdst = -1};
  return zip_set_file_compression(archive, index, ZIP_CM_STORE, 0) == 0 &&
         zip_file_set_mtime(archive, index, std::mktime(&start_of_1980), 0) == 0 &&
         zip_file_set_external_attributes(archive, index, 0, ZIP_OPSYS_UNIX, 0100644u << 16) == 0;
}

}  // namespace

ZipArchive::ZipArchive(InputFile file, const std::string& wanted) : held_(file.held()) {
  const std::string path = file.name();
  const std::int64_t bytes = file.size();
  int code = 0;
  zip_ = open_zip(std::move(file), wanted, code);
  if (!zip_ && is_trouble(errno)) throw_errno("cannot read " + path);
  if (!zip_)
    throw Malformed(
        fmt::format("expected a whole .npz archive, but found {} bytes that are truncated or "
                    "something else ({})",
                    bytes, zip_message(code)));
}

std::vector<std::string> ZipArchive::members() const {
  std::vector<std::string> names;
  for (const auto& [name, index] : zip_->indices) names.push_back(name);
  return names;
}

std::unique_ptr<ByteSource> ZipArchive::open(const std::string& member) const {
  zip_stat_t status;
  const auto found = zip_->indices.find(member);
  if (found == zip_->indices.end() || zip_stat_index(zip_->archive, found->second, 0, &status) != 0)
    throw Malformed(fmt::format("expected a member {}, but found none", member));
  if (status.size >> 62) throw Malformed(fmt::format("the size of {} is damaged", member));
  return std::make_unique<MemberBytes>(std::shared_ptr<zip>(zip_, zip_->archive), status, held_);
}

/// A CRC is linear: that of a whole is the exclusive or of its parts', each followed by zeros.
std::uint32_t ZipArchive::checksum_share(const std::vector<std::string>& names, Share share) const {
  std::uint32_t difference = 0;
  for (const std::string& name : names) {
    const auto opened = open(name);
    auto& member = static_cast<MemberBytes&>(*opened);
    if (!member.seeks_cheaply()) continue;
    difference ^=
        crc32_combine(member.checksum_of(share), 0, member.size() - share.end(member.size()));
    if (share.index == 0) difference ^= member.checksum();
  }
  return difference;
}

std::uint64_t ZipArchive::hash_share(const std::vector<std::string>& names, Share share) const {
  return (share.index == 0 ? hash_if_intact(names) : 0) ^ checksum_share(names, share);
}

std::uint64_t ZipArchive::hash_if_intact(const std::vector<std::string>& names) const {
  std::string list;
  for (const std::string& name : names) {
    const auto member = open(name);
    list += fmt::format("{} {} {}\n", name, member->size(),
                        static_cast<const MemberBytes&>(*member).checksum());
  }
  return hash_text(list);
}

void write_archive(const std::string& path, const std::vector<ZipMember>& members,
                   const std::string& stretches_of) {
  int code = 0;
  zip* archive = zip_open(path.c_str(), ZIP_CREATE | ZIP_TRUNCATE, &code);
  if (!archive) throw WorldError(fmt::format("cannot write {}: {}", path, zip_message(code)));
  const auto add = [&](const ZipMember& member) {
    return add_member(archive, member, stretches_of);
  };
  if (std::ranges::all_of(members, add) && zip_close(archive) == 0) return;
  const WorldError error(fmt::format("cannot write {}: {}", path, zip_strerror(archive)));
  zip_discard(archive);
  throw error;
}

}  // namespace tessel::files
