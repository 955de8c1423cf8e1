#include "mpi/osc/exchange.hpp"

#include <utility>

#include "mpi/pml/loss.hpp"
#include "wire/contexts.hpp"

namespace orrery::mpi::osc {
namespace {

constexpr Peer self{0};
/// In place of a parcel's number: the sender has given the receiver up.
constexpr Tag farewell{~std::uint64_t{0}};
/// Likewise: this has only its immediate, which always says how many parcels its sender has taken.
constexpr Tag receipt{farewell.value - 1};
/// Likewise: once this has come through, both ends send again all that they have kept.
constexpr Tag plea{farewell.value - 2};
/// Likewise: there are parcels in a ring.
constexpr Tag call{farewell.value - 3};
/// So much is published at once, so that both ends of a ring copy at the same time.
constexpr std::size_t most_staged = 4 << 10;
constexpr auto pause_between_pleas = std::chrono::milliseconds(50);
/// A receipt is sent for this many bytes, unless a parcel has gone the other way meanwhile.
constexpr std::size_t most_untold = 32 << 10;
/// A channel keeps at most this much room between its parcels. All share one longer parcel's.
constexpr std::size_t most_room_kept = 16 << 10;
/// A receive that has failed may fail again at once, for ever.
constexpr auto pause_after_failure = std::chrono::milliseconds(5);
/// Sends mostly finish in order, so a look at the rest can wait, unless they take up room.
constexpr int unfinished_sends_looked_at = 64;
constexpr auto pause_between_full_looks = std::chrono::milliseconds(1);

/// After these, the same process may be heard from again.
bool may_pass(Cause cause) {
  return cause == Cause::peer_stopped || cause == Cause::peer_unreachable ||
         cause == Cause::peer_returned || cause == Cause::self_stopped ||
         cause == Cause::message_withdrawn;
}

}  // namespace

Result<Exchange> Exchange::open(bool patient) {
  return Endpoint::open().and_then([&](Endpoint endpoint) {
    const Address own = endpoint.address();
    return endpoint.group(wire::fabric_notice_context, {&own, 1}).map([&](Group group) {
      return Exchange(std::move(endpoint), std::move(group), patient);
    });
  });
}

Exchange::Exchange(Endpoint endpoint, Group group, bool patient)
    : endpoint_(std::move(endpoint)),
      group_(std::move(group)),
      patient_(patient),
      address_(endpoint_.address()),
      peers_{{address_.bytes, self}},
      channels_(1) {}

Result<std::vector<Peer>> Exchange::meet(std::span<const Address> addresses) {
  std::vector<Address> strangers;
  for (const Address& address : addresses) {
    if (!peers_.contains(address.bytes)) strangers.push_back(address);
  }
  if (!strangers.empty()) {
    const auto first = group_.add(strangers);
    if (!first) return tl::unexpected(first.error());
    for (Peer peer = *first; const Address& address : strangers) {
      peers_.emplace(address.bytes, peer);
      ++peer.value;
    }
    channels_.resize(group_.size());
  }
  std::vector<Peer> met;
  met.reserve(addresses.size());
  for (const Address& address : addresses) met.push_back(peers_.at(address.bytes));
  return met;
}

void Exchange::use_inbox(Inbox& inbox) {
  if (!patient_) shared_->inlets.emplace(inbox);
}

void Exchange::use_inbox(Peer peer, Inbox& inbox) {
  std::optional<Outlet>& outlet = channels_[peer.value].outlet;
  if (shared_->inlets && peer != self && !outlet) outlet.emplace(inbox, address_);
}

Outlet* Exchange::outlet_to(Peer peer) {
  Channel& channel = channels_[peer.value];
  const bool has_one = channel.outlet && channel.loss == Cause::none && channel.outlet->is_usable();
  return has_one ? &*channel.outlet : nullptr;
}

bool Exchange::is_congested(Peer to) {
  if (Outlet* outlet = outlet_to(to)) return !outlet->has_room(longest_parcel);
  return departing_bytes_ >= (channels_[to.value].departing_bytes > 0 ? 1 : 3) * most_departing;
}

/// There each record is a parcel of its own.
char* Exchange::append_in_ring(Peer to, std::size_t length) {
  Outlet* outlet = outlet_to(to);
  if (outlet == nullptr) return nullptr;
  if (outlet->staged_bytes() >= most_staged) publish(to);
  if (!outlet->has_room(length)) return nullptr;
  Channel& channel = channels_[to.value];
  if (!channel.open.empty()) send(to);
  if (outlet->staged_bytes() == 0 && (begun_.empty() || begun_.back() != to)) begun_.push_back(to);
  note_ring_use();
  return outlet->stage(channel.sent++, length);
}

/// If the call is refused, the receiver's next look finds the parcel.
void Exchange::publish(Peer to) {
  std::optional<Outlet>& outlet = channels_[to.value].outlet;
  if (outlet && outlet->publish()) static_cast<void>(group_.send_buffered(to, call, {}));
}

char* Exchange::append(Peer to, std::size_t length) {
  if (char* room = append_in_ring(to, length)) return room;
  Parcel& parcel = channels_[to.value].open;
  if (parcel.size() + length > longest_parcel) send(to);
  if (parcel.empty()) begun_.push_back(to);
  if (parcel.empty() && length > most_room_kept) parcel.swap(spare_);
  parcel.resize(parcel.size() + length);
  return parcel.data() + parcel.size() - length;
}

void Exchange::dispatch() {
  for (const Peer to : begun_) send(to);
  begun_.clear();
}

/// A parcel usually needs no request, since its loss shows as that of its peer.
void Exchange::send(Peer to) {
  publish(to);
  Channel& channel = channels_[to.value];
  if (channel.open.empty()) return;
  if (!patient_ && to != self && channel.loss == Cause::none &&
      group_.send_buffered(to, Tag{channel.sent}, std::span(channel.open))) {
    ++channel.sent;
    channel.open.clear();
    if (channel.open.capacity() > most_room_kept) spare_ = std::exchange(channel.open, {});
    return;
  }
  Parcel parcel = std::exchange(channel.open, {});
  if (channel.loss != Cause::none) return;
  if (to == self) return own_parcels_.push_back(std::move(parcel));
  auto shared = std::make_shared<Parcel>(std::move(parcel));
  if (patient_) channel.kept.push_back(shared);
  depart(to, Tag{channel.sent++}, std::move(shared));
}

void Exchange::depart(Peer to, Tag number, std::shared_ptr<Parcel> parcel) {
  const std::size_t length = parcel ? parcel->size() : 0;
  departing_bytes_ += length;
  channels_[to.value].departing_bytes += length;
  departures_.push_back({to, number, std::move(parcel)});
  post(departures_.back());
}

void Exchange::post(Departure& departure) {
  Channel& channel = channels_[departure.to.value];
  channel.untold = 0;
  const auto bytes = departure.parcel ? std::span(*departure.parcel) : std::span<char>{};
  departure.request =
      group_.send(departure.to, departure.number, bytes, {.immediate = channel.taken});
}

bool Exchange::advance(Listener& listener) {
  dispatch();
  bool worked = take_own_parcels(listener);
  listen();
  // Without a receive, nothing would tell of a loss or a return.
  unsigned due = idle_berths_ == berth_count ? all_cookies : 0;
  std::atomic<unsigned>& taken = shared_->due;
  due |= taken.load(std::memory_order_relaxed) != 0 ? taken.exchange(0) : take_cookies({});
  if (due != 0) worked |= take_arrivals(due, listener);
  worked |= take_ring_parcels(listener);
  if (due != 0) worked |= take_events(listener);
  if ((due & 1U << transfer_cookie) != 0) worked |= listener.settle_transfers();
  settle_departures(listener);
  plead();
  dispatch();
  // These are the answers to what this process has asked of itself.
  if (take_own_parcels(listener)) dispatch();
  // A receive costs a system call, so the others wait until the caller has acted on what has come.
  if (idle_berths_ == berth_count) listen();
  return worked;
}

unsigned Exchange::take_cookies(Timeout timeout) const {
  std::array<std::uint64_t, 64> cookies;  // NOLINT(*-member-init): it is filled at once.
  const std::size_t count = endpoint_.take_finished(cookies, timeout);
  unsigned bits = 0;
  for (const std::uint64_t cookie : std::span(cookies).first(count)) bits |= 1U << cookie;
  return bits;
}

void Exchange::wait(Timeout timeout) const {
  const auto wait_at_endpoint = [&] {
    const unsigned cookies = take_cookies(timeout);
    shared_->due.fetch_or(cookies != 0 ? cookies : all_cookies);
  };
  shared_->inlets ? shared_->inlets->sleep(wait_at_endpoint) : wait_at_endpoint();
}

std::optional<Region> Exchange::expose(Bytes memory) const {
  if (patient_ || memory.empty()) return std::nullopt;
  auto region = endpoint_.expose(memory, orrery::Access::read_write);
  return region ? std::optional(std::move(*region)) : std::nullopt;
}

Request Exchange::transfer(Remote remote, Bytes bytes, bool reads) const {
  Request request = reads ? group_.read(remote, bytes) : group_.write(remote, bytes);
  request.announce(transfer_cookie);
  return request;
}

bool Exchange::take_events(Listener& listener) {
  bool any = false;
  while (const auto event = endpoint_.next_event()) {
    any = true;
    const Peer peer = group_.rank_of(*event);
    Cause cause = event->cause == Cause::none ? Cause::peer_returned : event->cause;
    if (patient_ && event->change == PeerChange::restarted) cause = Cause::peer_died;
    if (bear_with(peer, cause)) {
      endpoint_.acknowledge(*event);
      continue;
    }
    give_up(peer, cause, listener);
    if (event->change == PeerChange::lost) {
      endpoint_.give_up(*event);
    } else {
      endpoint_.acknowledge(*event);
      bid_farewell(peer);
    }
  }
  return any;
}

bool Exchange::take_ring_parcels(Listener& listener) {
  return shared_->inlets && shared_->inlets->drain(peers_, [&](Peer from, std::uint64_t number,
                                                               std::span<const char> parcel) {
    note_ring_use();
    if (loss_of(from) == Cause::none) take_parcel(from, Tag{number}, parcel, listener);
  });
}

bool Exchange::take_own_parcels(Listener& listener) {
  if (own_parcels_.empty()) return false;
  const std::vector<Parcel> parcels = std::exchange(own_parcels_, {});
  for (const Parcel& parcel : parcels) listener.take(self, parcel);
  return true;
}

void Exchange::listen() {
  if (idle_berths_ == 0 || Clock::now() < listens_from_) return;
  for (unsigned index = 0; index < berth_count; ++index) {
    Berth& berth = berths_[index];
    if (berth.request.valid()) continue;
    berth.buffer.resize(longest_parcel);
    berth.request = group_.receive(any_source, any_tag, std::span(berth.buffer));
    berth.request.announce(index);
  }
  idle_berths_ = 0;
}

bool Exchange::take_arrivals(unsigned due, Listener& listener) {
  const unsigned idle_before = idle_berths_;
  for (unsigned index = 0; index < berth_count; ++index) {
    Berth& berth = berths_[index];
    if ((due & 1U << index) == 0 || !berth.request.valid() || !berth.request.test()) continue;
    const auto message = std::exchange(berth.request, {}).wait();
    ++idle_berths_;
    message ? take_arrival(*message, berth.buffer, listener)
            : take_failure(message.error(), listener);
  }
  return idle_berths_ != idle_before;
}

void Exchange::take_arrival(const Completion& message, const Parcel& buffer, Listener& listener) {
  const Peer from = message.peer;
  if (from.value < 0) return;
  if (message.tag == call) shared_->inlets->note_call();
  if (message.tag == farewell) return give_up(from, Cause::peer_returned, listener);
  Channel& channel = channels_[from.value];
  if (channel.loss != Cause::none) return bid_farewell(from);
  if (message.tag == call) return;
  while (channel.kept.size() > channel.sent - message.immediate) channel.kept.pop_front();
  if (message.tag == plea) return send_again(from);
  if (message.tag == receipt) return;
  channel.untold += message.length;
  take_parcel(from, message.tag, std::span(buffer).first(message.length), listener);
  if (patient_ && channel.untold >= most_untold) depart(from, receipt, nullptr);
}

void Exchange::take_parcel(Peer from, Tag number, std::span<const char> parcel,
                           Listener& listener) {
  Channel& channel = channels_[from.value];
  if (number.value < channel.taken) return;
  if (number.value > channel.taken) {
    channel.early[number.value].assign(parcel.begin(), parcel.end());
    return;
  }
  listener.take(from, parcel);
  while (const auto next = channel.early.extract(++channel.taken)) {
    listener.take(from, next.mapped());
  }
}

void Exchange::take_failure(const Error& error, Listener& listener) {
  listens_from_ = Clock::now() + pause_after_failure;
  if (!pml::is_own_loss(error.cause) && error.cause != Cause::closed) {
    lose(error.matched.peer, error.cause, listener);
    return lose(error.peer, error.cause, listener);
  }
  for (Peer peer{0}; peer.value < std::ssize(channels_); ++peer.value) {
    lose(peer, error.cause, listener);
  }
}

void Exchange::settle_departures(Listener& listener) {
  int unfinished = 0;
  const bool looks_at_all =
      departing_bytes_ >= most_departing && Clock::now() >= looks_at_all_from_;
  if (looks_at_all) looks_at_all_from_ = Clock::now() + pause_between_full_looks;
  auto departure = departures_.begin();
  while (departure != departures_.end() &&
         (unfinished < unfinished_sends_looked_at || looks_at_all)) {
    if (!departure->request.test()) {
      ++unfinished;
      ++departure;
      continue;
    }
    const auto outcome = departure->request.wait();
    if (!outcome && outcome.error().cause == Cause::try_again) {
      post(*departure);
      return;
    }
    if (!outcome) lose(departure->to, outcome.error().cause, listener);
    if (outcome && departure->number == plea) send_again(departure->to);
    const std::size_t length = departure->parcel ? departure->parcel->size() : 0;
    departing_bytes_ -= length;
    channels_[departure->to.value].departing_bytes -= length;
    departure = departures_.erase(departure);
  }
}

bool Exchange::bear_with(Peer peer, Cause cause) {
  if (!patient_ || !may_pass(cause)) return false;
  if (peer.value <= self.value) return true;
  if (loss_of(peer) != Cause::none) return false;
  disturbed_.insert(peer);
  return true;
}

/// A plea that fails disturbs its channel again, at whichever end learns of that.
void Exchange::plead() {
  if (disturbed_.empty() || Clock::now() < pleads_from_) return;
  pleads_from_ = Clock::now() + pause_between_pleas;
  for (const Peer peer : std::exchange(disturbed_, {})) depart(peer, plea, nullptr);
}

void Exchange::send_again(Peer to) {
  const Channel& channel = channels_[to.value];
  for (std::uint64_t number = channel.sent - channel.kept.size();
       const auto& parcel : channel.kept) {
    depart(to, Tag{number++}, parcel);
  }
}

void Exchange::lose(Peer peer, Cause cause, Listener& listener) {
  if (!bear_with(peer, cause)) give_up(peer, cause, listener);
}

/// What the peer has put into its ring counts, as a message would that had come before the news.
void Exchange::give_up(Peer peer, Cause cause, Listener& listener) {
  if (peer.value <= self.value || loss_of(peer) != Cause::none) return;
  take_ring_parcels(listener);
  channels_[peer.value].loss = cause;
  channels_[peer.value].early.clear();
  channels_[peer.value].kept.clear();
  bid_farewell(peer);
  listener.lose(peer, cause);
}

/// A peer that is alive may know of no loss, and would wait for ever for its answers.
void Exchange::bid_farewell(Peer peer) const {
  if (peer.value > self.value) static_cast<void>(group_.send_buffered(peer, farewell, {}));
}

}  // namespace orrery::mpi::osc
