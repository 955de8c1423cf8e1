// Open MPI's exchange of facts between ranks, which happens once, in the middle of MPI_Init.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace orrery::mpi {

/// Before the exchange. Returns whether that worked.
bool publish(std::string key, std::span<const std::byte> value);
/// After the exchange: what a rank of the world has published.
std::optional<std::vector<std::byte>> look_up(const std::string& key, int rank);

int world_size();

}  // namespace orrery::mpi
