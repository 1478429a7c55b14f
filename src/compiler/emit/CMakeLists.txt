tessel_component(emit tessel_ir)
