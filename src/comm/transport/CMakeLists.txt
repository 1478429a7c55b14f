find_package(OpenSSL REQUIRED)
tessel_component(transport tessel_base fmt::fmt OpenSSL::Crypto ${CMAKE_DL_LIBS})

# UCX is loaded on first use (ucx.h), so only its headers are needed here.
pkg_check_modules(ucx REQUIRED ucx)
target_include_directories(tessel_transport SYSTEM PUBLIC ${ucx_INCLUDE_DIRS})
