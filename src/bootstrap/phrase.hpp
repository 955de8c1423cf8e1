// The secret as a user gives it.
#pragma once

#include <optional>
#include <string>

#include "base/outcome.hpp"

namespace orrery::bootstrap {

/// Refuses what is plainly no secret: a very short text, or a placeholder from somebody's
/// instructions. It can't tell a weak secret from a strong one. The error names `source`, and never
/// the phrase. Returns it without what an editor may have put around it: a byte-order mark and
/// blanks.
Outcome<std::string> check_phrase(std::string_view phrase, std::string_view source);

/// ORRERY_SECRET, checked, or nothing if it is unset.
Outcome<std::optional<std::string>> given_phrase();

}  // namespace orrery::bootstrap
