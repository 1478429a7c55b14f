# Each tests/fuzz/COMPONENT_fuzz.cpp, or COMPONENT_SUBJECT_fuzz.cpp, is a libFuzzer target:
#   CXX=clang++-16 cmake -S . -B build/fuzz -G Ninja -DTESSEL_FUZZ=ON -DTESSEL_TESTS=OFF \
#     -DTESSEL_SANITIZE=fuzzer-no-link,address,undefined
#   ninja -C build/fuzz files_fuzz && build/fuzz/bin/files_fuzz CORPUS_DIRECTORY
# Any other build with tests only compiles them, so that they keep up with the code.

# workers_fuzz takes only this file of `sparse`.
add_library(tessel_workers STATIC EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/src/data/sparse/entries.cpp)
target_link_libraries(tessel_workers PUBLIC tessel_dense)

file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source IN LISTS sources)
  get_filename_component(target ${source} NAME_WE)
  string(REGEX MATCH "^[a-z]+" component ${target})
  if(TESSEL_FUZZ)
    add_executable(${target} ${source})
    target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${target} OBJECT ${source})
    target_compile_options(${target} PRIVATE -O0 -g0 -Wno-error)
  endif()
  target_link_libraries(${target} tessel_${component})
endforeach()
