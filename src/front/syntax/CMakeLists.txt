tessel_component(syntax tessel_types)
