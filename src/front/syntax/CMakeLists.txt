tessel_component(syntax tessel_base)
