#pragma once

#include <string>

#include "wire/job.pb.h"

// Gives each word of `--unchecked` one meaning. See journal/one-word-one-meaning.md.
namespace bellows::cli {

/// Those that an earlier program has declared go. And a bare word gives way to one that says its
/// kind or scope, so that `amend` can settle a stored one.
void drop_outdated_words(wire::Settings& settings);

/// Takes over the words of the program's `answer`, which says which of the job's name variables.
/// Throws Error for one that also names an input.
void settle_words(wire::Settings& settings, const wire::Settings& answer);

/// Throws Error if that waiver of `amend` is also the name of a variable of the program's, for
/// which the job does not vouch yet.
void refuse_ambiguous_waiver(const wire::Settings& settings, const std::string& word);

}  // namespace bellows::cli
