// The team protocol's way to the world, in a real job. The driver's lock guards all of it.
#pragma once

#include <atomic>
#include <list>

#include "base/quiet_thread.hpp"
#include "team/mailbox.hpp"
#include "team/protocol/member.hpp"
#include "team/view_endpoint.hpp"

namespace orrery::team {

/// For the threads that call on a generation's endpoint. They may run the operators of the
/// application's reductions, which can count on 1 MB.
inline constexpr std::size_t thread_stack_bytes = mebibyte + 256 * kibibyte;

/// A slot keeps a shard for as long as the disk takes, while later ones come and go.
std::size_t shards_for_disk(const View& view, Rank rank);

class JobHost final : public Host {
 public:
  JobHost(Job job, Group all_ranks, std::size_t checkpoint_bytes)
      : job_(std::move(job)), mailbox_(std::move(all_ranks)), checkpoint_bytes_(checkpoint_bytes) {}

  /// Gives the member all that has happened.
  void poll(Member& member);
  /// For the work of which the job's endpoint brings no news.
  [[nodiscard]] Duration time_to_next_poll(const Member& member) const;
  /// Leaves the present view and the job, and waits until that is done.
  void leave();

  [[nodiscard]] const Job& job() const { return job_; }
  [[nodiscard]] bool is_sending() const { return mailbox_.is_sending(); }
  [[nodiscard]] ShardStore& store() { return store_; }
  /// Empty unless this process is a member of a view that it has not left.
  [[nodiscard]] const std::shared_ptr<ViewEndpoint>& view_endpoint() const { return current_; }
  /// The last thing that went wrong here and was no loss, if any.
  std::string trouble;
  std::uint64_t lost_participants = 0;  ///< Counts them over all views.

  void send(Rank to, Message message) override;
  std::optional<Address> next_address() override;
  bool enter_view(const SharedView& view, bool as_member) override;
  void leave_view() override { retire(std::exchange(current_, {})); }
  void send_shard(Rank to, ShardId shard) override;
  void receive_shard(Rank from, ShardId shard) override { current_->receive(from, shard); }
  void drop_shard(ShardId shard) override { store_.drop(shard); }

 private:
  /// A thread that leaves one endpoint, which may take seconds that the protocol can't wait.
  struct Leaver {
    QuietThread thread;
    std::atomic<bool> done = false;
  };

  void take_events(Member& member);
  void advance_transfers(Member& member);
  bool keep_memory_ready(const Member& member);
  void open_ahead(const Member& member);
  void retire(std::shared_ptr<ViewEndpoint> endpoint);
  void note(const Error& error);

  Job job_;
  Mailbox mailbox_;
  ShardStore store_;
  std::size_t checkpoint_bytes_;
  std::size_t expected_shard_bytes_ = 0;  ///< As a participant has last told this process.
  std::shared_ptr<ViewEndpoint> current_;
  std::shared_ptr<ViewEndpoint> next_;
  std::uint32_t opened_ahead_in_ = 0;  ///< The last view in which `next_` was opened early.
  bool lacks_shard_ = false;
  bool is_preparing_ = false;
  std::list<Leaver> leavers_;
};

}  // namespace orrery::team
