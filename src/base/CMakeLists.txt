find_package(OpenSSL REQUIRED)
tessel_component(base fmt::fmt Threads::Threads PkgConfig::xxhash OpenSSL::Crypto)
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS TESSEL_VERSION="${PROJECT_VERSION}")
target_link_options(tessel_base INTERFACE LINKER:--build-id)
