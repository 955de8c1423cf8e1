#include "mpi/machine_code.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/loaded_library.hpp"

namespace orrery::mpi {

CodeSegment CodeSegment::around(const void* address) {
  CodeSegment found;
  LoadedLibrary::for_each([&](const LoadedLibrary& library) {
    for (const auto& segment : library.segments()) {
      const std::uintptr_t start = library.base() + segment.p_vaddr;
      if (segment.p_type == PT_LOAD &&
          reinterpret_cast<std::uintptr_t>(address) - start < segment.p_filesz)
        found = {{reinterpret_cast<std::uint8_t*>(start), segment.p_filesz},
                 library.name(),
                 segment.p_offset};
    }
  });
  return found;
}

Code CodeSegment::in_file(const std::uint8_t* place, std::size_t length) const {
  Code code(length);
  std::ifstream stream(file, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(file_offset) + (place - bytes.data()));
  stream.read(reinterpret_cast<char*>(code.data()), std::ssize(code));
  code.resize(stream.gcount());
  return code;
}

Opening Opening::of(const std::uint8_t* function) {
  constexpr std::size_t longest = 7;
  if (!is_x86_64) return {};
  Code code(function, function + longest);
  if (code[0] == breakpoint) code = CodeSegment::around(function).in_file(function, longest);
  if (code.size() < longest) return {};
  const auto begins_with = [&](const Code& start) {
    return std::equal(start.begin(), start.end(), code.begin());
  };
  const auto first = [&](int length) { return Code(code.begin(), code.begin() + length); };
  const auto is_push = [](std::uint8_t byte) { return byte >= 0x50 && byte <= 0x57; };
  const auto pop_for = [](std::uint8_t push) { return static_cast<std::uint8_t>(push + 8); };
  if (is_push(code[0])) return {first(1), {pop_for(code[0])}};
  if (code[0] == 0x41 && is_push(code[1])) return {first(2), {0x41, pop_for(code[1])}};
  if (begins_with({0xf3, 0x0f, 0x1e, 0xfa})) return {first(4), {}};  // `endbr64`
  if (begins_with({0x48, 0x8b, 0x05})) return {first(7), {}};  // A load of rax, which is free.
  return {};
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
