bellows_layer(plan bellows_base)
