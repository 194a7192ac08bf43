#pragma once

/// For a static variable of the runtime's that a call of the program's may set. It lies in a
/// section apart, so that it is not taken for the program's state, even if there are no symbols.
#define BELLOWS_OWN_DATA gnu::section("bellows_own")
