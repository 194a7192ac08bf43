find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
bellows_layer(ledger bellows_net bellows_store CURL::libcurl nlohmann_json::nlohmann_json)
