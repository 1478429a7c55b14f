# Headers only: they are compiled into every program's kernels, and into the interpreter.
find_library(SLEEF_LIBRARY sleef REQUIRED)
tessel_component(kernel ${SLEEF_LIBRARY})
