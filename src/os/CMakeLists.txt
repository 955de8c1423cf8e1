orrery_layer(os orrery_wire)
