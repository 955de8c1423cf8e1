// Debian's libibverbs and librdmacm. They are loaded on demand, so that TCP needs neither.
#pragma once

#include <dlfcn.h>
#include <rdma/rdma_cma.h>

#include <functional>
#include <memory>

/// That function of the libraries, or null. The calls that post and poll are inline, and need none.
#define VERB(name)                                                                    \
  [] {                                                                                \
    static void* const symbol = ::dlsym(::dlopen("librdmacm.so.1", RTLD_NOW), #name); \
    return reinterpret_cast<decltype(&::name)>(symbol);                               \
  }()

namespace orrery::net {

/// An object of those libraries, with the function that destroys it.
template <typename Object>
using Owned = std::unique_ptr<Object, std::function<void(Object*)>>;

}  // namespace orrery::net
