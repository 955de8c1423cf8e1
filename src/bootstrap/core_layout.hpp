#pragma once

#include <cstddef>

#include "wire/core_layout.hpp"

namespace orrery::bootstrap {

/// The layout of a machine on which another launcher has started this many ranks. The machine is
/// full if they are as many as the cores of the job's cpuset, which may be only a part of the host.
wire::CoreLayout layout_for_ranks(std::size_t ranks);

}  // namespace orrery::bootstrap
