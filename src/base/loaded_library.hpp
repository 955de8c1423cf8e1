// A library or program in this process, with the means to change what the dynamic linker has
// sealed.
#pragma once

#include <link.h>

#include <functional>
#include <optional>
#include <span>

#include "base/linkage.hpp"

namespace orrery {

class LoadedLibrary {
 public:
  /// No library is unloaded meanwhile.
  static void for_each(std::function<void(const LoadedLibrary&)> visit);

  [[nodiscard]] const char* name() const { return library_.dlpi_name; }
  [[nodiscard]] ElfW(Addr) base() const { return library_.dlpi_addr; }
  [[nodiscard]] std::span<const ElfW(Phdr)> segments() const {
    return {library_.dlpi_phdr, library_.dlpi_phnum};
  }
  [[nodiscard]] std::optional<Linkage> linkage() const;
  [[nodiscard]] bool contains(const void* place) const { return protection_at(place) != 0; }
  /// Writes a word of the library, even on a read-only page. Returns whether the system allowed it.
  [[nodiscard]] bool store(ElfW(Addr) value, void* place) const;

 private:
  explicit LoadedLibrary(const dl_phdr_info& library) : library_(library) {}

  /// As the dynamic linker has left it. It is 0 outside the library.
  [[nodiscard]] int protection_at(const void* place) const;

  const dl_phdr_info& library_;
};

}  // namespace orrery
