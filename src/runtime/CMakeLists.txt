tessel_component(runtime tessel_fourier tessel_tree tessel_plan tessel_job tessel_dense tessel_reductions tessel_sparse ${CMAKE_DL_LIBS})
if(TARGET runtime_test)
  target_link_libraries(runtime_test tessel_check tessel_compiler)
endif()
