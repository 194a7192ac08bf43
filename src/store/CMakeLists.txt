find_package(nlohmann_json REQUIRED)
bellows_layer(store bellows_grid)
target_link_libraries(bellows_store PRIVATE $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
