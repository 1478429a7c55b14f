# A hard limit on the stack brings back stacks of a gigabyte

A check of a fix found that a plain `ulimit -s 65536` sets the hard limit too. This is the open remainder of [threads that use up address space](threads_use_up_a_limit_on_address_space.md), which names its expected failure.
