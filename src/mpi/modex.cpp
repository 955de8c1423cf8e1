#include "mpi/modex.hpp"

#include "mpi/open_mpi.hpp"

// This one needs the configuration that the header above has brought in.
#include <opal/mca/pmix/pmix.h>

namespace orrery::mpi {

bool publish(std::string key, std::span<const std::byte> value) {
  int outcome = OPAL_SUCCESS;
  OPAL_MODEX_SEND_STRING(outcome, OPAL_PMIX_GLOBAL, key.data(), value.data(), value.size());
  return outcome == OPAL_SUCCESS;
}

std::optional<std::vector<std::byte>> look_up(const std::string& key, int rank) {
  const opal_process_name_t name{OMPI_PROC_MY_NAME->jobid, static_cast<opal_vpid_t>(rank)};
  opal_value_t* found = nullptr;
  if (opal_pmix.get(&name, key.c_str(), nullptr, &found) != OPAL_SUCCESS || found == nullptr) {
    return std::nullopt;
  }
  const auto bytes = std::as_bytes(std::span(found->data.bo.bytes, found->data.bo.size));
  std::vector value(bytes.begin(), bytes.end());
  OBJ_RELEASE(found);
  return value;
}

int world_size() {
  return static_cast<int>(ompi_process_info.num_procs);
}

}  // namespace orrery::mpi
