// libfabric's objects are C structures that point to tables of functions. Ours derive from those
// structures, and this file makes table entries out of their member functions.
#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_errno.h>

#include <atomic>
#include <type_traits>

namespace orrery::provider {

template <typename Return, typename... Arguments>
using Entry = Return (*)(Arguments...);

/// The object behind a pointer to its libfabric structure, or to the `fid` that starts that.
template <typename Class, typename Handle>
Class& object_of(Handle* handle) {
  return static_cast<Class&>(*reinterpret_cast<typename Class::Handle*>(handle));
}

/// Converts to any entry, which then says that the call is not implemented.
inline constexpr struct {
  template <typename Return, typename... Arguments>
  constexpr operator Entry<Return, Arguments...>() const {
    return [](Arguments...) -> Return { return -FI_ENOSYS; };
  }
} unsupported;

template <auto member>
struct Method;

template <typename Class, typename Function, Function Class::*member>
struct Method<member> {
  template <typename Return, typename Handle, typename... Arguments>
  constexpr operator Entry<Return, Handle*, Arguments...>() const {
    return [](Handle* handle, Arguments... arguments) -> Return {
      return (object_of<Class>(handle).*member)(arguments...);
    };
  }
};

/// Converts to the entry that calls `member` on its first argument.
template <auto member>
inline constexpr Method<member> method;

/// What all objects share: one can't be closed while another depends on it.
template <typename Class, typename Structure, std::size_t kind>
class Object : public Structure {
 public:
  using Handle = Structure;

  /// All objects of a class give the same two entries.
  explicit Object(void* context, decltype(fi_ops::control) control = unsupported,
                  decltype(fi_ops::bind) bind = unsupported)
      : Structure{} {
    static fi_ops operations{sizeof(fi_ops), close,       bind,       control,
                             unsupported,    unsupported, unsupported};
    this->fid = {.fclass = kind, .context = context, .ops = &operations};
  }
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  std::atomic<int> dependents = 0;

 private:
  static int close(struct fid* handle) {
    const Class& object = object_of<Class>(handle);
    if (object.dependents != 0) return -FI_EBUSY;
    delete &object;
    return 0;
  }
};

/// Keeps an object from being closed.
template <typename Class>
class Dependency {
 public:
  explicit Dependency(Class& object) : object_(object) { ++object_.dependents; }
  Dependency(const Dependency&) = delete;
  Dependency& operator=(const Dependency&) = delete;
  ~Dependency() { --object_.dependents; }

  Class& operator*() const { return object_; }
  Class* operator->() const { return &object_; }

 private:
  Class& object_;
};

}  // namespace orrery::provider
