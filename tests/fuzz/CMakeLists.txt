# Each tests/fuzz/COMPONENT_fuzz.cpp, or COMPONENT_SUBJECT_fuzz.cpp, is a libFuzzer target:
#   CXX=clang++-16 cmake -S . -B build/fuzz -G Ninja -DTESSEL_FUZZ=ON -DTESSEL_TESTS=OFF \
#     -DTESSEL_SANITIZE=fuzzer-no-link,address,undefined
#   ninja -C build/fuzz files_fuzz && build/fuzz/bin/files_fuzz CORPUS_DIRECTORY

# workers_fuzz takes only this file of `sparse`.
add_library(tessel_workers STATIC ${PROJECT_SOURCE_DIR}/src/data/sparse/entries.cpp)
target_link_libraries(tessel_workers PUBLIC tessel_dense)

file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source IN LISTS sources)
  get_filename_component(target ${source} NAME_WE)
  string(REGEX MATCH "^[a-z]+" component ${target})
  add_executable(${target} ${source})
  target_link_libraries(${target} tessel_${component})
  target_link_options(${target} PRIVATE -fsanitize=fuzzer)
endforeach()
