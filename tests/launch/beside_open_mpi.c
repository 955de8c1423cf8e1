/* Part of each MPI program of the tests. Open MPI leaks, and is not built with the thread
 * sanitizer, which therefore doesn't see how it hands things from thread to thread. */

const char* __asan_default_options(void) {
  return "detect_leaks=0";
}

const char* __tsan_default_options(void) {
  return "ignore_noninstrumented_modules=1 detect_deadlocks=0";
}

/* Open MPI's inline functions for requests and for counting references, and its lists of free
 * requests, order nothing that the sanitizer sees. Nor does MPI_Wait, after which a program reads
 * the buffers of a collective that another thread has advanced. */
const char* __tsan_default_suppressions(void) {
  return "race:ompi_request_wait_completion\n"
         "race:coll::CollectiveRequest::complete\n"
         "race:coll::keep_communicator\n"
         "race:program::Buffer::\n"
         "race:osc::WindowRequest::complete\n"
         "race:pml::Transfer::complete\n"
         "race:pml::Transfer::~Transfer\n";
}
