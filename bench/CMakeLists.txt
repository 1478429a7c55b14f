add_executable(collectives_bench EXCLUDE_FROM_ALL collectives.cpp)
target_include_directories(collectives_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
target_link_libraries(collectives_bench tessel_collectives GTest::gtest)

add_executable(print_placement sparse/placement.cpp)
target_link_libraries(print_placement tessel_sparse)
set_target_properties(print_placement PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_executable(count_balance real_size/count_balance.cpp)
target_link_libraries(count_balance tessel_sparse)
set_target_properties(count_balance PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
