tessel_component(simulator tessel_life)
target_include_directories(tessel_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
add_executable(tessel-simulator main.cpp)
target_link_libraries(tessel-simulator tessel_simulator)
