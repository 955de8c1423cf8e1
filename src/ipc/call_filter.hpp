// A seccomp filter may kill a process for a call, instead of refusing it. Only a trial tells.
#pragma once

#include <sys/types.h>

#include <optional>

namespace orrery::ipc {

/// Whether this process would survive `splice` and `vmsplice`. Under a filter, a child tries them.
/// A rank's filter may kill for a fork too. So it names a `survivor` instead, and counts as one
/// only if it has as many filters, and so as a rule the same.
bool survives_splicing(std::optional<pid_t> survivor = {});

/// Whether the calling thread has any filter. It takes one quick call.
bool has_call_filter();

}  // namespace orrery::ipc
