// Open MPI's internal headers. They tie the components to the version that they were built for.
#pragma once

#define OMPI_SKIP_MPICXX 1

// clang-format off
#include <ompi_config.h>
#include <opal/threads/thread_usage.h>
// As shipped, this macro has a conversion that only C allows.
#undef OPAL_ATOMIC_COMPARE_EXCHANGE_STRONG_PTR
#define OPAL_ATOMIC_COMPARE_EXCHANGE_STRONG_PTR(at, expected, value) \
  opal_thread_compare_exchange_strong_ptr((volatile intptr_t*)(at), (void**)(expected), (void*)(value))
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
