// Any text must give either diagnostics or a tree that keeps its contract, in bounded time.
// check_seeds.py makes a corpus and a dictionary.
#include "base/errors.h"
#include "check/check.h"
#include "tree_contract.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  try {
    const auto program = tessel::check::check_program("/nowhere/fuzz.tsl", std::string(data, size));
    tessel::tree::Contract(program).verify();
  } catch (const tessel::UserError&) {
  }
  return 0;
}
