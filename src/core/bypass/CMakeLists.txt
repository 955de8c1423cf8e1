orrery_layer(bypass orrery_match)
