"""`flush subnormals`. NumPy's arithmetic obeys the processor's own switches, as any C code does."""

import ctypes
import platform
from contextlib import contextmanager

# Where the control register lies among the 32-bit words of C's `fenv_t`, and the bits that flush.
WORD, BITS = {"x86_64": (7, 0x8040), "aarch64": (0, 1 << 24)}[platform.machine()]
LIBM = ctypes.CDLL("libm.so.6")


@contextmanager
def flushing_subnormals():
    before = (ctypes.c_uint32 * 8)()
    LIBM.fegetenv(before)
    during = type(before)(*before)
    during[WORD] |= BITS
    LIBM.fesetenv(during)
    try:
        yield
    finally:
        LIBM.fesetenv(before)
