#pragma once

#include <string>
#include <vector>

#include "node/computation/libraries.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// How this thread computes: its floating-point mode, which the threads that it starts inherit, and
/// what each function of the maths library gives for a fixed set of arguments.
std::vector<wire::Ingredient> probe_arithmetic();

/// Those of `long double`, which rest on instructions that may differ between makes of processor.
wire::Ingredient probe_long_double();

/// The vector instructions of this processor, by which `library` chooses its algorithms.
wire::Ingredient probe_processor(const std::string& library);

/// That, for each self-tuning library. And if the job does without AVX2, whether code that goes by
/// the processor uses it all the same: a library's, or a program's that was linked without
/// `--wrap`.
std::vector<wire::Ingredient> probe_choices(const Libraries& libraries);

/// glibc has several versions of sin, exp and the like, which round differently, and picks one for
/// the processor. This is the value of the tunable glibc.cpu.hwcaps that makes a better processor
/// pick what this process has; or if `portable`, what every processor can run.
std::string hwcaps_to_match(bool portable);

/// `tunables` is a value of GLIBC_TUNABLES. Gives it with that choice of `hwcaps`, and no other.
std::string with_hwcaps(const std::string& tunables, const std::string& hwcaps);

}  // namespace bellows::node
