// Published names, in the terms of PMIx's upcalls.
#pragma once

#include <optional>
#include <span>

#include "bootstrap/pmix_library.hpp"
#include "launch/mpi/names.hpp"

namespace orrery::launch {

/// Returns nothing unless the call is about one name, whose value is a text. Nor does it for the
/// exchange with which MPI_Comm_connect and its like begin. Those must fail there, at both ends,
/// since the server can't connect groups.
std::optional<NameRequest> name_request_of(NameRequest::Action action, char** keys,
                                           std::span<const pmix_info_t> items);

pmix_status_t pmix_status_of(const NameAnswer& answer);

}  // namespace orrery::launch
