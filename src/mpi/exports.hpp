// Wraps functions of MPI's own interface, for calls from which Open MPI returns without asking any
// component.
//
// The function's entry gets a jump to the wrapper, so a profiling library stays in front of that.
// Where the entry can't be changed, the wrapper's address replaces the function's in libmpi's table
// of symbols, and wherever the dynamic linker has already put that. An address that the program has
// copied before then still leads past such a wrapper.
#pragma once

#include <initializer_list>

namespace orrery::mpi {

struct Export {
  const char* name;
  void* wrapper;
  void** original;
};

/// Returns whether that worked. It is never undone, and this library is never unloaded. The
/// functions are those of libmpi, or else of the library that is named.
bool wrap_exports(std::initializer_list<Export> exports, const char* library = nullptr);

/// Gives `around` the original function and the arguments of each call.
template <auto function, auto around>
struct Wrapper;

template <typename... Arguments, int (*function)(Arguments...), auto around>
struct Wrapper<function, around> {
  static Export of(const char* name) { return {name, reinterpret_cast<void*>(call), &original}; }
  static int call(Arguments... arguments) {
    return around(reinterpret_cast<decltype(function)>(original), arguments...);
  }

  static inline void* original = nullptr;
};

#define ORRERY_WRAPPER(function, ...) ::orrery::mpi::Wrapper<(function), __VA_ARGS__>::of(#function)

}  // namespace orrery::mpi
