tessel_component(loops tessel_ir)
