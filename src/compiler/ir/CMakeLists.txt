tessel_component(ir tessel_tree tessel_plan)
