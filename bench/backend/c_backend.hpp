#pragma once

#include "bench/backend/backend.hpp"

namespace orrery::bench {

/// Joins the job that this process was started in, through Orrery's interface for C.
Outcome<std::unique_ptr<Backend>> join_orrery_in_c();

}  // namespace orrery::bench
