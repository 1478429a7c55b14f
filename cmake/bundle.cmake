# Run at install time by install.cmake: copies in all that Tessel needs but the C library.
set(libraries ${CMAKE_INSTALL_PREFIX}/lib/tessel)

file(GET_RUNTIME_DEPENDENCIES RESOLVED_DEPENDENCIES_VAR needed
  EXECUTABLES ${program} LIBRARIES ${loaded_later}
  PRE_EXCLUDE_REGEXES "^(ld-linux.*|lib(c|m|dl|rt|pthread|resolv))\\.so")
file(INSTALL ${needed} ${loaded_later} DESTINATION ${libraries} FOLLOW_SYMLINK_CHAIN)

# UCX looks for its transports beside itself. They use the site's own InfiniBand libraries.
file(GLOB transports ${ucx_directory}/ucx/*.so*)
file(INSTALL ${transports} DESTINATION ${libraries}/ucx)

# The licences of what was copied.
foreach(path IN LISTS needed loaded_later)
  file(REAL_PATH ${path} path)
  get_filename_component(name ${path} NAME)
  execute_process(COMMAND dpkg-query --search "*/${name}" OUTPUT_VARIABLE owner ERROR_QUIET)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  if(package AND EXISTS /usr/share/doc/${package}/copyright)
    file(INSTALL /usr/share/doc/${package}/copyright
      DESTINATION ${CMAKE_INSTALL_PREFIX}/share/tessel/licences/${package})
  endif()
endforeach()
