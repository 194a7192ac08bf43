bellows_layer(grid bellows_wire)
