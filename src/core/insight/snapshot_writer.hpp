// Tells the agent what waits in a rank's own memory, and changes nothing. It runs in the rank.
#pragma once

#include "core/local/local_puller.hpp"
#include "core/local/local_sender.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

/// It writes the whole snapshot in one call, so the snapshot is of one consistent moment.
/// Operations that the agent carries out are left to the agent's own lists.
class SnapshotWriter {
 public:
  SnapshotWriter(RankHost& host, const wire::SnapshotReport& request)
      : host_(host), list_limit_(request.list_limit), now_(host.coarse_now()) {}

  void write(Matcher& matcher, const LocalSender& sender, const LocalPuller& puller) &&;

 private:
  using List = wire::SnapshotEntryCommand::List;

  void list_receives(const Matcher& matcher);
  void list_sends(const LocalSender& sender);
  void list_offers(const PairSender& pair);
  void list_pulls(const LocalPuller& puller);
  void list_messages(const std::map<Context, ContextQueues>& contexts);
  void list_losses(Sources& sources);

  /// Counts the operation, and lists it while there is room.
  void add_operation(const wire::Pending& operation, Stamp since);
  void submit(List list, wire::Pending entry, Stamp since);

  RankHost& host_;
  const std::size_t list_limit_;
  const Instant now_;
  std::uint32_t operations_ = 0;
};

}  // namespace orrery::core
