#pragma once

/* Views check every access in a debug build. Define this as 1 or 0 to choose for yourself. */
#ifndef BELLOWS_CHECK_BOUNDS
#if defined(NDEBUG) || defined(__OPTIMIZE__)
#define BELLOWS_CHECK_BOUNDS 0
#else
#define BELLOWS_CHECK_BOUNDS 1
#endif
#endif
