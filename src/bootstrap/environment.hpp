// Environment variables: the ones that Orrery's start-up reads, and sets of them for children.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ipc/core_set.hpp"
#include "orrery/types.hpp"

namespace orrery::bootstrap {

namespace variable {

// From `orrery run` to its ranks.
inline constexpr const char* rank = "ORRERY_RANK";
inline constexpr const char* size = "ORRERY_SIZE";
inline constexpr const char* machine = "ORRERY_MACHINE";
inline constexpr const char* slot = "ORRERY_SLOT";
inline constexpr const char* restarted = "ORRERY_RESTARTED";
inline constexpr const char* agent_name = "ORRERY_AGENT_NAME";
inline constexpr const char* rank_cores = "ORRERY_RANK_CORES";
inline constexpr const char* spare_cores = "ORRERY_SPARE_CORES";

// From the user.
inline constexpr const char* agent_program = "ORRERY_AGENT";
inline constexpr const char* listen = "ORRERY_LISTEN";
inline constexpr const char* bind = "ORRERY_BIND";
inline constexpr const char* poll = "ORRERY_POLL";

}  // namespace variable

/// An empty variable counts as unset.
std::optional<std::string> read_variable(const char* name);

/// Whether ORRERY_POLL promises that the agent has cores to itself.
bool polling_is_requested();

/// The rank that `orrery run`, mpirun or srun gave this process, or `no_rank`.
Rank launched_rank();

/// Those that `orrery run` gave this rank for itself. There may be none.
ipc::CoreSet own_cores();

class Environment {
 public:
  static Environment of_this_process();

  void set(std::string name, std::string value);
  /// Leaves a value that is already there alone.
  void set_default(std::string name, const std::string& value);
  /// Takes "NAME=VALUE".
  void put(std::string_view entry);
  void remove(const std::string& name) { values_.erase(name); }
  void remove_prefixed(const std::string& prefix);

  [[nodiscard]] std::optional<std::string> find(const std::string& name) const;
  /// Each as "NAME=VALUE".
  [[nodiscard]] std::vector<std::string> entries() const;

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace orrery::bootstrap
