#include "data/dense/roots.h"

#include "base/errors.h"

namespace tessel::dense {

RootFinder::RootFinder(const Layout& layout, Format format, int copy)
    : layout_(layout),
      format_(std::move(format)),
      copy_(copy),
      whole_(layout.region().box()),
      size_(whole_.size()) {
  if (size_ > 0) find_tile(whole_.low);
}

void RootFinder::find_tile(const Point& position) {
  tile_ = layout_.owner(position);
  box_ = layout_.box(tile_);
  if (layout_.is_replicated()) tile_ = copy_;
  stored_ = format_.stored_box(box_);
  first_ = stored_.offset_of(box_.low);
  if (stored_.size() > UINT32_MAX - scatter::kBlock)
    throw UserError(
        "a tile of an array has over 4 billion elements, too many to reach by computed subscripts "
        "or from a sparse array; use more processes, or a larger --tiles");
}

void start_fetch(scatter::Fetch& fetch, const Array& source) {
  fetch.begin();
  for (int i = 0; const Tile& tile : source.tiles()) fetch.put(i++, first_root(tile));
  fetch.start();
}

}  // namespace tessel::dense
