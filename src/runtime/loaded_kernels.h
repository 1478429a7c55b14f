#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/job/job.h"
#include "base/kernel/abi.h"
#include "base/kernel/spmv.h"
#include "compiler/plan/plan.h"

namespace tessel::runtime {

/// A program's kernels, built for the best level that this processor has, and its extern functions.
/// The kernels are loaded from memory, so a worker needs no place to write files.
class LoadedKernels {
 public:
  LoadedKernels(const job::Job& job, const plan::Plan& plan);
  LoadedKernels(const LoadedKernels&) = delete;
  ~LoadedKernels();

  kernel::ScalarKernel scalar_kernel(plan::KernelId id) const;
  kernel::BlockKernel block_kernel(plan::KernelId id) const;
  kernel::TraversalKernel traversal_kernel(plan::KernelId id) const;
  kernel::ProductKernel product_kernel(plan::KernelId id) const;
  const kernel::Reducer& reducer(plan::ReductionId id) const;
  void* const* externs() const { return externs_.data(); }
  /// The paths, by file name, of the extern functions' libraries and of those that they brought in.
  const std::map<std::string, std::string>& libraries() const { return libraries_; }

 private:
  using Handle = std::unique_ptr<void, int (*)(void*)>;

  void* symbol(const std::string& name) const;
  void list_libraries();
  void load_extern(const job::Job& job, const plan::Plan& plan, const plan::Extern& function);

  FileDescriptor file_;  // The loader knows an object by its path, which must stay taken.
  Handle handle_;
  std::vector<Handle> extern_libraries_;
  std::vector<void*> externs_;
  std::map<std::string, std::string> libraries_;
};

}  // namespace tessel::runtime
