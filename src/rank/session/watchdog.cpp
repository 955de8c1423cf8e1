#include "rank/session/watchdog.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/error_deadline.hpp"
#include "base/suspension.hpp"
#include "rank/session/session.hpp"

namespace orrery::rank {
namespace {

constexpr TimeLimit heartbeat = ipc::pulse_interval / 2;
constexpr Duration retry_interval = 1ms;

/// Whether any of `watched` became ready in time.
bool poll_for(std::span<pollfd> watched, Duration time) {
  return ::poll(watched.data(), watched.size(), static_cast<int>(time / 1ms)) > 0;
}

/// The same, but the last place is for the alarm of the sockets, which doesn't count.
bool pass_alarms_on(SocketSet& sockets, std::span<pollfd> watched, Duration time) {
  watched.back().fd = sockets.begin_watch();
  const Instant end = Clock::now() + time;
  for (; time > 0ns && poll_for(watched, time); time = end - Clock::now()) {
    if (std::ranges::any_of(watched.first(watched.size() - 1), &pollfd::revents)) return true;
    sockets.pass_alarm_on();
  }
  return false;
}

}  // namespace

Outcome<> Watchdog::start(const Attachment& first) {
  attachment_ = &first;
  stop_event_ = Descriptor(::eventfd(0, EFD_CLOEXEC));
  if (!stop_event_) return system_failure("create an event");
  const std::future<void> marked = has_marked_.get_future();
  return thread_.start("orrery-keeper", [this] { run(); }).map([&] { marked.wait(); });
}

void Watchdog::stop() {
  if (!thread_.started()) return;
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
  stop_event_ = {};
}

void Watchdog::run() {
  mark_.emplace(attachment_->channel().rank_death);
  has_marked_.set_value();
  while (attachment_ != nullptr && watch(*attachment_)) {
    attachment_ = session_.lose_agent() ? attach_again() : nullptr;
  }
  mark_.reset();
}

bool Watchdog::watch(const Attachment& attachment) {
  ipc::Channel& channel = attachment.channel();
  std::array watched{pollfd{stop_event_.get(), POLLIN}, pollfd{attachment.agent.get(), POLLIN},
                     pollfd{attachment.socket.get(), POLLRDHUP}, pollfd{-1, POLLIN}};
  ipc::PulseWatch agent(ipc::pulse_interval);
  while (true) {
    ipc::heartbeat(channel.rank_pulse, Clock::now());
    attachment.pager->start_if_asked();
    // A task starts without waking the progress thread, which must yet keep its time.
    if (channel.has_tasks.load() != 0) channel.call_progress_thread();
    const bool is_tended = session_.try_to_tend();
    if (pass_alarms_on(session_.sockets(), watched, is_tended ? heartbeat.get() : retry_interval)) {
      // A card goes on storing for an agent that has been killed until its last file is closed.
      if (attachment.reply.address.settings.network == NetworkName::verbs &&
          is_exiting(attachment.agent)) {
        while (!poll_for(std::span{watched}.first(2), heartbeat.get())) continue;
      }
      return watched.front().revents == 0;
    }
    const Duration silence = agent.feel(channel.agent_pulse, Clock::now()).length();
    if (silence > ipc::pulse_interval && is_suspended(attachment.agent)) {
      agent = ipc::PulseWatch(ipc::pulse_interval);
    } else if (silence >= lease_duration) {
      ::syscall(SYS_pidfd_send_signal, attachment.agent.get(), SIGKILL, nullptr, 0);
    }
  }
}

const Attachment* Watchdog::attach_again() {
  const wire::EndpointAddress former = session_.identity().address;
  std::array stop{pollfd{stop_event_.get(), POLLIN}};
  for (Duration pause = 10ms; !poll_for(stop, pause);
       pause = std::min<Duration>(2 * pause, 2 * heartbeat)) {
    std::optional<Attachment> attachment;
    found_memory_for([&] {
      auto made =
          attach(placement_, memory_,
                 {.settings = former.settings,
                  .former = former,
                  .has_stopped_receiving = [this] { return session_.has_stopped_receiving(); },
                  .interrupt = stop_event_.get()});
      if (made) attachment = std::move(*made);
    });
    if (!attachment) continue;
    mark_.emplace(attachment->channel().rank_death);
    return session_.adopt(std::move(*attachment));
  }
  return nullptr;
}

}  // namespace orrery::rank
