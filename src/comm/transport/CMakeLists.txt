pkg_check_modules(ucx REQUIRED IMPORTED_TARGET GLOBAL ucx ucx-ucs)
tessel_component(transport tessel_base fmt::fmt PkgConfig::ucx)
