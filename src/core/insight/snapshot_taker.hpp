// Writes down what a machine's endpoints are waiting for, and changes nothing.
#pragma once

#include "core/brokers/direct_broker.hpp"
#include "core/message/sender.hpp"
#include "core/transfer/puller.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

/// A snapshot is taken between two rounds of the engine, so it is one consistent moment. It stays
/// quick and small because the lists are cut short: each endpoint gets an equal share of them.
class SnapshotTaker : EnginePart {
 public:
  /// The longest that a list gets, on one machine and summed over a job.
  static constexpr std::size_t machine_list_limit = 8192;
  static constexpr std::size_t job_list_limit = std::size_t{1} << 19;

  SnapshotTaker(const EnginePart& common, Sender& sender, const Puller& puller,
                DirectBroker& direct_broker);

  wire::Snapshot take() &&;

 private:
  void list_links();
  void list_requests(Endpoint& endpoint);
  void list_pulls();
  void list_losses(const Endpoint& endpoint);
  void list(const Endpoint& endpoint, const RequestRecord& record, wire::Pending operation);

  wire::Pending describe_outgoing(PoolIndex index);
  wire::Wait wait_of(const Sender::Outgoing& operation);
  bool is_linked(wire::PeerId peer);

  Sender& sender_;
  const Puller& puller_;
  DirectBroker& direct_broker_;
  std::size_t share_ = 0;
  wire::Snapshot snapshot_;
};

}  // namespace orrery::core
