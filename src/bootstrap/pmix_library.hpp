// libpmix, loaded on demand. It is large, and most processes that use Orrery never need it.
#pragma once

#include <pmix.h>
#include <pmix_server.h>

#include <string>
#include <string_view>

#include "base/outcome.hpp"

namespace orrery::bootstrap {

/// The library's functions, under their own names less "PMIx_".
struct PmixLibrary {
  decltype(&PMIx_Error_string) error_string;
  decltype(&PMIx_Value_destruct) value_destruct;

  decltype(&PMIx_Init) init;
  decltype(&PMIx_Put) put;
  decltype(&PMIx_Commit) commit;
  decltype(&PMIx_Fence) fence;
  decltype(&PMIx_Fence_nb) fence_nb;
  decltype(&PMIx_Get) get;
  decltype(&PMIx_Abort) abort;
  decltype(&PMIx_Finalize) finalize;

  decltype(&PMIx_server_init) server_init;
  decltype(&PMIx_generate_regex) generate_regex;
  decltype(&PMIx_generate_ppn) generate_ppn;
  decltype(&PMIx_server_register_nspace) server_register_nspace;
  decltype(&PMIx_server_register_client) server_register_client;
  decltype(&PMIx_server_setup_fork) server_setup_fork;

  /// The library then stays loaded, because its threads may outlive their use.
  static Outcome<const PmixLibrary*> load();

  /// "cannot ACTION: REASON" unless the status is a success.
  [[nodiscard]] Outcome<> check(std::string_view action, pmix_status_t status) const;
};

pmix_proc_t pmix_process(std::string_view job, pmix_rank_t rank);
pmix_info_t pmix_info(std::string_view key, const pmix_value_t& value);

}  // namespace orrery::bootstrap
