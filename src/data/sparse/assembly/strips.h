#pragma once

#include "data/sparse/assembly/draft.h"

namespace tessel::sparse {

/// Long lines that range over many minors need indices of 32 bits, and find little of the vector in
/// cache. This cuts each of their panels into strips, which are panels over a part of the minors.
/// It does nothing unless the lines' minors rise, and their pieces are still long.
void cut_into_strips(PanelDraft& draft, const Nonzeros& nonzeros);

}  // namespace tessel::sparse
