// Open MPI's internal headers. They tie the components to the version that they were built for.
#pragma once

#define OMPI_SKIP_MPICXX 1

// clang-format off
#include <ompi_config.h>
#include <mpi.h>
#if OMPI_MAJOR_VERSION < 5
#include <opal/threads/thread_usage.h>
// As shipped, this macro has a conversion that only C allows.
#undef OPAL_ATOMIC_COMPARE_EXCHANGE_STRONG_PTR
#define OPAL_ATOMIC_COMPARE_EXCHANGE_STRONG_PTR(at, expected, value) \
  opal_thread_compare_exchange_strong_ptr((volatile intptr_t*)(at), (void**)(expected), (void*)(value))
#else
// Two of these open a block of C that they never close, and one opens none.
#pragma push_macro("BEGIN_C_DECLS")
#pragma push_macro("END_C_DECLS")
#undef BEGIN_C_DECLS
#undef END_C_DECLS
#define BEGIN_C_DECLS
#define END_C_DECLS
extern "C" {
#include <opal/mca/base/mca_base_alias.h>
#include <opal/mca/base/mca_base_framework.h>
#include <opal/util/event.h>
}
#pragma pop_macro("BEGIN_C_DECLS")
#pragma pop_macro("END_C_DECLS")
#include <opal/class/opal_hash_table.h>
// An inline function calls this with a conversion that only C allows.
#define opal_hash_table_get_value_ptr(table, key, length, value) \
  opal_hash_table_get_value_ptr(table, key, length, (void**)(value))
#endif
// This one forgets to say that it is C.
extern "C" {
#include <opal/util/info_subscriber.h>
}
#include <ompi/communicator/communicator.h>
#include <ompi/datatype/ompi_datatype.h>
#include <ompi/mca/pml/pml.h>
#include <ompi/request/request.h>
#include <opal/datatype/opal_convertor.h>
#include <opal/runtime/opal_progress.h>
// clang-format on

/// Calls that entry of the communicator's table of collectives, past the checks of arguments.
#define ORRERY_COLLECTIVE(name, comm, ...)                      \
  (comm)->c_coll->coll_##name(__VA_ARGS__ __VA_OPT__(, )(comm), \
                              (comm)->c_coll->coll_##name##_module)

// Below, what the two versions spell differently gets one name.
#if OMPI_MAJOR_VERSION < 5
#include <opal/mca/event/event.h>
#include <opal/mca/pmix/pmix.h>

#define ORRERY_PML_INTERFACE MCA_PML_BASE_VERSION_2_0_0
#define ORRERY_COLL_INTERFACE MCA_COLL_BASE_VERSION_2_0_0
#else
#include <opal/mca/pmix/pmix-internal.h>

#define ORRERY_PML_INTERFACE MCA_PML_BASE_VERSION_2_1_0
#define ORRERY_COLL_INTERFACE MCA_COLL_BASE_VERSION_2_4_0
#define OPAL_PMIX_GLOBAL PMIX_GLOBAL
#define opal_progress() static_cast<void>(opal_progress())

inline uint32_t ompi_comm_get_cid(const ompi_communicator_t* comm) {
  return ompi_comm_get_local_cid(comm);
}
#endif

// These need the configuration above.
#include <ompi/dpm/dpm.h>
#include <ompi/errhandler/errcode.h>
#include <ompi/errhandler/errhandler.h>
#include <ompi/file/file.h>
#include <ompi/info/info.h>
#include <ompi/mca/coll/base/base.h>
#include <ompi/mca/coll/base/coll_tags.h>
#include <ompi/mca/osc/osc.h>
#include <ompi/mca/pml/base/base.h>
#include <ompi/mca/pml/base/pml_base_bsend.h>
#include <ompi/mca/pml/base/pml_base_request.h>
#include <ompi/mca/topo/base/base.h>
#include <ompi/message/message.h>
#include <ompi/request/grequest.h>
#include <ompi/runtime/mpiruntime.h>
#include <ompi/runtime/params.h>
#include <ompi/win/win.h>
#include <opal/datatype/opal_convertor_internal.h>
#include <opal/datatype/opal_datatype_internal.h>
#include <opal/mca/if/if.h>
#include <opal/mca/patcher/base/base.h>
