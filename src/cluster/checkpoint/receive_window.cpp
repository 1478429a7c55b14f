#include "cluster/checkpoint/receive_window.h"

#include "base/errors.h"
#include "base/large_memory.h"

namespace tessel::checkpoint {

std::shared_ptr<std::byte[]> ReceiveWindow::take(std::size_t bytes) try {
  std::unique_lock lock(budget_->mutex);
  budget_->returned.wait(lock, [&] { return budget_->bytes_left >= bytes; });
  budget_->bytes_left -= bytes;
  lock.unlock();
  return {reinterpret_cast<std::byte*>(allocate_large(bytes, Contents::anything)),
          [bytes, budget = budget_](std::byte* memory) {
            free_large(memory, bytes);
            const std::lock_guard lock(budget->mutex);
            budget->bytes_left += bytes;
            budget->returned.notify_all();
          }};
} catch (const std::bad_alloc&) {
  throw WorldError("cannot map memory for a checkpoint");
}

}  // namespace tessel::checkpoint
