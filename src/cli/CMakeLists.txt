find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
bellows_layer(cli bellows_plan bellows_node bellows_hdf5 CLI11::CLI11 nlohmann_json::nlohmann_json)
target_compile_definitions(bellows_cli PRIVATE BELLOWS_VERSION="${PROJECT_VERSION}")
include(report/embed.cmake)

add_executable(bellows main.cpp)
target_link_libraries(bellows PRIVATE bellows_cli)
