tessel_component(runtime tessel_plan tessel_job tessel_arrays tessel_reductions tessel_sparse ${CMAKE_DL_LIBS})
