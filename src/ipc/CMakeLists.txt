orrery_layer(ipc orrery_wire)
