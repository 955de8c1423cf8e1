// Open MPI's TCP transport can be told an interface, but not which of its addresses to use. It
// sends from the first, which may lead nowhere.
#include "mpi/hook/repairs.hpp"

#include "mpi/open_mpi.hpp"

// This needs the configuration that the header above has brought in.
#include <opal/mca/if/if.h>

#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>
#include <vector>

namespace orrery::mpi::hook {
namespace {

std::string address_of(const opal_if_t* entry) {
  std::array<char, NI_MAXHOST> text{};
  sockaddr_storage address = entry->if_addr;
  if (address.ss_family == AF_INET6) reinterpret_cast<sockaddr_in6*>(&address)->sin6_scope_id = 0;
  ::getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof(address), text.data(),
                text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

}  // namespace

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
