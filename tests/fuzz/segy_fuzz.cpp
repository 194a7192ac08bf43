// A SEG-Y model for Kestrel: all of its cells can be read, or it is refused.

#include <sys/mman.h>

#include <fstream>

#include "fuzz/target.hpp"
#include "input/segy_model.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  Bytes file(3600, '\0');
  file[3217] = 10;  // Metres between samples.
  file[3221] = 2;   // Samples.
  file[3225] = 3;   // Their format: integers of 16 bits.
  file[3500] = 2;   // The revision.
  file[3519] = 4;   // Traces.
  for (const int nth : {0, 1, 2, 3}) {
    Bytes trace(244, '\0');
    trace[191] = static_cast<char>(1 + nth / 2);
    trace[195] = static_cast<char>(1 + nth % 2);
    file += trace;
  }
  return {file.substr(3200)};
}

/// The input leaves out the text header, where changes would be wasted.
void decode(std::string_view input) try {
  static const kestrel::Options options{
      .model_path = fmt::format("/proc/self/fd/{}", memfd_create("model", 0))};
  std::ofstream(options.model_path) << Bytes(3200, ' ') << input;
  const kestrel::SegyModel model(options);
  model.coordinates();
  const Box whole{.upper = model.extent()};
  std::vector<float> cells(whole.cells());
  model.read(whole, {cells.data(), whole.lower, whole.size(0), whole.size(0) * whole.size(1)});
} catch (const std::runtime_error& refusal) {
  throw Error("{}", refusal.what());
}

}  // namespace bellows::fuzz
