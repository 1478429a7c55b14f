#include "compiler/loops/loops.h"

namespace tessel::loops {

Pipeline pipeline_for(const ir::Program& program, const ir::Sweep& sweep, const SlotOf& slot_of) {
  return translate(program, sweep, slot_of);
}

}  // namespace tessel::loops
