// The shared library of `recipe`, and others that can be made to take its place or to meddle.

#ifdef SEASONING
extern "C" double seasoning() {
  return SEASONING;
}
#endif

#ifdef TWO_BUILDS
extern "C" [[gnu::target_clones("avx2", "default")]] double seasoning() {
  return 1;
}
#endif

#ifdef ROUND_UP
#include <cfenv>
const int rounding = std::fesetround(FE_UPWARD);
#endif

#ifdef OWN_CBRT
extern "C" double cbrt(double) noexcept {
  return 1;
}
#endif
