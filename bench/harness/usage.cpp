#include "bench/harness/usage.hpp"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "base/bytes.hpp"

namespace orrery::bench {

std::uint64_t process_memory(pid_t process, std::string_view field) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  const std::string label = std::string(field) + ":";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size())) * kibibyte;
  }
  return 0;
}

std::optional<pid_t> find_sibling(std::string_view name) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::ifstream fields(entry.path() / "stat");
    pid_t process = 0;
    std::string bracketed_name;
    char state = 0;
    pid_t parent = 0;
    fields >> process >> bracketed_name >> state >> parent;
    if (parent == ::getppid() && bracketed_name == "(" + std::string(name) + ")") return process;
  }
  return std::nullopt;
}

}  // namespace orrery::bench
