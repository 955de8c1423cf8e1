#include "bootstrap/pmix_library.hpp"

#include <dlfcn.h>

#include "base/lasting.hpp"

namespace orrery::bootstrap {
namespace {

Outcome<PmixLibrary> open_library() {
  // Global, because PMIx's plugins expect to find its symbols.
  void* handle = ::dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL);
  if (handle == nullptr) return failure("cannot load PMIx: {}", ::dlerror());

  PmixLibrary library{};
  const char* missing = nullptr;
  const auto find = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(::dlsym(handle, name));
    if (function == nullptr) missing = name;
  };
  find(library.error_string, "PMIx_Error_string");
  find(library.value_destruct, "PMIx_Value_destruct");
  find(library.init, "PMIx_Init");
  find(library.put, "PMIx_Put");
  find(library.commit, "PMIx_Commit");
  find(library.fence, "PMIx_Fence");
  find(library.fence_nb, "PMIx_Fence_nb");
  find(library.get, "PMIx_Get");
  find(library.abort, "PMIx_Abort");
  find(library.finalize, "PMIx_Finalize");
  find(library.server_init, "PMIx_server_init");
  find(library.generate_regex, "PMIx_generate_regex");
  find(library.generate_ppn, "PMIx_generate_ppn");
  find(library.server_register_nspace, "PMIx_server_register_nspace");
  find(library.server_register_client, "PMIx_server_register_client");
  find(library.server_setup_fork, "PMIx_server_setup_fork");
  if (missing != nullptr) return failure("this PMIx is too old: it has no {}", missing);
  return library;
}

}  // namespace

Outcome<const PmixLibrary*> PmixLibrary::load() {
  static const Lasting library(open_library());
  return library->map([](const PmixLibrary& loaded) { return &loaded; });
}

Outcome<> PmixLibrary::check(std::string_view action, pmix_status_t status) const {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return {};
  return failure("cannot {}: PMIx says {}", action, error_string(status));
}

pmix_proc_t pmix_process(std::string_view job, pmix_rank_t rank) {
  pmix_proc_t process{.rank = rank};
  job.copy(process.nspace, PMIX_MAX_NSLEN);
  return process;
}

pmix_info_t pmix_info(std::string_view key, const pmix_value_t& value) {
  pmix_info_t info{.value = value};
  key.copy(info.key, PMIX_MAX_KEYLEN);
  return info;
}

}  // namespace orrery::bootstrap
