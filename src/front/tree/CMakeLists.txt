tessel_component(tree tessel_types)
