// Prepares Open MPI at the start of MPI_Init, before it opens its other components.
#include "mpi/hook/repairs.hpp"

#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>
#include <string>
#include <vector>

#include "base/open_mpi_parameters.hpp"

namespace orrery::mpi::hook {
namespace {

void set_defaults(std::span<const open_mpi_parameters::Parameter> parameters) {
  for (const auto& [name, value] : parameters)
    ::setenv((std::string("OMPI_MCA_") + name).c_str(), value, 0);
}

std::string address_of(const opal_if_t* entry) {
  std::array<char, NI_MAXHOST> text{};
  sockaddr_storage address = entry->if_addr;
  if (address.ss_family == AF_INET6) reinterpret_cast<sockaddr_in6*>(&address)->sin6_scope_id = 0;
  ::getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof(address), text.data(),
                text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

}  // namespace

/// This is for a rank that `orrery run` has not started.
void select_orrery() {
  const char* named = std::getenv("OMPI_MCA_pml");
  const std::string_view choice = named != nullptr ? named : "orrery";
  if (choice != "orrery" && choice != open_mpi_parameters::orrery_or_ob1) return;
  ::setenv("OMPI_MCA_pml", "orrery", 1);
  set_defaults(open_mpi_parameters::for_right_answers);
  set_defaults(open_mpi_parameters::for_components);
  set_defaults(open_mpi_parameters::for_messages_over_orrery);
}

/// Open MPI's TCP transport can be told an interface, but not which of its addresses to use. It
/// sends from the first, which may lead nowhere.
void hide_other_addresses() {
  const char* named = std::getenv("OMPI_MCA_hook_orrery_address");
  if (named == nullptr) return;
  std::vector<opal_if_t*> entries;
  opal_if_t* listed = nullptr;
  OPAL_LIST_FOREACH(listed, &opal_if_list, opal_if_t) entries.push_back(listed);
  const auto chosen = std::ranges::find(entries, std::string(named), address_of);
  if (chosen == entries.end()) return;
  for (opal_if_t* entry : entries) {
    if (entry == *chosen || entry->if_kernel_index != (*chosen)->if_kernel_index) continue;
    opal_list_remove_item(&opal_if_list, &entry->super);
    OBJ_RELEASE(entry);
  }
}

}  // namespace orrery::mpi::hook
