// The rank's half of wire/attach.hpp.
#pragma once

#include <functional>

#include "base/descriptor.hpp"
#include "bootstrap/placement.hpp"
#include "ipc/channel.hpp"
#include "rank/memory/arena.hpp"
#include "rank/memory/courier.hpp"
#include "rank/memory/pager.hpp"
#include "rank/memory/send_pool.hpp"
#include "rank/session/pin_notice.hpp"
#include "wire/attach.hpp"
#include "wire/job_table.hpp"

namespace orrery::rank {

/// All that ties an endpoint to one agent.
struct Attachment {
  [[nodiscard]] ipc::Channel& channel() const {
    return *reinterpret_cast<ipc::Channel*>(channel_memory.bytes().data());
  }
  /// Lets go of everything but the channel, which the pager may still be looking at. No thread of
  /// the library touches a buffer afterwards.
  void retire();

  Mapping channel_memory;
  std::unique_ptr<PinNotice> pin_notice;
  Descriptor channel_file;  ///< Open until the session has mapped it too.
  Descriptor lending_file;  ///< Likewise.
  Descriptor flag_file;     ///< Likewise.
  Mapping guard;
  Descriptor socket;
  Descriptor doorbell;
  Descriptor work_bell;  ///< Kept only where cores are lent.
  Descriptor agent;
  wire::AttachReply reply;
  wire::JobTable table;
  std::vector<std::unique_ptr<Courier>> couriers;  ///< As many as the agent wants.
  Pager::Pointer pager;
};

/// The session's own mapping of its current channel. Threads poll it without a lock, so it could
/// never be unmapped safely. Instead, each agent's channel takes the addresses of the one before.
/// The same goes for the agent's lending board and its command flag.
class ChannelView {
 public:
  static Outcome<ChannelView> of(const Attachment& first);
  /// Shows the channel of `next` from now on, and lets go of the previous one's pages.
  void switch_to(const Attachment& next);

  ipc::Channel& operator*() const {
    return *reinterpret_cast<ipc::Channel*>(mapping_.bytes().data());
  }
  ipc::Channel* operator->() const { return &**this; }
  [[nodiscard]] const ipc::LendingBoard& lending_board() const {
    return *reinterpret_cast<const ipc::LendingBoard*>(lending_.bytes().data());
  }
  [[nodiscard]] ipc::CommandFlag& command_flag() const {
    return *reinterpret_cast<ipc::CommandFlag*>(flag_.bytes().data());
  }

 private:
  ChannelView(Mapping mapping, Mapping lending, Mapping flag);

  Mapping mapping_;
  Mapping lending_;
  Mapping flag_;
};

struct AttachFailure {
  std::string reason;
  bool lasting = false;  ///< Whether asking again is of no use.
};

/// What a session shares with each of its agents in turn.
struct SharedMemory {
  const Arena& arena;
  const SendPool& send_pool;
};

struct AttachOptions {
  SharedSettings settings;  ///< This process's. An agent that has others refuses it.
  std::optional<wire::EndpointAddress> former;  ///< Of an endpoint that has outlived an agent.
  /// Asked only once the agent has spoken, which may take long.
  std::function<bool()> has_stopped_receiving = [] { return false; };
  int interrupt = -1;  ///< A descriptor that ends the attempt when it turns readable.
};

/// One attempt. It is patient with a busy agent, as thousands of ranks may start at once.
tl::expected<Attachment, AttachFailure> attach(const bootstrap::Placement& placement,
                                               SharedMemory memory, AttachOptions options = {});

}  // namespace orrery::rank
