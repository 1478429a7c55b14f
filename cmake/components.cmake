# Each folder of src/ with a CMakeLists.txt is a component: a static library, with its unit tests in tests/unit/.

# A fused multiply-add rounds differently, and results may not depend on the processor.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 raises these falsely inside std::string and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-psabi)
endif()
# With -march=native or the like in CXXFLAGS, these releases would copy a constant such as
# {1, 1, 1, 0} as {1, 1, 1, 1}: GCC's bug 108599, which src/compiler/build.cpp keeps from the kernels.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION MATCHES "^12\\.[12]\\."
   AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  include(CheckCXXSymbolExists)
  unset(TESSEL_BUILT_FOR_AVX CACHE)
  check_cxx_symbol_exists(__AVX__ "" TESSEL_BUILT_FOR_AVX)
  if(TESSEL_BUILT_FOR_AVX)
    add_compile_options(-mtune-ctrl=^inter_unit_moves_to_vec)
  endif()
endif()
if(TESSEL_WERROR)
  add_compile_options(-Werror)
endif()
if(TESSEL_SANITIZE)
  add_compile_options(-fsanitize=${TESSEL_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TESSEL_SANITIZE})
  # Otherwise each process would begin by relocating 300 MB of the sanitizers' tables.
  string(APPEND CMAKE_EXE_LINKER_FLAGS " -no-pie")
endif()

function(tessel_components)
  foreach(name IN LISTS ARGN)
    add_subdirectory(src/${name})
  endforeach()
endfunction()

# tessel_component(NAME DEPENDENCY...) builds the current folder as the library tessel_NAME, and
# tests/unit/NAME/*.cpp as the program NAME_test.
function(tessel_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  file(GLOB inner_components */CMakeLists.txt)
  foreach(inner IN LISTS inner_components)
    get_filename_component(folder ${inner} DIRECTORY)
    file(GLOB_RECURSE theirs ${folder}/*.cpp)
    list(REMOVE_ITEM sources ${theirs})
  endforeach()
  set(scope PUBLIC)
  if(sources)
    add_library(tessel_${name} STATIC ${sources})
  else()
    add_library(tessel_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(tessel_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tessel_${name} ${scope} ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(TESSEL_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
    target_link_libraries(${name}_test tessel_${name} GTest::gmock GTest::gtest_main)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# tessel_embed(TARGET FUNCTION BASE FILE...) compiles text files into a component, so that the
# program needs no installation folder. It defines, as declared by the component itself:
#   std::span<const tessel::EmbeddedFile> FUNCTION();
function(tessel_embed target function base)
  set(entries "")
  foreach(file IN LISTS ARGN)
    file(READ ${file} text)
    file(RELATIVE_PATH name ${base} ${file})
    string(APPEND entries "{\"${name}\", R\"embedded(${text})embedded\"},\n")
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  endforeach()
  set(source ${CMAKE_CURRENT_BINARY_DIR}/${function}.cpp)
  file(WRITE ${source}.new "#include \"base/embedded.h\"\nnamespace tessel {\n"
    "std::span<const EmbeddedFile> ${function}() {\n"
    "static const EmbeddedFile files[] = {\n${entries}};\nreturn files;\n}\n}\n")
  file(COPY_FILE ${source}.new ${source} ONLY_IF_DIFFERENT)
  target_sources(${target} PRIVATE ${source})
endfunction()
