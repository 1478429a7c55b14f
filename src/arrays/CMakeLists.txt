tessel_component(arrays tessel_types)
