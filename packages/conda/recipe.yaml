# From the top of the checkout: rattler-build build --recipe packages/conda --output-dir build-conda
package:
  name: bellows
  version: 0.1.0

source:
  path: ../..

build:
  script:
    - cmake -G Ninja -B build $CMAKE_ARGS -DCMAKE_BUILD_TYPE=Release -DBELLOWS_TESTS=OFF
    - cmake --build build --target installed -j "$CPU_COUNT"
    - cmake --install build

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('cxx') }}
    - ${{ compiler('fortran') }}
    - ${{ stdlib('c') }}
    - cmake
    - ninja
  # Each of these adds itself to what the package needs when it runs.
  host:
    - asio 1.22.*
    - cli11
    - elfutils
    - fmt 9.*
    - hdf5 * nompi*
    - libboost-devel
    - libcurl
    - libprotobuf 3.21.*
    - libseccomp
    - nlohmann_json
    - openssl
    - prometheus-cpp
    - spdlog
    - xxhash
    - zlib
    - zstd
  run:
    - etcd >=3.4

tests:
  - script:
      - bellows run job --nodes 2 -- kestrel --steps 20
