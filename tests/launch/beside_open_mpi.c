/* Part of each MPI program of the tests. Open MPI leaks, and is not built with the thread
 * sanitizer, which therefore doesn't see how it hands things from thread to thread. */

const char* __asan_default_options(void) {
  return "detect_leaks=0";
}

const char* __tsan_default_options(void) {
  return "ignore_noninstrumented_modules=1 detect_deadlocks=0";
}
