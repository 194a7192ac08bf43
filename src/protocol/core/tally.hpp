#pragma once

#include <vector>

#include "wire/message.pb.h"

namespace bellows::protocol {

/// Says only what is true of all the parts, which are of one era and shape.
wire::Tally combine_tallies(const std::vector<const wire::Tally*>& parts);

/// Whether `a` says anything that a parent would act on, and `b` did not.
bool differs(const wire::Tally& a, const wire::Tally& b);

}  // namespace bellows::protocol
