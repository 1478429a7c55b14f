tessel_component(files tessel_types)
