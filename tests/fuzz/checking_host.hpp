// A host with no sockets and no memory, which checks all that an engine asks of it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/byte_queue.hpp"
#include "core/copy.hpp"
#include "fuzz/matching_rank.hpp"
#include "net/emulated/registrations.hpp"

namespace orrery::fuzz {

/// Aborts if the engine touches a byte that no unfinished request or open region covers with that
/// right, leaves a slice on a lane or a copy in flight past the end of that cover, or completes a
/// request twice.
class CheckingHost final : public core::Host, public core::Network {
 public:
  /// What one request or region lets the agent do.
  struct Grant {
    wire::CommandKind kind{};
    wire::Extent memory;
    Access access{};
    Key withdraws;
  };
  struct Session {
    std::shared_ptr<MatchingRank> rank;
    std::map<wire::RequestId, Grant> requests;
    std::map<Key, Grant> regions;
    wire::CompletionReport last_completion;
    wire::PeerReport last_news;
    bool unmapped = false;  ///< Whether copies fail.
    bool takes_payloads = true;
    core::CopyBatch* batch = nullptr;  ///< The one in flight.
  };
  struct Connection {
    std::optional<wire::Greeting> dial;
    ByteQueue transmitted;
    std::size_t eviction_bytes = 0;  ///< These come before the frames, and are not kept.
    bool full = false;
    std::vector<core::SliceJob> sending;
    std::vector<core::SliceJob> expected;
    std::vector<core::SliceJob> landing;  ///< Claimed by a lane, and so no longer expected.
  };

  /// A slice that a closed lane may still touch.
  struct Stranded {
    wire::MachineId machine;
    core::SliceJob job;
    bool is_source = false;
  };

  void begin_copies(core::CopyBatch& batch);
  /// Gives each copy of the session's batch its outcome, and returns the batch.
  core::CopyBatch& end_copies(core::SessionId session, bool words_are_busy);

  /// Call it before the engine gets the record.
  void note_command(core::SessionId session, ByteView record);

  void complete(core::SessionId session, const wire::CompletionReport& report,
                ByteView payload) override;
  void announce(core::SessionId session, const wire::PeerReport& report) override;
  void notify(core::SessionId session, ByteView notice, ByteView payload, bool is_urgent) override;
  const wire::MatcherStatus* status_of(core::SessionId session) override {
    return &live(session).rank->status;
  }
  bool takes_payload(core::SessionId session) override { return live(session).takes_payloads; }
  ByteView pooled(core::SessionId session, wire::Extent memory) override;
  void release(core::SessionId session) override;
  void send_datagram(const wire::NetworkAddress& address, ByteView datagram) override;
  void dial(wire::MachineId machine, const wire::NetworkAddress& address,
            const wire::Greeting& greeting, bool insists) override;
  std::size_t transmit(wire::MachineId machine, ByteView bytes) override;
  void disconnect(wire::MachineId machine) override;
  [[nodiscard]] core::NetworkProperties properties() const override {
    return {.has_direct_connections = true};
  }
  std::optional<core::MemoryKey> register_memory(core::SessionId session, wire::Extent memory,
                                                 core::MemoryUse /*use*/,
                                                 Access /*rights*/) override {
    return registrations_.add(session, memory);
  }
  void deregister_memory(core::MemoryKey key) override { registrations_.remove(key); }
  bool still_reads(std::uint64_t slice_ack) override;
  bool still_stores(wire::SliceId slice) override;
  void send_slice(wire::MachineId machine, const core::SliceJob& job) override;
  std::optional<core::Opening> expect_slice(wire::MachineId machine,
                                            const core::SliceJob& job) override;
  void forget_slice(wire::MachineId machine, wire::SliceId slice) override;
  std::uint64_t random() override { return ++last_key; }

  std::map<core::SessionId, Session> sessions;  ///< Until they are released.
  std::map<wire::MachineId, Connection> connections;
  std::set<wire::MachineId> broken;  ///< To be reported to the engine.
  bool strands_slices = false;       ///< Whether a lane that is closed is in the midst of a copy.
  std::vector<Stranded> stranded;
  std::uint64_t last_stamp = 0;
  std::uint64_t last_key = 0;

 private:
  Session& live(core::SessionId session);
  void check(core::SessionId session, wire::Extent memory, Access needed);
  void check(const core::CopyBatch& batch);
  void check_users();

  net::Registrations registrations_{UINT64_MAX};
};

}  // namespace orrery::fuzz
