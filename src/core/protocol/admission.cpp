#include "core/protocol/admission.hpp"

namespace orrery::core {
namespace {

using Sender = wire::ArrivalReport::Sender;

/// An eighth of the cap is split into at least this many reserves. The rest is first come.
constexpr std::uint64_t fewest_reserves = 8;
/// An invitation may bring a window of this many, and reading those that don't fit is wasted.
constexpr std::uint64_t envelopes_per_invitation = 2048;

std::uint64_t reserve_count(Directory& directory) {
  return std::max<std::uint64_t>(fewest_reserves, directory.ranks_on(directory.self().id));
}

/// A rank may keep as much from its rings as they hold, and then has to take in what they still
/// hold, with one more record of a quarter of a ring each.
constexpr std::uint64_t ring_overhead_in_quarters = 9;

constexpr std::uint64_t budget_for_rings(std::uint64_t capacity) {
  return capacity / 4 * ring_overhead_in_quarters;
}

constexpr std::uint64_t envelopes_for_rings(std::uint64_t capacity) {
  return budget_for_rings(capacity) / cache_line_bytes;
}

/// An envelope that goes back may lead to an invitation of each of the matcher's two kinds.
constexpr std::uint64_t most_answers_to(Sender sender) {
  if (sender == Sender::finished) return 0;
  return sender == Sender::waits ? 1 : 2;
}

}  // namespace

Admission::Admission(Environment& environment, Directory& directory, Links& links,
                     Endpoints& endpoints, HeadStarts& head_starts)
    : environment_(environment),
      directory_(directory),
      links_(links),
      endpoints_(endpoints),
      head_starts_(head_starts),
      reserve_(std::max<std::uint64_t>(
          1, environment.settings.envelope_limit / 8 / reserve_count(directory))) {}

bool Admission::receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload) {
  const wire::PeerId source{machine.id, frame.source};
  const Member* member = directory_.find(source);
  if (member == nullptr || frame.length >= wire::address_limit ||
      frame.proposal > Protocol::pipeline) {
    return false;
  }
  const wire::Ticket ticket{machine.link.received};
  // Until the stream has named the incarnation that is known here, it carries what an earlier one
  // sent. That one has ended, so none of its sends may succeed now.
  const auto target = member->vouched ? endpoints_.addressed(frame.target, frame.life)
                                      : tl::unexpected(Cause::closed);
  if (target && frame.resumes != 0) end_hold(**target, machine.id);
  if (auto refusal = target ? refusal_for(**target, frame.context)
                            : wire::FinishFrame{.cause = target.error()}) {
    refusal->ticket = ticket;
    links_.reply(machine, *refusal);
    return true;
  }

  Endpoint& endpoint = **target;
  if (!endpoint.declined.empty()) review(endpoint);
  const bool has_payload =
      frame.proposal == Protocol::eager && has_room_for_payload(endpoint, frame.length);
  if (has_payload) endpoint.credit.charge_payload(frame.length);
  const Sender sender = admit(endpoint, machine, frame, has_payload);
  endpoint.answers_due += most_answers_to(sender);
  endpoints_.report(endpoint,
                    wire::ArrivalReport{.sender = sender,
                                        .proposal = frame.proposal,
                                        .has_payload = has_payload,
                                        .source = source,
                                        .context = frame.context,
                                        .sequence = frame.sequence,
                                        .incarnation = member->incarnation,
                                        .tag = frame.tag,
                                        .immediate = frame.immediate,
                                        .length = frame.length,
                                        .ticket = ticket},
                    has_payload ? payload : ByteView{});
  return true;
}

bool Admission::receive(Machine& machine, const wire::SearchFrame& frame) {
  if (endpoints_.in(frame.target) == nullptr) return true;
  auto& held = endpoints_.seats()[frame.target.value].endpoint->held;
  if (const auto found = held.find(machine.id); found != held.end())
    found->second.last_order_searched = frame.last_order;
  return true;
}

bool Admission::decide(Endpoint& endpoint, wire::Decision decision) {
  if (endpoint.undecided.empty() || decision > wire::Decision::held) return false;
  const Undecided envelope = endpoint.undecided.front();
  endpoint.undecided.pop_front();
  if (envelope.forgotten) return true;
  links_.reply(directory_[envelope.machine],
               wire::DecisionFrame{
                   .decision = decision, .target = endpoint.id.slot, .ticket = envelope.ticket});
  // Envelopes that were only on their way to their receives may have been what filled the cap.
  if (endpoint.undecided.empty()) review(endpoint);
  return true;
}

void Admission::invite(const Endpoint& endpoint, wire::MachineId machine,
                       wire::Invitation invitation) {
  links_.reply(directory_[machine],
               wire::InvitationFrame{.invitation = invitation, .target = endpoint.id.slot});
}

