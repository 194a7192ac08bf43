#pragma once

/// Put before a static variable, in C or C++, to vouch for it as `--unchecked NAME` does: it may
/// change after run(), with the memory that it points to, and no result may depend on it. The
/// variable may not be thread-local, `const` or `inline`. See docs/variables.md.
#define BELLOWS_UNCHECKED_VARIABLE __attribute__((section("bellows_unchecked")))

#ifdef __cplusplus
extern "C"
#endif
    /// Before run(). Vouches for an environment variable as `--unchecked NAME` does: the program
    /// gets each node's own value, and no result may depend on it.
    void
    bellows_unchecked_environment(const char* name);
