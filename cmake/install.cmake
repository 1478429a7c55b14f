# `cmake --install build --prefix DIR` installs Tessel for use with this system's libraries.
# The component `bundle` then adds those libraries; scripts/package makes a tarball and a wheel of both.
# Nothing refers to the prefix, so the installed tree can be moved.

# The program has no RPATH: wherever it is copied, it loads nothing from beside itself. A bundle's
# launcher tells the loader where the libraries are.
set_target_properties(tessel PROPERTIES INSTALL_RPATH "" BUILD_WITH_INSTALL_RPATH ON)
install(TARGETS tessel DESTINATION bin)
install(DIRECTORY docs editors examples python stdlib DESTINATION share/tessel OPTIONAL
  PATTERN __pycache__ EXCLUDE)
install(FILES README.md DESTINATION share/tessel OPTIONAL)
foreach(folder front compiler base/files cluster)  # The manual links to these.
  install(FILES src/${folder}/CASES.md DESTINATION share/tessel/src/${folder} OPTIONAL)
endforeach()

find_library(HDF5_RUNTIME ${HDF5_SONAME})
find_library(MATIO_RUNTIME ${MATIO_SONAME})
find_library(MSEED_RUNTIME ${MSEED_SONAME})
find_library(C_LIBRARY libc.so.6)
find_library(SLEEF_LIBRARY sleef)
pkg_get_variable(UCX_DIRECTORY ucx libdir)
install(CODE "
  set(program \"$<TARGET_FILE:tessel>\")
  set(loaded_later \"${HDF5_RUNTIME};${MATIO_RUNTIME};${MSEED_RUNTIME};${SLEEF_LIBRARY};${UCX_DIRECTORY}/libucp.so.0\")
  set(c_library \"${C_LIBRARY}\")
  set(ucx_directory \"${UCX_DIRECTORY}\")
  set(CMAKE_OBJDUMP \"${CMAKE_OBJDUMP}\")
  include(\"${CMAKE_CURRENT_LIST_DIR}/bundle.cmake\")"
  COMPONENT bundle EXCLUDE_FROM_ALL)