void Admission::pass_on(Endpoint& endpoint, const wire::WantCommand& command) {
  // If the hold has ended meanwhile, the matcher is about to see all that the machine has.
  const auto found = endpoint.held.find(command.machine);
  if (found == endpoint.held.end()) return;
  auto& [machine, held] = *found;
  // The next hold begins with a list of only those receives that still wait.
  if (held.wants == wire::want_limit) return invite_envelopes(endpoint, machine, held);
  ++held.wants;
  links_.reply(directory_[machine],
               wire::WantFrame{.target = endpoint.id.slot, .want = command.want});
}

void Admission::review(Endpoint& endpoint) {
  take_back_credit(endpoint);
  if (!endpoint.declined.empty() && endpoint.is_half_free()) {
    for (const wire::MachineId machine : std::exchange(endpoint.declined, {}))
      invite(endpoint, machine, wire::Invitation::payloads);
  }
  if (endpoint.held.empty() || !has_ample_room(endpoint)) return;
  for (auto& [machine, held] : endpoint.held) invite_envelopes(endpoint, machine, held);
}

void Admission::tick() {
  update_statistics();
  endpoints_.for_each([&](Endpoint& endpoint) {
    review(endpoint);
    if (!endpoint.held.empty()) offer_room(endpoint);
  });
}

void Admission::update_statistics() {
  std::uint64_t from_rings = 0;
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (!endpoint.session) return;
    take_back_credit(endpoint);
    count_messages(endpoint);
    from_rings += std::min(environment_.host.usage(*endpoint.session).ring_envelopes.get(),
                           envelopes_for_rings(endpoint.ring_capacity));
  });
  environment_.statistics.waiting_envelopes = envelopes_ + from_rings;
}

void Admission::close_context(Endpoint& endpoint, Context context, std::uint64_t value) {
  if (!endpoint.closed.close(context, value)) return;
  endpoints_.report(endpoint, wire::DirectiveReport{.directive = wire::Directive::context_closed,
                                                    .context = context,
                                                    .value = value});
}

void Admission::stop_receiving(Endpoint& endpoint) {
  endpoint.receiving = false;
  head_starts_.drop(endpoint);
  // Those that were held come again, to be refused.
  for (auto& [machine, held] : endpoint.held) invite_envelopes(endpoint, machine, held);
}

void Admission::forget(Endpoint& endpoint, wire::MachineId machine) {
  endpoint.declined.erase(machine);
  for (Undecided& envelope : endpoint.undecided) envelope.forgotten |= envelope.machine == machine;
  end_hold(endpoint, machine);
}

void Admission::forget_all(Endpoint& endpoint) {
  endpoint.declined.clear();
  head_starts_.drop(endpoint);
  for (Undecided& envelope : endpoint.undecided) envelope.forgotten = true;
  while (!endpoint.held.empty()) end_hold(endpoint, endpoint.held.begin()->first);
}

void Admission::dismiss(Endpoint& endpoint) {
  if (endpoint.session) count_messages(endpoint);
  recount(endpoint.credit.envelopes(), 0);
  for_rings_ -= envelopes_for_rings(endpoint.ring_capacity);
}

bool Admission::reserve_for_rings(Endpoint& endpoint, std::uint64_t bytes) {
  take_back_credit(endpoint);
  const Settings& settings = environment_.settings;
  const std::uint64_t envelopes = envelopes_for_rings(bytes);
  if (budget_for_rings(endpoint.ring_capacity + bytes) > settings.unexpected_bytes / 2 ||
      for_rings_ + envelopes > settings.envelope_limit / 2 ||
      !endpoint.has_room_for(budget_for_rings(bytes)) ||
      room_for_envelopes(endpoint) < reserve_ + envelopes) {
    return false;
  }
  endpoint.ring_capacity += bytes;
  endpoint.payload_budget -= budget_for_rings(bytes);
  for_rings_ += envelopes;
  return true;
}

std::uint64_t Admission::fair_share_for_rings() const {
  const Settings& settings = environment_.settings;
  const std::uint64_t by_envelopes = std::min(settings.envelope_limit, wire::address_limit) /
                                     reserve_count(directory_) * cache_line_bytes;
  return std::min(settings.unexpected_bytes, by_envelopes) / 2 / ring_overhead_in_quarters * 4;
}

std::optional<wire::FinishFrame> Admission::refusal_for(const Endpoint& endpoint,
                                                        Context context) const {
  if (!endpoint.receiving) return wire::FinishFrame{.cause = Cause::peer_left};
  const auto value = endpoint.closed.find(context);
  if (value) return wire::FinishFrame{.cause = Cause::group_broken, .value = *value};
  return std::nullopt;
}

