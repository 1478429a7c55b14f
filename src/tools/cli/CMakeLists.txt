find_package(CLI11 REQUIRED)
tessel_component(cli
  tessel_check tessel_interpret tessel_compiler tessel_launch tessel_report tessel_resident CLI11::CLI11)

add_executable(tessel main.cpp)
target_link_libraries(tessel tessel_cli)
