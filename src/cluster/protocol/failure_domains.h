// Which machines hold the two copies of a tile.
//
// Machines fail together: neighbours share a chassis, a power supply or a switch. So the machines
// are put in a line, by their domain's label and then by name, and each holder's partner is the one
// that is halfway round the holders in that line:
//
//   line       a1  a2  a3  b1  b2  b3  c1  c2  c3      three racks, of which c is spare
//   partner    b1  b2  b3  a1  a2  a3
//
// That parts every pair unless one domain has more than half of the holders. After a loss the
// survivors keep their partners, but for the few that must trade to keep every pair apart.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/roster.h"

namespace tessel::protocol {

using Machines = std::vector<const NodeProfile*>;

/// The order in which people number machines: node9 comes before node10.
bool natural_less(const std::string& one, const std::string& other);
void put_in_line(Machines& machines);

/// The first `count` of `machines`, unless another choice is less likely to lose both copies of a
/// tile with one domain, or with a contiguous third of the line. That choice includes `favourite`
/// if it is as safe so. It includes the `survivors` among the first if other spares make that safe.
/// The `suspects` are not chosen, but they are part of the line.
Machines choose_holders(const Machines& machines, int count, const Peer& favourite,
                        const std::set<Peer>& survivors = {}, const Machines& suspects = {});

/// For each holder, the index of the holder that keeps the second copy of its tiles.
std::vector<int> choose_partners(const Machines& holders);
/// The same, but each holder keeps the partner in `wished` (-1 for none) as far as that is no less
/// safe. A new partner must be sent the whole share. `all` includes the spares.
std::vector<int> choose_partners(const Machines& holders, Machines all,
                                 const std::vector<int>& wished);

/// Whether a new epoch with `newcomers` could survive the loss of a domain, or of a contiguous
/// third of the line, that would take both copies of a tile or the majority from the present one.
/// The new one would have up to `most_holders`, which a job that is short of machines has not now.
/// `partners` are those that the holders have now, by their indices.
bool is_safer_with(const Machines& newcomers, const Machines& holders,
                   const std::vector<int>& partners, const Machines& spares, int most_holders);

/// The first of `spares` that is as safe a partner for `ward` as `partner` is, or null.
const NodeProfile* choose_stand_in(const NodeProfile& ward, const NodeProfile& partner,
                                   const Machines& spares, Machines all);

/// A domain that has both copies of some tile, or else the empty string.
std::string crowded_domain(const Machines& holders);

}  // namespace tessel::protocol
