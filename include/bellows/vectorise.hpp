#pragma once

// A kernel given to a phase is compiled twice, for plain x86-64 and for AVX2, along with all that
// can be inlined into it; all nodes of a job run the same one. The bits are the same in any case,
// because Bellows::bellows compiles programs with -ffp-contract=off and never with -ffast-math.
// But OpenMP lets a compiler add in as many lanes as it has, so with that there is one version
// only.

#ifdef __FAST_MATH__
#error "-ffast-math makes results depend on the processor, so tiles could not move between nodes"
#endif

#if defined(__x86_64__) && !defined(_OPENMP)
#define BELLOWS_HAS_TWO_VERSIONS
#endif

/// Put before a function in another file, C or C++, to give it the same two versions. It must not
/// throw. Sanitizers cannot run the resolver that picks a version, so they get the plain one.
/// It gains AVX2, by an amount that was not measured. It is not automatic, as the header cannot
/// reach other files: use it where a kernel spends its time in one. See journal/same-bits.md.
#if defined(BELLOWS_HAS_TWO_VERSIONS) && !defined(__SANITIZE_ADDRESS__) && \
    !defined(__SANITIZE_THREAD__)
#define BELLOWS_VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define BELLOWS_VECTORISED
#endif

/// The same, with a third version for AVX-512, which each node runs if it can. It gained up to 27%
/// on Kestrel from the cache. It is not what BELLOWS_VECTORISED does, as there g++ 12 fuses the
/// multiplies and adds of interleaved complex numbers, and two NaNs may combine otherwise. Use it
/// for stencils on real numbers. See journal/same-bits.md.
#if defined(BELLOWS_HAS_TWO_VERSIONS) && !defined(__SANITIZE_ADDRESS__) && \
    !defined(__SANITIZE_THREAD__)
#define BELLOWS_VECTORISED_512 __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define BELLOWS_VECTORISED_512
#endif

/// Put before a loop in which no iteration reads what another writes. A wide stencil needs it: the
/// compiler gives up on vectorising when there are more than ten possible overlaps to rule out.
/// Without it Kestrel's stencil ran three times slower. It is not automatic, as on a loop that does
/// read what it writes it changes the answer. See journal/kestrel.md.
#ifdef __clang__
#define BELLOWS_INDEPENDENT _Pragma("clang loop vectorize(assume_safety)")
#else
#define BELLOWS_INDEPENDENT _Pragma("GCC ivdep")
#endif

#ifdef __cplusplus
namespace bellows::detail {

/// Whether the processor has AVX2, and the job lets this process use it.
bool may_use_avx2();

#ifdef BELLOWS_HAS_TWO_VERSIONS
template <class Function, class Argument>
[[gnu::target("avx2"), gnu::flatten]] void call_with_avx2(const Function& function,
                                                          Argument& argument) {
  function(argument);
}
#endif

template <class Function, class Argument>
void call_vectorised(const Function& function, Argument& argument) {
#ifdef BELLOWS_HAS_TWO_VERSIONS
  if (may_use_avx2()) return call_with_avx2(function, argument);
#endif
  function(argument);
}

}  // namespace bellows::detail
#endif
