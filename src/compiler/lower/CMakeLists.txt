tessel_component(lower tessel_ir)
