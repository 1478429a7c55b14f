find_package(CURL REQUIRED)
tessel_component(etcd tessel_net nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
# libcurl is loaded when it is first needed; see http.cpp.
target_include_directories(tessel_etcd PRIVATE ${CURL_INCLUDE_DIRS})
