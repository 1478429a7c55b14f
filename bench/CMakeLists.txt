add_executable(collectives_bench EXCLUDE_FROM_ALL collectives.cpp)
target_include_directories(collectives_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
target_link_libraries(collectives_bench tessel_collectives GTest::gtest)
