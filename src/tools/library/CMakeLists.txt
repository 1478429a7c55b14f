# libtessel.so is plain C and needs only the C library, so it can be loaded beside anything.
add_library(tessel_library SHARED job.c arguments.c results.c)
target_include_directories(tessel_library PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(tessel_library PRIVATE _GNU_SOURCE)
# Python cannot load a library that needs a sanitizer.
target_compile_options(tessel_library PRIVATE -fno-sanitize=all)
target_link_options(tessel_library PRIVATE -fno-sanitize=all LINKER:--no-as-needed -l:libdl.so.2)
set_target_properties(tessel_library PROPERTIES OUTPUT_NAME tessel C_STANDARD 11
  C_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
target_link_libraries(tessel_library PRIVATE m)
add_dependencies(tessel tessel_library)

# The build folder is laid out like an installation, so either serves as the prefix.
configure_file(tessel.pc.in ${CMAKE_BINARY_DIR}/lib/pkgconfig/tessel.pc @ONLY)
configure_file(tessel.h ${CMAKE_BINARY_DIR}/include/tessel.h COPYONLY)
include(fortran_module.cmake)
install(TARGETS tessel_library DESTINATION lib)
install(FILES tessel.h ${CMAKE_BINARY_DIR}/include/tessel.f90 DESTINATION include)
install(FILES ${CMAKE_BINARY_DIR}/lib/pkgconfig/tessel.pc DESTINATION lib/pkgconfig)
