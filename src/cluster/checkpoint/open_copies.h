#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// The copies that a node keeps open, so that it can write anew any that a cleaner of old files
/// removes. The next epoch begins from the last one's copies, so they stay open when their epoch
/// ends, until they are removed on purpose. Any thread may call this.
class OpenCopies {
 public:
  void keep(Epoch epoch, std::shared_ptr<CopyWriter> copy);
  /// Comes before the copies of those epochs are removed.
  void let_go(const std::function<bool(Epoch)>& is_unwanted);
  /// As CopyWriter::mend, for each. It does what the disk allows, and throws nothing.
  void mend();

 private:
  std::mutex mutex_;
  std::multimap<Epoch, std::shared_ptr<CopyWriter>> copies_;
};

}  // namespace tessel::checkpoint
