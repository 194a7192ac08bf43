#include <google/protobuf/stubs/logging.h>

#include <cstdlib>

#include "fuzz/target.hpp"
#include "store/disk/posix_disk.hpp"

/// Writes the seeds into the folder that BELLOWS_FUZZ_CORPUS names. They must all be accepted.
extern "C" int LLVMFuzzerInitialize(int*, char***) {
  google::protobuf::SetLogHandler(nullptr);
  const char* corpus = std::getenv("BELLOWS_FUZZ_CORPUS");
  if (corpus == nullptr) return 0;
  int number = 0;
  for (const bellows::Bytes& seed : bellows::fuzz::seeds()) {
    bellows::fuzz::decode(seed);
    const auto file = bellows::store::posix_disk(corpus)->create(fmt::format("seed-{}", ++number));
    if (file) file->append(seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  try {
    bellows::fuzz::decode({data, size});
  } catch (const bellows::Error& refusal) {
    BELLOWS_CHECK(std::string_view(refusal.what()).find('\n') == std::string_view::npos);
  }
  return 0;
}
