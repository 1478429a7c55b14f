tessel_component(passes tessel_ir)
