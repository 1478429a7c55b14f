pkg_check_modules(zip REQUIRED IMPORTED_TARGET GLOBAL libdeflate libzip zlib)
find_library(SEGYIO_LIBRARY segyio REQUIRED)
tessel_component(files tessel_types tessel_job PkgConfig::zip ${SEGYIO_LIBRARY})
target_compile_options(tessel_files PRIVATE -fopenmp-simd)

# HDF5 is loaded on first use (hdf5_library.h), so only its headers and its name are needed here.
pkg_search_module(hdf5 REQUIRED hdf5-serial hdf5)
find_library(HDF5_LIBRARY NAMES hdf5_serial hdf5 HINTS ${hdf5_LIBRARY_DIRS} REQUIRED)
execute_process(COMMAND ${CMAKE_OBJDUMP} -p ${HDF5_LIBRARY} OUTPUT_VARIABLE hdf5_headers)
string(REGEX MATCH "SONAME +([^\n]+)" hdf5_soname "${hdf5_headers}")
set(HDF5_SONAME ${CMAKE_MATCH_1} CACHE INTERNAL "")
target_compile_definitions(tessel_files PRIVATE TESSEL_HDF5_SONAME="${HDF5_SONAME}")
target_include_directories(tessel_files SYSTEM PRIVATE ${hdf5_INCLUDE_DIRS})

if(TESSEL_TESTS)
  add_executable(copy_array ${PROJECT_SOURCE_DIR}/tests/files/copy_array.cpp)
  target_link_libraries(copy_array tessel_files nlohmann_json::nlohmann_json)
  set_target_properties(copy_array PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
endif()
