tessel_component(codegen tessel_ir)
