// The attached ranks, as far as a polling thread may look at them without the engine lock.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/descriptor.hpp"
#include "ipc/channel.hpp"
#include "os/poller.hpp"

namespace orrery::agent {

/// One rank's loan of one core. It is valid for as long as the view that it was found in.
class Loan {
 public:
  Loan(ipc::Channel& channel, unsigned core)
      : channel_(&channel),
        core_(core),
        sleep_(channel.rank_asleep.load()),
        is_brief_(channel.loans.brief_cores.contains(core)) {}

  [[nodiscard]] bool lasts(Instant now) const;
  [[nodiscard]] bool is_of_sleeper() const { return (sleep_ & ipc::in_futex) != 0; }
  [[nodiscard]] bool is_brief() const { return is_brief_; }
  /// How long the rank has been yielding. Zero for one that sleeps.
  [[nodiscard]] Duration age(Instant now) const;
  /// Sends a thread that yields back to its wait. One that sleeps is left asleep.
  void end() const;

 private:
  ipc::Channel* channel_;
  unsigned core_;
  std::uint32_t sleep_;
  bool is_brief_;
};

class Lenders {
 public:
  using Channels = std::vector<std::shared_ptr<ipc::Channel>>;

  /// The channels of one moment, which it keeps mapped.
  class View {
   public:
    [[nodiscard]] bool have_commands() const;
    [[nodiscard]] bool have_sleeper() const;
    [[nodiscard]] ipc::CoreSet waiting_cores() const;
    [[nodiscard]] bool is_waiting_on(unsigned core) const;
    [[nodiscard]] std::optional<Loan> find_loan(unsigned core) const;

   private:
    friend Lenders;
    std::shared_ptr<const Channels> channels_;
    /// It is asked first, since a look at any other channel is likely to miss the cache.
    mutable ipc::Channel* last_lender_ = nullptr;
  };

  /// What all ranks get.
  struct Shared {
    PublishedMemory board;
    Descriptor flag_file;
    Mapping flag;
  };

  explicit Lenders(Shared shared) : shared_(std::move(shared)) { publish({}); }
  static Outcome<Shared> create_board();

  [[nodiscard]] ipc::LendingBoard& board() const {
    return *reinterpret_cast<ipc::LendingBoard*>(shared_.board.mapping.bytes().data());
  }
  [[nodiscard]] const Descriptor& board_file() const { return shared_.board.file; }
  [[nodiscard]] ipc::CommandFlag& command_flag() const {
    return *reinterpret_cast<ipc::CommandFlag*>(shared_.flag.bytes().data());
  }
  [[nodiscard]] const Descriptor& flag_file() const { return shared_.flag_file; }
  /// A rank can learn from it that `poller` has an event, but can't take that.
  [[nodiscard]] const Descriptor& work_bell() const { return work_bell_.descriptor(); }
  void ring_for(const os::Poller& poller) const {
    work_bell_.watch(poller.descriptor(), EPOLLIN | EPOLLET, {os::Source::doorbell});
  }

  // These two need the engine lock.
  void add(const std::shared_ptr<Mapping>& channel);
  void remove(const ipc::Channel& channel);

  [[nodiscard]] bool is_current(const View& view) const {
    return view.channels_.get() == current_.load(std::memory_order_relaxed);
  }
  void refresh(View& view);

 private:
  void publish(Channels channels);

  const Shared shared_;
  const os::Poller work_bell_;
  std::mutex mutex_;
  std::shared_ptr<const Channels> channels_;
  std::atomic<const Channels*> current_ = nullptr;  ///< The same, for a look without the mutex.
};

}  // namespace orrery::agent
