// The PMIx server of one machine, through which MPI ranks learn the job's shape and find each
// other. Each simulated machine has its own, which is what makes it a host in MPI's eyes.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>

#include "bootstrap/environment.hpp"
#include "bootstrap/pmix_library.hpp"
#include "launch/event_loop.hpp"
#include "launch/mpi/server_host.hpp"
#include "wire/job_table.hpp"

namespace orrery::launch {

/// A process has at most one, and keeps it until it exits: shutting PMIx down can hang on a
/// fence that will never end, and its files go with the job's folder anyway.
class PmixServer {
 public:
  PmixServer(EventLoop& loop, const wire::JobTable& table, const Secret& secret, ServerHost host);
  PmixServer(const PmixServer&) = delete;

  /// Keeps its files in `folder`.
  Outcome<> start(wire::MachineId machine, const MachineCores& cores,
                  const std::filesystem::path& folder, bool simulated);
  /// Adds the variables by which the rank finds this server.
  Outcome<> introduce(Rank rank, bootstrap::Environment& environment) const;

  /// With every machine's part, or with nothing if the fence is broken.
  void finish_fence(std::optional<std::vector<std::byte>> parts);
  /// Whether the rank has initialized PMIx and not finalized it, so that others may wait for it.
  [[nodiscard]] bool is_connected(wire::Slot slot) const { return connected_[slot.value]; }
  [[nodiscard]] bool has_clients() const {
    return std::ranges::any_of(connected_, std::identity{});
  }
  /// The PMIx namespace of the ranks.
  [[nodiscard]] const std::string& job_name() const { return job_name_; }

 private:
  struct Fence {
    std::vector<std::byte> part;
    pmix_modex_cbfunc_t answer;
    void* context;
  };
  struct Upcalls;

  Outcome<> register_job(wire::MachineId machine, const MachineCores& cores,
                         const std::filesystem::path& folder,
                         const std::vector<std::string>& hosts);
  Outcome<> register_ranks(wire::MachineId machine);
  void queue_fence(Fence fence);

  EventLoop& loop_;
  const wire::JobTable& table_;
  ServerHost host_;
  std::string job_name_;
  const bootstrap::PmixLibrary* pmix_ = nullptr;
  std::vector<std::atomic<bool>> connected_;  ///< By slot.
  std::deque<Fence> fences_;                  ///< Only the first is under way.
};

}  // namespace orrery::launch
