#pragma once

/* Views check every access in a debug build. Define this as 1 or 0 to choose for yourself. */
/* Only these checks are sure to see every read beyond the halo. They are off in an optimised build,
   as their branch stops vectorising, at a cost that was not measured. Turn them on while porting or
   changing a kernel. See journal/spot-checks.md. */
#ifndef BELLOWS_CHECK_BOUNDS
#if defined(NDEBUG) || defined(__OPTIMIZE__)
#define BELLOWS_CHECK_BOUNDS 0
#else
#define BELLOWS_CHECK_BOUNDS 1
#endif
#endif
