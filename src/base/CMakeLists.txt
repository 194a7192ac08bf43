find_package(fmt REQUIRED)
bellows_layer(base fmt::fmt xxhash zstd)
