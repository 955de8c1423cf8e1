// A seccomp filter may kill a process for a call, instead of refusing it. Only a trial tells.
#pragma once

#include <sys/types.h>

namespace orrery::ipc {

/// Whether this process would survive `splice` and `vmsplice`. Under a filter, a child tries them.
/// That is spared if `survivor`, which is known to, has as many filters, and so as a rule the same.
bool survives_splicing(pid_t survivor = 0);

}  // namespace orrery::ipc
