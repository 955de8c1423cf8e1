// Binds the calls of another library's functions to wrappers, whenever the callers are loaded.
//
// A wrapper's address replaces the function's in its library's table of symbols, and wherever the
// dynamic linker has already put that. No code is changed, so a call within that library, or
// through an address that has been copied to some other place, still leads past the wrapper.
#pragma once

#include <span>

namespace orrery {

struct Export {
  const char* name;
  void* wrapper;
  void** original;  ///< Where the wrapper finds the function.
};

/// Each original must have been stored. It returns whether the system allowed all changes. They are
/// never undone, so the wrappers must never be unloaded.
bool rebind(std::span<const Export> exports);
/// The same, but it finds the originals. It changes nothing if another library stands before one.
bool rebind_in_c_library(std::span<const Export> exports);

/// Gives `around` the original function and the arguments of each call.
template <auto function, auto around>
struct Wrapper;

template <typename Result, typename... Arguments, bool never_throws,
          Result (*function)(Arguments...) noexcept(never_throws), auto around>
struct Wrapper<function, around> {
  static Export of(const char* name) { return {name, reinterpret_cast<void*>(call), &original}; }
  static Result call(Arguments... arguments) {
    return around(reinterpret_cast<Result (*)(Arguments...)>(original), arguments...);
  }

  static inline void* original = nullptr;
};

#define ORRERY_WRAPPER(function, ...) ::orrery::Wrapper<(function), __VA_ARGS__>::of(#function)

}  // namespace orrery
