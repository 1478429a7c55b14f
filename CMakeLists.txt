cmake_minimum_required(VERSION 3.25)
project(Tessel VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(TESSEL_TESTS "Build the unit tests" ON)
# Keeps warnings out of the source; the gain was not measured. Off, so that another compiler's new
# warning stops no user's build. CI turns it on. No journal entry weighs it; journal/old-systems.md
# has the compilers that must work.
option(TESSEL_WERROR "Treat warnings as errors" OFF)
# Finds inputs that crash a parser; 10.1 million inputs to the file readers found none. Off, since
# it needs Clang 16 and libFuzzer. Turn it on after changing a parser or a reader. See
# journal/array-files.md and journal/testing-the-language.md.
option(TESSEL_FUZZ "Build the libFuzzer targets, with Clang" OFF)
# Finds bad addresses, undefined behaviour and races; the gain was not measured. Off, since it slows
# every process. scripts/sanitize turns it on: run that after changing code that has threads or raw
# memory. See journal/testing-the-language.md.
set(TESSEL_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

include(cmake/libraries.cmake)
include(cmake/components.cmake)

# In the order of a program's journey. A component may depend only on those before it.
tessel_components(
  base base/kernel base/types base/fourier base/job base/files
  front/syntax front/tree front/check front/interpret
  compiler/plan compiler/ir compiler/lower compiler/passes compiler/loops compiler/emit
  compiler
  comm/transport comm/collectives comm/scatter
  data/dense data/reductions data/sparse
  runtime
  cluster/net cluster/checkpoint cluster/protocol cluster/life
  cluster/node cluster/launch
  tools/report tools/resident tools/cli tools/library)

if(TESSEL_FUZZ OR TESSEL_TESTS)
  add_subdirectory(tests/fuzz)
endif()

include(cmake/install.cmake)
if(TESSEL_TESTS)
  add_subdirectory(tests/simulator)
  add_subdirectory(bench)
endif()
