find_package(OpenSSL REQUIRED)
tessel_component(net tessel_base OpenSSL::SSL)
