tessel_component(compiler tessel_lower tessel_passes tessel_emit tessel_job)

file(GLOB kernel_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/base/kernel/*.h)
tessel_embed(tessel_compiler kernel_headers ${PROJECT_SOURCE_DIR}/src ${kernel_headers})
