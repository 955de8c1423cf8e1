orrery_layer(laggards orrery_base)
