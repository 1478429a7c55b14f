pkg_check_modules(ucx REQUIRED IMPORTED_TARGET GLOBAL ucx ucx-ucs)
find_package(OpenSSL REQUIRED)
tessel_component(transport tessel_base fmt::fmt OpenSSL::Crypto PkgConfig::ucx)
