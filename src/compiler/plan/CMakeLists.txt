tessel_component(plan tessel_types)
