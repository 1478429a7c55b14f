tessel_component(dense tessel_types tessel_files tessel_scatter tessel_job)
find_package(tsl-robin-map REQUIRED)
target_link_libraries(tessel_dense PRIVATE tsl::robin_map)
