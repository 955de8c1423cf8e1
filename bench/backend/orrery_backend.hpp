#pragma once

#include "base/time.hpp"
#include "bench/backend/backend.hpp"
#include "orrery/team.hpp"

namespace orrery::bench {

/// Joins the job that this process was started in, through Orrery's own interface.
Outcome<std::unique_ptr<Backend>> join_orrery();

struct Interruption {
  std::string reason;
  Instant at = Clock::now();
};

/// Over a generation, which must outlive it. Unlike the others, this backend revokes the generation
/// at a failure, and throws `Interruption` once no operation is left in flight.
std::unique_ptr<Backend> backend_of(Generation& generation, Layout layout);

}  // namespace orrery::bench