/// Gives the sender a verdict, unless the message is taken as it was proposed.
Sender Admission::admit(Endpoint& endpoint, Machine& machine, const wire::EnvelopeFrame& frame,
                        bool has_payload) {
  // Once one envelope may have gone back, a later one that was kept could match out of order.
  if (endpoint.held.contains(machine.id) || !has_room_for_envelope(endpoint)) [[unlikely]] {
    hold(endpoint, machine);
    return Sender::provisional;
  }
  const std::uint64_t held = endpoint.credit.envelopes();
  endpoint.credit.charge_envelope();
  recount(held, held + 1);

  if (frame.proposal != Protocol::eager) return Sender::waits;
  if (frame.synchronous != 0) {
    pronounce(machine, wire::Verdict::deferred);
    return Sender::waits;
  }
  if (has_payload) return Sender::finished;
  pronounce(machine, wire::Verdict::declined);
  endpoint.declined.insert(machine.id);
  ++environment_.statistics.declined_messages;
  return Sender::waits;
}

/// The rank's counts are read only when the credit seems to be used up, as they are in its cache.
bool Admission::has_room_for_payload(Endpoint& endpoint, std::uint64_t length) {
  if (endpoint.has_room_for(length)) return true;
  take_back_credit(endpoint);
  return head_starts_.make_room(endpoint, length);
}

bool Admission::has_room_for_envelope(Endpoint& endpoint) {
  if (room_for_envelopes(endpoint) > 0) return true;
  endpoints_.for_each([&](Endpoint& any) { take_back_credit(any); });
  return room_for_envelopes(endpoint) > 0;
}

std::uint64_t Admission::room_for_envelopes(const Endpoint& endpoint) const {
  const std::uint64_t limit = environment_.settings.envelope_limit - for_rings_;
  const std::uint64_t reserves =
      std::min<std::uint64_t>(endpoints_.seats().size(), 2 * reserve_count(directory_));
  const std::uint64_t taken = envelopes_ - in_reserves_ + reserves * reserve_;
  const std::uint64_t shared = limit - std::min(limit, taken);
  const std::uint64_t own = reserve_ - std::min(reserve_, endpoint.credit.envelopes());
  return std::min(shared + own, limit - std::min(limit, envelopes_));
}

void Admission::take_back_credit(Endpoint& endpoint) {
  if (!endpoint.session) return;
  const std::uint64_t held = endpoint.credit.envelopes();
  endpoint.credit.take_back(environment_.host.usage(*endpoint.session));
  recount(held, endpoint.credit.envelopes());
}

void Admission::recount(std::uint64_t held_before, std::uint64_t held_now) {
  envelopes_ += held_now - held_before;
  in_reserves_ += std::min(held_now, reserve_) - std::min(held_before, reserve_);
}

/// Adds what the rank has received by itself since the last call to the machine's statistics.
void Admission::count_messages(Endpoint& endpoint) {
  const wire::Usage& usage = environment_.host.usage(*endpoint.session);
  const auto add = [&](std::uint64_t Statistics::*field, const wire::SharedCount& count) {
    const std::uint64_t total = count.get();
    environment_.statistics.*field += total - std::exchange(endpoint.counted.*field, total);
  };
  add(&Statistics::eager_messages, usage.eager_messages);
  add(&Statistics::eager_bytes, usage.eager_bytes);
  add(&Statistics::pull_messages, usage.pull_messages);
  add(&Statistics::pull_bytes, usage.pull_bytes);
}

/// Lets as many held machines start over as will fit, in turn.
void Admission::offer_room(Endpoint& endpoint) {
  std::uint64_t room = room_for_envelopes(endpoint);
  for (std::size_t left = endpoint.held.size(); left > 0 && room > 0; --left) {
    auto next = endpoint.held.upper_bound(endpoint.last_offered);
    if (next == endpoint.held.end()) next = endpoint.held.begin();
    auto& [machine, held] = *next;
    endpoint.last_offered = machine;
    if (!held.invited) room -= std::min(room, envelopes_per_invitation);
    invite_envelopes(endpoint, machine, held);
  }
}

void Admission::invite_envelopes(const Endpoint& endpoint, wire::MachineId machine,
                                 HeldMachine& held) {
  if (!std::exchange(held.invited, true)) invite(endpoint, machine, wire::Invitation::envelopes);
}

/// Makes the envelope that was just read provisional.
void Admission::hold(Endpoint& endpoint, Machine& machine) {
  if (const auto order = std::exchange(endpoint.held[machine.id].last_order_searched, {})) {
    endpoints_.report(endpoint, wire::DirectiveReport{.directive = wire::Directive::searched,
                                                      .peer = {machine.id, wire::no_slot},
                                                      .value = *order});
  }
  endpoint.undecided.push_back({{machine.link.received}, machine.id});
  pronounce(machine, wire::Verdict::provisional);
}

void Admission::end_hold(Endpoint& endpoint, wire::MachineId machine) {
  if (endpoint.held.erase(machine) == 0) return;
  endpoints_.report(endpoint, wire::DirectiveReport{.directive = wire::Directive::hold_ended,
                                                    .peer = {machine, wire::no_slot}});
}

/// A verdict is always on the frame just read.
void Admission::pronounce(Machine& machine, wire::Verdict verdict) {
  links_.reply(machine, wire::VerdictFrame{.verdict = verdict, .ticket = {machine.link.received}});
}

}  // namespace orrery::core
