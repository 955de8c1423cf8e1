// The team protocol's way to the world, in a real job. The driver's lock guards all of it.
#pragma once

#include <atomic>
#include <list>

#include "rank/session/quiet_thread.hpp"
#include "team/mailbox.hpp"
#include "team/protocol/member.hpp"
#include "team/view_endpoint.hpp"

namespace orrery::team {

class JobHost final : public Host {
 public:
  JobHost(Job job, Group all_ranks) : job_(std::move(job)), mailbox_(std::move(all_ranks)) {}

  /// Gives the member all that has happened. Returns whether more is likely to follow soon.
  bool poll(Member& member);
  /// Leaves the present view and the job, and waits until that is done.
  void leave();

  [[nodiscard]] const Job& job() const { return job_; }
  [[nodiscard]] bool is_sending() const { return mailbox_.is_sending(); }
  [[nodiscard]] ShardStore& store() { return store_; }
  /// Empty unless this process is a member of a view that it has not left.
  [[nodiscard]] const std::shared_ptr<ViewEndpoint>& view_endpoint() const { return current_; }
  /// The last thing that went wrong here and was no loss, if any.
  std::string trouble;

  void send(Rank to, Message message) override { mailbox_.send(to, message); }
  [[nodiscard]] int machine_of(Rank rank) const override { return job_.machine_of(rank); }
  std::optional<Address> next_address() override;
  bool enter_view(const SharedView& view, bool as_member) override;
  void leave_view() override { retire(std::exchange(current_, {})); }
  void send_shard(Rank to, ShardId shard) override;
  void receive_shard(Rank from, ShardId shard) override { current_->receive(from, shard); }
  void drop_shard(ShardId shard) override { store_.drop(shard); }

 private:
  /// A thread that leaves one endpoint, which may take seconds that the protocol can't wait.
  struct Leaver {
    rank::QuietThread thread;
    std::atomic<bool> done = false;
  };

  bool take_events(Member& member);
  void advance_transfers(Member& member);
  void retire(std::shared_ptr<ViewEndpoint> endpoint);
  void note(const Error& error);

  Job job_;
  Mailbox mailbox_;
  ShardStore store_;
  std::shared_ptr<ViewEndpoint> current_;
  std::shared_ptr<ViewEndpoint> next_;
  bool lacks_shard_ = false;
  std::list<Leaver> leavers_;
};

}  // namespace orrery::team
