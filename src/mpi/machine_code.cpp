#include "mpi/machine_code.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace orrery::mpi {

CodeSegment CodeSegment::around(const void* address) {
  struct Search {
    std::uintptr_t address;
    CodeSegment found;
  };
  const auto examine = [](dl_phdr_info* library, std::size_t, void* context) {
    Search& search = *static_cast<Search*>(context);
    for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
      const std::uintptr_t start = library->dlpi_addr + segment.p_vaddr;
      if (segment.p_type != PT_LOAD || search.address - start >= segment.p_filesz) continue;
      search.found = {{reinterpret_cast<std::uint8_t*>(start), segment.p_filesz},
                      library->dlpi_name,
                      segment.p_offset};
      return 1;
    }
    return 0;
  };
  Search search{reinterpret_cast<std::uintptr_t>(address)};
  ::dl_iterate_phdr(examine, &search);
  return search.found;
}

Code CodeSegment::in_file(const std::uint8_t* place, std::size_t length) const {
  Code code(length);
  std::ifstream stream(file, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(file_offset) + (place - bytes.data()));
  stream.read(reinterpret_cast<char*>(code.data()), std::ssize(code));
  code.resize(stream.gcount());
  return code;
}

std::optional<CodeChange> CodeChange::make(std::uint8_t* place, Code code) {
  const std::size_t lead = reinterpret_cast<std::uintptr_t>(place) % ::getpagesize();
  const std::size_t length = lead + code.size();
  if (::mprotect(place - lead, length, PROT_READ | PROT_WRITE | PROT_EXEC) != 0)
    return std::nullopt;
  std::swap_ranges(code.begin(), code.end(), place);
  ::mprotect(place - lead, length, PROT_READ | PROT_EXEC);
  return CodeChange(place, std::move(code));
}

}  // namespace orrery::mpi
