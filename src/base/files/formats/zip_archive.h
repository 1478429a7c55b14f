// Zip archives, through libzip.
#pragma once

#include <string>
#include <vector>

#include "base/files/formats/zip_source.h"
#include "base/files/source.h"

namespace tessel::files {

class ZipArchive {
 public:
  /// Throws Malformed if the file is not a whole archive. If it has the member `wanted`, nothing
  /// else may be asked of it.
  explicit ZipArchive(InputFile file, const std::string& wanted = "");

  bool has(const std::string& member) const { return zip_->indices.contains(member); }
  std::vector<std::string> members() const;

  /// The member keeps the archive open. A compressed one's checksum is tested by whoever reads its
  /// last byte.
  std::unique_ptr<ByteSource> open(const std::string& member) const;

  /// As files::checksum_share.
  std::uint32_t checksum_share(Share share) const { return checksum_share(members(), share); }
  /// If the file is held, what has been read of that share is not read again.
  std::uint32_t checksum_share(const std::vector<std::string>& names, Share share) const;

  /// A share of a hash of these members' names, sizes and checksums, which is the same whether or
  /// not they are compressed. The shares' exclusive or is the hash. It changes too if a stored
  /// member ceases to match its checksum.
  std::uint64_t hash_share(const std::vector<std::string>& names, Share share) const;
  std::uint64_t hash_if_intact(const std::vector<std::string>& names) const;

 private:
  HeldFile* held_;  // Or null. The open archive keeps it alive.
  std::shared_ptr<const OpenZip> zip_;
};

/// A member to be written: `text`, or if that is empty, a stretch of some file.
struct ZipMember {
  std::string name, text;
  std::int64_t offset = 0, bytes = 0;
};

/// Writes an uncompressed archive with no dates in it.
void write_archive(const std::string& path, const std::vector<ZipMember>& members,
                   const std::string& stretches_of);

}  // namespace tessel::files
