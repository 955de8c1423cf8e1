// `orrery deputy`, which ssh or srun starts on a host. It runs that machine's launcher as the
// starting command orders, and kills it once that command is gone or has long been silent.
#pragma once

namespace orrery::launch {

[[noreturn]] void serve_as_deputy();

}  // namespace orrery::launch
