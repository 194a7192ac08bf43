#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "wire/client.pb.h"

// Things as scripts read them. docs/reference.md lists the fields, which must stay as they are.
namespace bellows::cli {

using Json = nlohmann::ordered_json;

Json text_or_null(const std::string& text);

Json status_json(const wire::JobStatus& status);

/// Throws Error if the status names a node that it does not list.
Json layout_json(const wire::JobStatus& status);

/// On one line.
void print_json(const Json& json);

}  // namespace bellows::cli
