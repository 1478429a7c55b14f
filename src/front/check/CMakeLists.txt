tessel_component(check tessel_syntax tessel_tree)

file(GLOB library CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/stdlib/*.tsl)
tessel_embed(tessel_check library_files ${PROJECT_SOURCE_DIR}/stdlib ${library})
