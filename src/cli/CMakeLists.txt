find_package(CLI11 REQUIRED)
tessel_component(cli tessel_interpret tessel_launch tessel_report CLI11::CLI11
  $<TARGET_NAME_IF_EXISTS:tessel_check> $<TARGET_NAME_IF_EXISTS:tessel_compiler>)

add_executable(tessel main.cpp)
target_link_libraries(tessel tessel_cli)

# Until every component is in place, the command links without those that are missing.
target_link_options(tessel PRIVATE LINKER:--unresolved-symbols=ignore-all -no-pie)
