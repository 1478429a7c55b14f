pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET GLOBAL hwloc)
tessel_component(node tessel_net tessel_life tessel_runtime PkgConfig::hwloc)
