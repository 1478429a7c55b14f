# Run at install time by install.cmake: copies in all that Tessel needs, and puts a launcher in bin/.
set(own ${CMAKE_INSTALL_PREFIX}/lib/tessel)

# Under the name that it is loaded by, and not as a link, which a wheel cannot hold.
function(bundle path destination)
  get_filename_component(name ${path} NAME)
  file(REAL_PATH ${path} real)
  file(INSTALL ${real} DESTINATION ${destination} RENAME ${name} TYPE PROGRAM)

  get_filename_component(real_name ${real} NAME)
  execute_process(COMMAND dpkg-query --search "*/${real_name}" OUTPUT_VARIABLE owner ERROR_QUIET)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  if(package AND EXISTS /usr/share/doc/${package}/copyright)
    file(INSTALL /usr/share/doc/${package}/copyright
      DESTINATION ${CMAKE_INSTALL_PREFIX}/share/tessel/licences/${package})
  endif()
endfunction()

file(GET_RUNTIME_DEPENDENCIES RESOLVED_DEPENDENCIES_VAR needed
  EXECUTABLES ${program} LIBRARIES ${loaded_later}
  PRE_EXCLUDE_REGEXES "^(ld-linux.*|lib(c|m|dl|rt|pthread|resolv))\\.so")
foreach(path IN LISTS needed loaded_later)
  bundle(${path} ${own})
endforeach()

# UCX looks for its transports beside itself. They use the site's own InfiniBand libraries.
file(GLOB transports ${ucx_directory}/ucx/*.so.0)
foreach(path IN LISTS transports)
  bundle(${path} ${own}/ucx)
endforeach()

# The parts of glibc work only with one another, so all come that a user's library might ask for.
get_filename_component(glibc ${c_library} DIRECTORY)
foreach(part c m mvec dl rt pthread resolv util anl nss_files nss_dns)
  file(GLOB path ${glibc}/lib${part}.so.[0-9])
  bundle(${path} ${own}/glibc)
endforeach()
file(GLOB loader ${glibc}/ld-linux*.so.[0-9])
file(STRINGS ${program} system_loader REGEX "^/.*/ld-linux" LIMIT_COUNT 1)
file(REAL_PATH ${loader} loader)
file(INSTALL ${loader} DESTINATION ${own}/glibc RENAME tessel TYPE PROGRAM)

execute_process(COMMAND getconf GNU_LIBC_VERSION OUTPUT_VARIABLE version)
string(REGEX REPLACE "glibc 2\\.([0-9]+).*" "\\1" glibc_minor "${version}")
file(RENAME ${CMAKE_INSTALL_PREFIX}/bin/tessel ${own}/tessel)
configure_file(${CMAKE_CURRENT_LIST_DIR}/launcher.sh.in ${CMAKE_INSTALL_PREFIX}/bin/tessel @ONLY
  FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
