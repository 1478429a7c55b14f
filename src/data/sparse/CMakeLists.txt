tessel_component(sparse tessel_dense tessel_collectives tessel_files tessel_reductions)

if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(kernels/avx2.cpp PROPERTIES COMPILE_OPTIONS "-march=x86-64-v3")
  set_source_files_properties(kernels/avx512.cpp PROPERTIES COMPILE_OPTIONS "-march=x86-64-v4")
endif()
