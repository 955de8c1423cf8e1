// Wraps functions of MPI's own interface, for calls from which Open MPI returns without asking any
// component.
//
// The function's entry gets a jump to the wrapper, so a profiling library stays in front of that.
// Where the entry can't be changed, the wrapper's address replaces the function's in libmpi's table
// of symbols, wherever the dynamic linker has already put that, and in the variables of profiling
// libraries. An address that has been copied to any other place still leads past such a wrapper.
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

template <typename Result, typename... Arguments, Result (*function)(Arguments...), auto around>
struct Wrapper<function, around> {
  static Export of(const char* name) { return {name, reinterpret_cast<void*>(call), &original}; }
  static Result call(Arguments... arguments) {
    return around(reinterpret_cast<decltype(function)>(original), arguments...);
  }

  static inline void* original = nullptr;
};

#define ORRERY_WRAPPER(function, ...) ::orrery::mpi::Wrapper<(function), __VA_ARGS__>::of(#function)

}  // namespace orrery::mpi
