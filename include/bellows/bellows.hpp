#pragma once

// All of the API but bellows/hdf5.hpp. See docs/api.md.

#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"
#include "bellows/loop.hpp"
#include "bellows/phase.hpp"
#include "bellows/program.hpp"
#include "bellows/tile.hpp"
#include "bellows/vectorise.hpp"
#include "bellows/view.hpp"
