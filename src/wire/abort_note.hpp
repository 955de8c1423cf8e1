// What `orrery::abort` tells the launcher of its process.
#pragma once

#include "orrery/types.hpp"

namespace orrery::wire {

/// The name of the launcher's local socket. A TeamNote goes there too, and differs in its length.
inline constexpr const char* abort_notes_variable = "ORRERY_ABORT_NOTES";

struct AbortNote {
  Rank rank;
  std::int32_t code = 0;
};

/// A job that is cut short never ends with 0.
constexpr int status_of_abort(int code) {
  return (code & 0xff) != 0 ? code & 0xff : 1;
}

}  // namespace orrery::wire
