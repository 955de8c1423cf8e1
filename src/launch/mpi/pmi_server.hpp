// The PMI-1 server of one machine, through which the ranks of an MPICH program learn the job's
// shape and find each other.
//
// A rank sends one line of KEY=VALUE words, and waits for one in reply. It puts its addresses into
// a key-value store and enters a barrier. Once all of a machine's ranks are in the barrier, what
// they have put becomes the machine's part of a fence, and so reaches every machine's store.
//
//   absent ── initack ──> running ── barrier_in ──> in_barrier ── the fence ends ──> running
//     └────── finalize ──────┘                          └── a rank has ended ──> disconnected
#pragma once

#include <algorithm>
#include <list>
#include <unordered_map>

#include "bootstrap/environment.hpp"
#include "launch/event_loop.hpp"
#include "launch/mpi/server_host.hpp"

namespace orrery::launch {

/// The value of the key `PMI_process_mapping`, which tells MPICH which ranks share a machine.
std::string describe_process_mapping(const wire::JobTable& table);

class PmiServer {
 public:
  PmiServer(EventLoop& loop, const wire::JobTable& table, wire::MachineId machine, ServerHost host);
  PmiServer(const PmiServer&) = delete;
  ~PmiServer();

  /// Adds the variables by which the rank finds this server, which takes calls at `address`.
  void introduce(Rank rank, const std::string& address, bootstrap::Environment& environment) const;
  /// Takes a connection of the launcher's own user.
  void serve(Descriptor socket);

  /// With every machine's part, or with nothing if the fence is broken.
  void finish_fence(std::optional<std::vector<std::byte>> parts);
  /// Fails the present barrier and every later one, since a rank has ended and can't enter them.
  void break_barriers();
  /// Whether the rank has initialized PMI and not finalized it, so that others may wait for it.
  [[nodiscard]] bool is_connected(wire::Slot slot) const { return connected_[slot.value]; }
  [[nodiscard]] bool has_clients() const {
    return std::ranges::any_of(connected_, std::identity{});
  }

 private:
  struct Client {
    Descriptor socket;
    std::string input;               ///< What has arrived of the next request.
    std::optional<wire::Slot> slot;  ///< Set from its greeting until it finalizes.
    bool in_barrier = false;
    std::size_t open_questions = 0;  ///< About names. It stays in the list for their answers.
  };
  class Request;

  void read_from(Client& client);
  /// Each returns the reply, which is empty if there is none yet. A failure stops the job.
  Outcome<std::string> answer(Client& client, const Request& request);
  Outcome<std::string> greet(Client& client, const Request& request);
  Outcome<std::string> put(const Request& request);
  [[nodiscard]] std::string get(const Request& request) const;
  std::string ask_for_name(Client& client, NameRequest::Action action, const Request& request);
  void enter_barrier(Client& client);
  void refuse_barrier(Client& client);
  void reply(Client& client, std::string_view text);
  void disconnect(Client& client);

  EventLoop& loop_;
  const wire::JobTable& table_;
  ServerHost host_;
  std::vector<Rank> ranks_;      ///< By slot.
  std::vector<bool> connected_;  ///< By slot.
  /// A rank names itself by this plus its slot. It is random, so that a process left over from
  /// another job can't pass for a rank.
  std::uint32_t first_id_;
  std::list<Client> clients_;
  std::unordered_map<std::string, std::string> store_;
  std::string part_;         ///< What has been put since the last barrier, as lines of "KEY VALUE".
  std::size_t arrived_ = 0;  ///< In the present barrier.
  bool barriers_broken_ = false;
};

}  // namespace orrery::launch
