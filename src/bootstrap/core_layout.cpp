#include "bootstrap/core_layout.hpp"

#include <sched.h>

#include "bootstrap/environment.hpp"

namespace orrery::bootstrap {
namespace {

/// A launcher has probably bound this process to one core. So the calling thread asks for all
/// cores, counts those that the kernel grants, and returns to its own.
std::size_t count_cores_of_cpuset() {
  cpu_set_t own;
  if (::sched_getaffinity(0, sizeof(own), &own) != 0) return 0;
  cpu_set_t cores = own;
  for (int core = 0; core < CPU_SETSIZE; ++core) CPU_SET(core, &cores);
  ::sched_setaffinity(0, sizeof(cores), &cores);
  ::sched_getaffinity(0, sizeof(cores), &cores);
  ::sched_setaffinity(0, sizeof(own), &own);
  return CPU_COUNT(&cores);
}

}  // namespace

wire::CoreLayout layout_for_ranks(std::size_t ranks) {
  if (polling_is_requested()) return wire::CoreLayout::spare;
  return ranks == count_cores_of_cpuset() ? wire::CoreLayout::full : wire::CoreLayout::unknown;
}

}  // namespace orrery::bootstrap
