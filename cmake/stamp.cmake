# cmake -DROOT=FOLDER -DSTAMP=FILE -P stamp.cmake writes the C++ file that tells `tessel` its build's id and its commit.
# The id is a hash of the names and contents of all that the program is made from. The file is left alone unless it would change.
set(sources CMakeLists.txt cmake src stdlib)
file(GLOB_RECURSE names RELATIVE ${ROOT} ${ROOT}/cmake/* ${ROOT}/src/* ${ROOT}/stdlib/*)
# Documents, and what editors and patches leave behind.
list(FILTER names EXCLUDE REGEX "\\.(md|orig|rej)$|~$|/[.#]")
list(SORT names)
set(hashes "")
foreach(name IN ITEMS CMakeLists.txt ${names})
  file(SHA256 ${ROOT}/${name} hash)
  string(APPEND hashes "${hash} ${name}\n")
endforeach()
string(SHA256 id "${hashes}")
string(SUBSTRING ${id} 0 12 id)

set(commit "")
if(EXISTS ${ROOT}/.git)
  execute_process(COMMAND git -C ${ROOT} rev-parse --short=12 HEAD
    OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  execute_process(COMMAND git -C ${ROOT} --no-optional-locks status --porcelain -- ${sources}
    OUTPUT_VARIABLE changes ERROR_QUIET)
endif()
if(commit STREQUAL "")
  set(commit unknown)
elseif(NOT changes STREQUAL "")
  string(APPEND commit +)
endif()

file(CONFIGURE OUTPUT ${STAMP} CONTENT [[
extern "C" const char tessel_source_id[] = "@id@";
extern "C" const char tessel_commit[] = "@commit@";
]] @ONLY)
