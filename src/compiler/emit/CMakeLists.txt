tessel_component(emit tessel_loops)
