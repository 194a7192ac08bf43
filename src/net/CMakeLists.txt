find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
bellows_layer(net bellows_wire OpenSSL::SSL Threads::Threads)
