pkg_check_modules(ffi REQUIRED IMPORTED_TARGET GLOBAL libffi)
tessel_component(interpret tessel_check tessel_files tessel_fourier PkgConfig::ffi ${CMAKE_DL_LIBS})
