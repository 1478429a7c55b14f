// A client of NFS 4 shows a file's access control list only in the protocol's own form (RFC 7530,
// section 6.2.1), in XDR: a count, and for each entry its type, flags, rights and a name.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tessel::files {

constexpr char kNfs4AclAttribute[] = "system.nfs4_acl";

class Nfs4Acl {
 public:
  /// No bytes give an empty one. Throws a WorldError if they end early.
  explicit Nfs4Acl(std::string_view bytes);

  bool is_empty() const { return entries_.empty(); }
  /// Otherwise it says only what the mode does.
  bool names_anybody() const;
  /// As `acl_for_replacement` in audience.h.
  std::string for_replacement(const struct stat& old, const struct stat& replacement) const;

 private:
  struct Entry {
    std::uint32_t type = 0, flags = 0, rights = 0;
    std::string who;
  };
  std::vector<Entry> entries_;
};

}  // namespace tessel::files
