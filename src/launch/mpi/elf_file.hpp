// Reading the tables of a 64-bit ELF file. Any other file reads as one with empty tables.
#pragma once

#include <elf.h>

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace orrery::launch {

class ElfFile {
 public:
  /// Part of the file's image in memory, counted from the address of its first byte.
  struct Extent {
    std::uint64_t start = 0;
    std::uint64_t length = 0;
  };

  explicit ElfFile(const std::filesystem::path& path);

  /// The shared libraries that the file names itself.
  std::vector<std::string> needed_libraries();
  /// The content of an array of characters that the file exports, or an empty string.
  std::string exported_text(std::string_view name);
  /// Finds a variable that the file exports or, unless the file is stripped, any other of its own.
  std::optional<Extent> variable(std::string_view name);
  /// The variables that start as zeroes, which are known as the BSS.
  Extent zeroed_variables();
  /// Calls `visit` with the file's constants, in parts of up to 1 MB. If the table of sections has
  /// been stripped too, the code comes with them.
  void visit_constants(const std::function<void(std::string_view)>& visit);

 private:
  template <typename Record>
  std::vector<Record> read(std::uint64_t offset, std::uint64_t count);
  template <typename Entry>
  void visit_entries(std::uint32_t type, const auto& visit);
  std::optional<Elf64_Sym> find_variable(std::string_view name);
  [[nodiscard]] std::uint64_t first_address() const;

  std::ifstream file_;
  std::uint64_t length_ = 0;
  std::vector<Elf64_Shdr> sections_;
  std::vector<Elf64_Phdr> segments_;  ///< Those that are loaded.
};

}  // namespace orrery::launch
