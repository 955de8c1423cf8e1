#include "agent/lenders.hpp"

namespace orrery::agent {

bool Loan::lasts(Instant now) const {
  const std::uint32_t sleep = channel_->rank_asleep.load(std::memory_order_relaxed);
  const Instant until = channel_->loans.until.load(std::memory_order_relaxed);
  return sleep != 0 && (sleep | ipc::in_futex) == (sleep_ | ipc::in_futex) &&
         channel_->loans.cores.contains(core_) && (until == Instant{} || now < until);
}

Duration Loan::age(Instant now) const {
  const Instant since = channel_->loans.since.load(std::memory_order_relaxed);
  return since > Instant{} && since < now ? now - since : 0ns;
}

void Loan::end() const {
  if (std::uint32_t sleep = sleep_; (sleep & ipc::in_futex) == 0)
    channel_->rank_asleep.compare_exchange_strong(sleep, 0);
}

bool Lenders::View::have_commands() const {
  return std::ranges::any_of(*channels_, [](const auto& channel) {
    ipc::Ring& ring = channel->commands;
    return ipc::RingReader(ring, ring.released.load(std::memory_order_relaxed)).ready();
  });
}

bool Lenders::View::have_sleeper() const {
  return std::ranges::any_of(*channels_, [](const auto& channel) {
    return (channel->rank_asleep.load(std::memory_order_relaxed) & ipc::in_futex) != 0;
  });
}

ipc::CoreSet Lenders::View::waiting_cores() const {
  ipc::CoreSet cores;
  for (const auto& channel : *channels_) channel->waiting_cores.add_to(cores);
  return cores;
}

bool Lenders::View::is_waiting_on(unsigned core) const {
  return last_lender_ != nullptr && last_lender_->waiting_cores.contains(core);
}

std::optional<Loan> Lenders::View::find_loan(unsigned core) const {
  const auto lends = [core](const ipc::Channel& channel) {
    return channel.loans.cores.contains(core) && channel.rank_asleep.load() != 0;
  };
  if (last_lender_ != nullptr && lends(*last_lender_)) return Loan(*last_lender_, core);
  for (const auto& channel : *channels_) {
    if (!lends(*channel)) continue;
    last_lender_ = channel.get();
    return Loan(*channel, core);
  }
  return std::nullopt;
}

Outcome<Lenders::Shared> Lenders::create_board() {
  auto board = publish_memory("orrery-lending", sizeof(ipc::LendingBoard));
  if (!board) return tl::unexpected(board.error());
  auto file = create_shared_memory("orrery-command-flag", sizeof(ipc::CommandFlag));
  return file.and_then(Mapping::of_shared_memory).map([&](Mapping flag) {
    return Shared{std::move(*board), std::move(*file), std::move(flag)};
  });
}

void Lenders::add(const std::shared_ptr<Mapping>& channel) {
  Channels channels = *channels_;
  channels.emplace_back(channel, reinterpret_cast<ipc::Channel*>(channel->bytes().data()));
  publish(std::move(channels));
}

void Lenders::remove(const ipc::Channel& channel) {
  Channels channels = *channels_;
  std::erase_if(channels, [&](const auto& listed) { return listed.get() == &channel; });
  publish(std::move(channels));
}

void Lenders::refresh(View& view) {
  if (is_current(view)) return;
  view = {};
  const std::lock_guard lock(mutex_);
  view.channels_ = channels_;
}

void Lenders::publish(Channels channels) {
  auto published = std::make_shared<const Channels>(std::move(channels));
  const std::lock_guard lock(mutex_);
  channels_.swap(published);
  current_ = channels_.get();
}

}  // namespace orrery::agent
