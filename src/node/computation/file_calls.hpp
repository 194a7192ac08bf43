#pragma once

#include "node/computation/inputs.hpp"

namespace bellows::node {

/// Inputs::of_process(). By calling this instead, a program has the linker bring in the calls that
/// report to it, which nothing else may name.
Inputs* watched_inputs();

/// Of the file that this thread has last opened.
int last_opened_descriptor();

void before_closing(FILE* file);

/// These do nothing. They are how that reaches the other files of stand-ins.
void link_process_calls();
void link_listing_calls();
void link_zlib_calls();
void link_aio_calls();

}  // namespace bellows::node
