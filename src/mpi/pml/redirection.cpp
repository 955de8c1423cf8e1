#include "mpi/pml/redirection.hpp"

#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"

// This needs the configuration that the header above has brought in.
#include <opal/mca/patcher/base/base.h>

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <utility>

namespace orrery::mpi::pml {
namespace {

bool has_patcher = false;

bool open_patcher() {
  if (has_patcher) return true;
  has_patcher =
      mca_base_framework_open(&opal_patcher_base_framework, MCA_BASE_OPEN_DEFAULT) == OPAL_SUCCESS;
  if (has_patcher && opal_patcher->patch_address == nullptr) opal_patcher_base_select();
  return has_patcher;
}

/// Open MPI would crash where the system refuses this. It makes the page read-only again itself.
bool make_writable(const void* code) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  const auto start = reinterpret_cast<std::uintptr_t>(code) / page * page;
  return ::mprotect(reinterpret_cast<void*>(start), page, PROT_READ | PROT_WRITE | PROT_EXEC) == 0;
}

}  // namespace

bool redirect(const char* name, const void* replacement) {
  if (!open_patcher()) return false;
  Dl_info open_mpi{};
  if (::dladdr(within_libmpi(), &open_mpi) == 0) return false;
  void* library = ::dlopen(open_mpi.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return false;
  const void* function = ::dlsym(library, name);
  ::dlclose(library);
  return function != nullptr && opal_patcher->patch_address != nullptr && make_writable(function) &&
         opal_patcher->patch_address(reinterpret_cast<std::uintptr_t>(function),
                                     reinterpret_cast<std::uintptr_t>(replacement)) == OPAL_SUCCESS;
}

/// Open MPI undoes all redirections once their last user has finished.
void end_redirections() {
  if (std::exchange(has_patcher, false)) mca_base_framework_close(&opal_patcher_base_framework);
}

}  // namespace orrery::mpi::pml
