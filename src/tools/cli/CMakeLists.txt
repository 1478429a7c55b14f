find_package(CLI11 REQUIRED)
tessel_component(cli
  tessel_check tessel_interpret tessel_compiler tessel_launch tessel_report tessel_resident CLI11::CLI11)

set(examples ${PROJECT_SOURCE_DIR}/examples)
set(demo demo/demo.sh demo/params.json demo/survey.tsl demo/verdict.tsl tomography.tsl)
list(TRANSFORM demo PREPEND ${examples}/)
tessel_embed(tessel_cli demo_files ${examples} ${demo})

add_executable(tessel main.cpp)
target_link_libraries(tessel tessel_cli)

# Only this program has the stamp, so a change of it relinks nothing else.
set(stamp ${CMAKE_CURRENT_BINARY_DIR}/stamp.cpp)
add_custom_target(tessel_stamp BYPRODUCTS ${stamp}
  COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DSTAMP=${stamp} -P ${PROJECT_SOURCE_DIR}/cmake/stamp.cmake)
target_sources(tessel PRIVATE ${stamp})
