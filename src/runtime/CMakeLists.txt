tessel_component(runtime tessel_plan tessel_job tessel_arrays tessel_reductions ${CMAKE_DL_LIBS})
