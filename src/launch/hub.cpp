#include "launch/hub.hpp"

#include <algorithm>

#include "bootstrap/listen_address.hpp"
#include "wire/job_table.hpp"

namespace orrery::launch {

Hub::Hub(EventLoop& loop, const JobPlan& plan, Descriptor meeting_point,
         std::function<void(const Failure&)> on_stop)
    : loop_(loop), plan_(plan), on_stop_(std::move(on_stop)), seats_(plan.options.machines) {
  if (meeting_point) {
    reception_.emplace(loop, std::move(meeting_point), plan.secret,
                       [this](Descriptor socket) { admit(std::move(socket), false); });
  }
  loop.after(plan.meeting_patience(), [this] { give_up_meeting(); });
}

void Hub::stop(const Failure& failure) {
  if (state_ == State::stopped) return;
  state_ = State::stopped;
  reception_.reset();
  broadcast(Message::stop(failure));
  on_stop_(failure);
}

void Hub::say_goodbye() {
  broadcast({Message::Kind::goodbye});
}

bool Hub::flushed() const {
  return std::ranges::all_of(members_, [](const Member& member) { return member.link->flushed(); });
}

bool Hub::has_local_links() const {
  return std::ranges::any_of(
      members_, [](const Member& member) { return member.local && member.link->socket(); });
}

void Hub::admit(Descriptor socket, bool local) {
  Member& member = members_.emplace_back();
  member.local = local;
  member.link.emplace(loop_, std::move(socket), [this, &member](std::optional<Message> message) {
    message ? hear(member, std::move(*message)) : lose(member);
  });
}

void Hub::hear(Member& member, Message message) {
  using enum Message::Kind;
  if (state_ == State::stopped) return;
  if (message.kind == join) return seat(member, message.body);
  if (state_ != State::running || !member.join) return;
  if (message.kind == ready && ++ready_ == seats_.size()) broadcast({ready});
  if (message.kind == fence) add_to_fence(member, std::move(message.body));
  if (message.kind == fence_broken) break_fences();
  if (message.kind == stop) this->stop(message.as_failure());
  if (message.kind == goodbye) member.said_goodbye = true;
}

void Hub::lose(Member& member) {
  if (plan_.on_one_host() ? ready_ < seats_.size() : state_ == State::meeting && member.local) {
    stop({.reason = "a machine failed to start"});
  } else if (state_ == State::meeting && member.join) {
    // It may be started again before the meeting is over.
    seats_[member.join->card.machine.value] = nullptr;
    member.join.reset();
    --seated_;
  } else if (state_ == State::running && member.join) {
    if (!member.said_goodbye && plan_.options.on_failure == FailurePolicy::stop) {
      stop({.reason = fmt::format("machine {} is gone", member.join->card.machine.value)});
    }
    break_fences();
  }
}

Outcome<Join> Hub::check_join(const Member& member, ByteView body) const {
  const auto join = take<Join>(body);
  if (!join || member.join || join->ranks >= wire::slot_limit) return failure("a malformed join");
  const std::size_t index = join->card.machine.value;
  if (join->machines != seats_.size() || index >= seats_.size()) {
    return failure("machine {} was started with --machines {}, but machine 0 with --machines {}",
                   index, join->machines, seats_.size());
  }
  if (seats_[index] != nullptr) return failure("the job already has a machine {}", index);
  return *join;
}

void Hub::seat(Member& member, ByteView body) {
  const auto join = check_join(member, body);
  if (!join) return member.link->send(Message::stop({exit_status::bad_usage, join.error()}));
  // Either side may be the mistaken one, so the whole job is refused.
  const auto equal =
      require_equal(join->settings, fmt::format("on machine {}", join->card.machine.value),
                    plan_.settings, "on machine 0");
  if (!equal) return stop({exit_status::bad_usage, equal.error()});
  member.join = *join;
  seats_[join->card.machine.value] = &member;
  if (++seated_ == seats_.size()) hand_out_table();
}

void Hub::hand_out_table() {
  const auto job = random_value<std::uint64_t>();
  wire::JobTable table{.settings = plan_.settings};
  for (const Member* member : seats_) {
    wire::Card& card = table.machines.emplace_back(member->join->card);
    card.job = job;
    for (std::uint16_t slot = 0; slot < member->join->ranks; ++slot) {
      table.ranks.push_back({card.machine, {slot}});
    }
  }
  wire::NetworkAddress& first = table.machines[0].address;
  if (bootstrap::is_wildcard(first)) first.host = own_address().host;
  state_ = State::running;
  reception_.reset();
  broadcast({.kind = Message::Kind::table, .body = table.encode()});
}

/// The address at which the other machines reached this one.
wire::NetworkAddress Hub::own_address() const {
  for (const Member* member : seats_) {
    if (member->local) continue;
    const auto address = transport::local_address(member->link->socket());
    if (address && !transport::is_loopback(*address)) return *address;
  }
  return bootstrap::loopback_address();
}

void Hub::give_up_meeting() {
  constexpr std::size_t named_limit = 10;
  if (state_ != State::meeting) return;
  std::vector<std::size_t> missing;
  for (std::size_t index = 0; index < seats_.size() && missing.size() < named_limit; ++index) {
    if (seats_[index] == nullptr) missing.push_back(index);
  }
  stop({.reason = fmt::format("only {} of {} machines came to the meeting in {} s; missing: {}{}",
                              seated_, seats_.size(), plan_.options.meeting_seconds,
                              fmt::join(missing, ", "),
                              seated_ + missing.size() < seats_.size() ? " and more" : "")});
}

void Hub::add_to_fence(Member& member, std::vector<std::byte> part) {
  if (fences_broken_ || member.fence_part) return member.link->send({Message::Kind::fence_broken});
  member.fence_part = std::move(part);
  if (++fence_parts_ < seats_.size()) return;

  Message whole{Message::Kind::fence};
  for (Member* seat : seats_) {
    whole.body.insert(whole.body.end(), seat->fence_part->begin(), seat->fence_part->end());
    seat->fence_part.reset();
  }
  fence_parts_ = 0;
  broadcast(whole);
}

void Hub::break_fences() {
  if (std::exchange(fences_broken_, true)) return;
  for (Member* seat : seats_) {
    if (seat->fence_part) seat->link->send({Message::Kind::fence_broken});
  }
}

void Hub::broadcast(const Message& message) {
  const Frame frame = encode(message);
  for (Member& member : members_) {
    // An order to stop also goes to those whose join is still on its way.
    if (member.join || message.kind == Message::Kind::stop) member.link->send(frame);
  }
}

}  // namespace orrery::launch
