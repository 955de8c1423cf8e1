#pragma once

#include <memory>

#include "rank/session/session.hpp"

namespace orrery::rank {

struct Detach {
  void operator()(RequestState* request) const {
    if (!request->session->inherited()) request->session->detach(*request);
  }
};

/// The handle of a request without a buffer. Dropping it neither cancels that nor waits for it.
using DetachedRequest = std::unique_ptr<RequestState, Detach>;

}  // namespace orrery::rank
