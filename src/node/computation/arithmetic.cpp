#include "node/computation/arithmetic.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <array>
#include <cfenv>
#include <cmath>
#include <cstdint>
#include <limits>
#include <sstream>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "base/hash.hpp"
#include "bellows/vectorise.hpp"

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#define BELLOWS_HAS_HWCAPS
#define _Bool bool  // glibc's header is for C.
#include <sys/platform/x86.h>
#endif

namespace bellows::node {
namespace {

// Two versions of one function differ in the last bit of about one result in a thousand.
constexpr std::size_t kSamples = 8192;

wire::Ingredient ingredient(std::string name, std::uint64_t hash) {
  wire::Ingredient made;
  made.set_kind(wire::Ingredient::ARITHMETIC);
  made.set_name(std::move(name));
  made.set_hash(hash);
  return made;
}

template <class Values>
std::uint64_t hash_of(const Values& values) {
  return hash_bytes(
      {reinterpret_cast<const char*>(values.data()), values.size() * sizeof values[0]});
}

/// A library that was built with -ffast-math, for one, makes the whole process flush to zero.
wire::Ingredient probe_mode() {
  const volatile double least_normal = std::numeric_limits<double>::min();
  const volatile double subnormal = std::numeric_limits<double>::denorm_min();
  const volatile double one = 1;
  const volatile long double long_one = 1;
  const std::array results{least_normal / 2,
                           subnormal * 0x1p100,
                           one + 0x1.8p-53,
                           -one - 0x1.8p-53,
                           static_cast<double>(long_one + 0x1p-60L - long_one),
                           static_cast<double>(std::fegetround())};
  return ingredient("the floating-point mode (rounding, or flushing to zero)", hash_of(results));
}

template <class Real, class Function>
std::uint64_t sample(Function function) {
  std::vector<Real> results(kSamples);
  volatile std::uint64_t state = 1;  // Or the compiler would use its own idea of the function.
  for (Real& result : results) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    result = function(static_cast<Real>(static_cast<double>(state >> 11) * 0x1p-53));
  }
  return hash_of(results);
}

/// Whatever the job allows.
bool has_avx2() {
#ifdef __x86_64__
  unsigned unused = 0;
  unsigned features = 0;
  __get_cpuid_count(7, 0, &unused, &features, &unused, &unused);
  return __builtin_cpu_supports("avx") && (features & bit_AVX2) != 0;
#else
  return false;
#endif
}

bool do_own_resolvers_find_avx2() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

}  // namespace

std::vector<wire::Ingredient> probe_arithmetic() {
  std::vector<wire::Ingredient> found{probe_mode()};
  const auto probe = [&](const char* name, auto function) {
    found.push_back(ingredient(fmt::format("what the maths library gives for {}()", name),
                               sample<double>(function) ^ sample<float>(function)));
  };
  probe("sin", [](auto x) { return std::sin(20 * x); });
  probe("cos", [](auto x) { return std::cos(20 * x); });
  probe("tan", [](auto x) { return std::tan(20 * x); });
  probe("asin", [](auto x) { return std::asin(x); });
  probe("acos", [](auto x) { return std::acos(x); });
  probe("atan", [](auto x) { return std::atan(4 * x); });
  probe("atan2", [](auto x) { return std::atan2(x, 1 - x); });
  probe("exp", [](auto x) { return std::exp(20 * x - 10); });
  probe("exp2", [](auto x) { return std::exp2(20 * x - 10); });
  probe("log", [](auto x) { return std::log(4 * x); });
  probe("log2", [](auto x) { return std::log2(4 * x); });
  probe("pow", [](auto x) { return std::pow(4 * x, 3 - 5 * x); });
  probe("tanh", [](auto x) { return std::tanh(4 * x); });
  probe("erf", [](auto x) { return std::erf(4 * x); });
  found.push_back(ingredient("whether kernels use AVX2", detail::may_use_avx2() ? 1 : 0));
  return found;
}

// By name, or every program would count as calling them.
wire::Ingredient probe_long_double() {
  std::vector<std::uint64_t> hashes;
  for (const char* name : {"expl", "logl", "log1pl", "atanl", "sinl", "tanl"}) {
    const auto function = reinterpret_cast<long double (*)(long double)>(dlsym(RTLD_DEFAULT, name));
    if (function == nullptr) continue;
    hashes.push_back(sample<double>([&](long double x) {
      const long double result = function(4 * x);
      return static_cast<double>(result - static_cast<double>(result));  // Its last digits.
    }));
  }
  wire::Ingredient found = ingredient("what expl() and its like give", hash_of(hashes));
  found.set_path("expl");
  return found;
}

wire::Ingredient probe_processor(const std::string& library) {
  std::array<bool, 7> features{};
#ifdef __x86_64__
  features = {__builtin_cpu_is("intel") != 0,
              __builtin_cpu_supports("avx") != 0,
              has_avx2(),
              __builtin_cpu_supports("avx512f") != 0,
              __builtin_cpu_is("amd") != 0,
              __builtin_cpu_supports("fma") != 0,
              __builtin_cpu_supports("fma4") != 0};
#endif
  wire::Ingredient processor =
      ingredient(fmt::format("the kind of processor, by which {} picks its algorithms", library),
                 hash_of(features));
  processor.set_path(library);
  return processor;
}

std::vector<wire::Ingredient> probe_choices(const Libraries& libraries) {
  std::vector<wire::Ingredient> found;
  const auto add = [&](const std::string& name, bool uses_avx2) {
    found.push_back(ingredient(fmt::format("whether {} uses AVX2", name), uses_avx2 ? 1 : 0));
    found.back().set_path(name);
  };
  if (!detail::may_use_avx2()) {
    if (libraries.has_resolver) add("BELLOWS_VECTORISED", do_own_resolvers_find_avx2());
    for (const std::string& library : libraries.with_resolvers) add(library, has_avx2());
  }
  for (const std::string& library : libraries.self_tuning)
    found.push_back(probe_processor(library));
  return found;
}

std::string hwcaps_to_match([[maybe_unused]] bool portable) {
#ifdef BELLOWS_HAS_HWCAPS
  if (portable || !CPU_FEATURE_ACTIVE(AVX2)) return "-FMA,-FMA4,-AVX2";
  if (!CPU_FEATURE_ACTIVE(FMA)) return "-FMA,-FMA4";
#endif
  return "";
}

std::string with_hwcaps(const std::string& tunables, const std::string& hwcaps) {
  const std::string key = "glibc.cpu.hwcaps=";
  std::vector<std::string> kept;
  std::istringstream all(tunables);
  for (std::string tunable; std::getline(all, tunable, ':');) {
    if (!tunable.starts_with(key)) kept.push_back(tunable);
  }
  if (!hwcaps.empty()) kept.push_back(key + hwcaps);
  return fmt::format("{}", fmt::join(kept, ":"));
}

}  // namespace bellows::node
