find_package(OpenSSL REQUIRED)
tessel_component(report tessel_files tessel_launch OpenSSL::Crypto)
file(GLOB page_files CONFIGURE_DEPENDS page/*)
tessel_embed(tessel_report report_page_files ${CMAKE_CURRENT_SOURCE_DIR}/page ${page_files})
