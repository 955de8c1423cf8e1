#include "mpi/osc/service.hpp"

#include <sched.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "base/invariant.hpp"
#include "mpi/osc/lookout.hpp"
#include "mpi/osc/window.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::osc {
namespace {

/// The thread looks this often even if nothing arrives, for parcels that the application has begun.
constexpr auto longest_wait = 20ms;
/// The thread keeps away while the application waits here, since it would take that one's news. If
/// the two have only one core, it does so for any of the application's calls. Its wake-ups slow the
/// agent's reads and writes, so its naps grow while those are all the traffic that there is.
constexpr Timeout shortest_nap = 1ms;
constexpr Timeout longest_nap = 16ms;
constexpr int most_steps_skipped = 64;
/// The thread runs Open MPI's code for datatypes, which expects a stack of the usual size.
constexpr std::size_t stack_bytes = 8 * mebibyte;

constexpr std::size_t most_postponed = 32 * mebibyte;

Record first_of(Body records) {
  Record record;
  ORRERY_INVARIANT(records.size() >= sizeof(record));
  std::memcpy(&record, records.data(), sizeof(record));
  ORRERY_INVARIANT(record.body_length() <= records.size() - sizeof(record));
  return record;
}

/// Whether its answer would be a good deal longer than itself.
bool asks_for_much(const Record& record, Body body) {
  if (record.kind != Kind::access || !record.fetches) return false;
  std::size_t length = 0;
  for (std::size_t index = 0; index < record.piece_count; ++index) {
    Piece piece{};
    std::memcpy(&piece, body.data() + index * sizeof(piece), sizeof(piece));
    length += piece.length;
  }
  return length > sizeof(record) + body.size();
}

Rank rank_in_world(ProcessName name) {
  return {static_cast<std::int32_t>(std::bit_cast<opal_process_name_t>(name).vpid)};
}

}  // namespace

bool Service::has_one_core() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_COUNT(&cores) == 1;
}

Result<std::unique_ptr<Service>> Service::start(bool patient, Lookout* lookout) {
  auto exchange = Exchange::open(patient);
  if (!exchange) return tl::unexpected(exchange.error());
  std::unique_ptr<Service> service(new Service(std::move(*exchange), lookout));
  const auto started = service->thread_.start(
      "orrery-windows", [&self = *service] { self.serve(); }, stack_bytes);
  if (!started) {
    return tl::unexpected(
        Error{.operation = Operation::join, .cause = Cause::system, .detail = started.error()});
  }
  return service;
}

Service::~Service() {
  stopping_ = true;
  thread_.join();
  for (advance(); exchange_.is_sending(); advance()) std::this_thread::sleep_for(100us);
}

void Service::serve() {
  sleep_in_waits();
  if (beacon_) beacon_->light();
  Timeout nap = shortest_nap;
  while (!stopping_) {
    if (lookout_ != nullptr) lookout_->tell_of_cuts();
    if (called_.exchange(false, std::memory_order_relaxed)) {
      const std::uint64_t before = activity_;
      std::this_thread::sleep_for(nap);
      const bool only_transfers =
          has_transferred_.exchange(false, std::memory_order_relaxed) && activity_ == before;
      nap = only_transfers ? std::min(2 * nap, longest_nap) : shortest_nap;
      exchange_.remind();
      continue;
    }
    Lock held = lock();
    exchange_.is_attended().store(false, std::memory_order_relaxed);
    const bool worked = advance();
    const Timeout patience = postponed_.empty() ? longest_wait : shortest_nap;
    // Nothing tells of room in a ring.
    const bool polls = !postponed_.empty() && is_busy();
    held.unlock();
    if (!worked && !polls) exchange_.wait(patience);
  }
  if (beacon_) beacon_->put_out();
}

const Beacon* Service::find_beacon(ProcessName name, const FileHandle& handle) {
  const Lock held = lock();
  std::optional<Beacon>& beacon = beacons_[name];
  if (!beacon) beacon = Beacon::find(handle);
  return beacon ? &*beacon : nullptr;
}

bool Service::progress() {
  if (has_one_core_) called_.store(true, std::memory_order_relaxed);
  Lock held = lock();
  const bool worked = advance();
  exchange_.is_attended().store(false, std::memory_order_relaxed);
  if (!unnamed_losses_.empty()) name_losses();
  const WindowRequests finished = std::exchange(finished_, {});
  held.unlock();
  for (WindowRequest* request : finished) {
    if (request->error != MPI_SUCCESS && pml::Messenger::instance != nullptr)
      pml::Messenger::instance->note_failed_request();
    request->complete();
  }
  return worked || !finished.empty();
}

bool Service::is_busy() {
  const std::uint64_t uses = exchange_.ring_uses();
  if (uses != ring_uses_seen_.load(std::memory_order_relaxed)) {
    ring_uses_seen_.store(uses, std::memory_order_relaxed);
    busy_until_.store(Clock::now() + longest_poll, std::memory_order_relaxed);
    return true;
  }
  return uses != 0 && Clock::now() < busy_until_.load(std::memory_order_relaxed);
}

/// What this rank has begun to send may be what the others wait for.
void Service::wait(Timeout timeout) {
  note_wait();
  if (is_busy()) return;
  Lock held = lock();
  if (advance() || !finished_.empty()) return;
  held.unlock();
  exchange_.wait(timeout);
}

void Service::adopt(std::span<const pml::Loss> losses) {
  std::map<Rank, Cause> causes;
  for (const auto [rank, cause] : losses) causes[rank] = cause;
  const auto is_news = [&](const auto& named) {
    return named.first != Peer{0} && causes.contains(rank_in_world(named.second)) &&
           exchange_.loss_of(named.first) == Cause::none;
  };
  const Lock held = lock();
  for (const auto end = Clock::now() + pml::patience_for_verdict; Clock::now() < end; advance()) {
    if (std::ranges::none_of(names_, is_news)) return;
    exchange_.wait(longest_turn);
  }
  for (const auto& named : names_) {
    if (is_news(named)) exchange_.give_up(named.first, causes[rank_in_world(named.second)], *this);
  }
  // The agent would still carry out those ranks' reads and writes.
  for (const auto& [number, window] : windows_) window->change_key();
  exchange_.dispatch();
}

std::vector<pml::Loss> Service::take_losses() {
  const Lock held = lock();
  has_losses_ = false;
  return std::exchange(untaken_losses_, {});
}

void Service::step(Lock& held, Timeout timeout) {
  held.unlock();
  if (timeout > Timeout{}) wait(timeout);
  opal_progress();
  held.lock();
}

void Service::step_at_times(Lock& held) {
  exchange_.dispatch();
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  const bool is_same_tick = now.tv_nsec == stepped_at_.tv_nsec && now.tv_sec == stepped_at_.tv_sec;
  if (is_same_tick && steps_skipped_++ < most_steps_skipped) return;
  stepped_at_ = now;
  steps_skipped_ = 0;
  step(held);
}

bool Service::advance() {
  if (!transferring_.empty()) has_transferred_.store(true, std::memory_order_relaxed);
  std::erase_if(contended_, [&](WindowNumber number) {
    Target& target = windows_.at(number)->target();
    target.decide_on_waiters();
    return !target.has_waiters();
  });
  bool worked = false;
  for (auto next = postponed_.begin(); next != postponed_.end();)
    worked |= resume((next++)->first, true);
  return exchange_.advance(*this) || worked;
}

void Service::remove(WindowNumber number) {
  windows_.erase(number);
  contended_.erase(number);
  transferring_.erase(number);
}

bool Service::has_lost_any(std::span<const ProcessName> names) const {
  return !lost_.empty() &&
         std::ranges::any_of(names, [&](ProcessName name) { return lost_.contains(name); });
}

void Service::name_losses(std::optional<Peer> culprit) {
  const std::vector<Rank> ranks = std::exchange(unnamed_losses_, {});
  if (pml::Messenger::instance == nullptr) return;
  pml::LossMessage& message = pml::Messenger::instance->loss_message();
  message.add(ranks);
  if (const auto name = culprit ? names_.find(*culprit) : names_.end(); name != names_.end())
    message.blame(rank_in_world(name->second));
}

void Service::take(Peer from, std::span<const char> parcel) {
  activity_.store(activity_ + 1, std::memory_order_relaxed);
  if (postponed_.empty() || !postponed_.contains(from)) parcel = carry_out(from, parcel, true);
  if (parcel.empty()) return;
  while (!parcel.empty()) {
    const Record record = first_of(parcel);
    const Body whole = parcel.first(sizeof(record) + record.body_length());
    parcel = parcel.subspan(whole.size());
    // These are about this process's own records, and so have no order with the sender's.
    if (record.kind == Kind::answer || record.kind == Kind::verdict) {
      carry_out(from, whole, false);
    } else {
      postponed_[from].append(std::as_bytes(whole));
      postponed_bytes_ += whole.size();
    }
  }
  // Long puts behind a get would take more room than its answer.
  if (postponed_bytes_ > most_postponed) resume(from, false);
}

bool Service::resume(Peer from, bool may_wait) {
  const auto found = postponed_.find(from);
  if (found == postponed_.end()) return false;
  ByteQueue& queue = found->second;
  const Body records(reinterpret_cast<const char*>(queue.bytes().data()), queue.size());
  const std::size_t done = records.size() - carry_out(from, records, may_wait).size();
  postponed_bytes_ -= done;
  queue.drop_front(done);
  if (queue.empty()) postponed_.erase(found);
  return done > 0;
}

Body Service::carry_out(Peer from, Body parcel, bool may_wait) {
  while (!parcel.empty()) {
    const Record record = first_of(parcel);
    const Body body = parcel.subspan(sizeof(record), record.body_length());
    if (may_wait && exchange_.is_congested(from) && asks_for_much(record, body)) break;
    parcel = parcel.subspan(sizeof(record) + body.size());
    if (const auto found = windows_.find(record.window); found != windows_.end()) {
      found->second->take(from, record, body);
      if (found->second->target().has_waiters()) contended_.insert(record.window);
    } else if (!may_outlast_window(record.kind)) {
      append(exchange_, from, {.kind = Kind::departure, .window = record.senders_window});
    }
  }
  return parcel;
}

bool Service::settle_transfers() {
  bool any = false;
  std::erase_if(transferring_, [&](WindowNumber number) {
    Origin& origin = windows_.at(number)->origin();
    any |= origin.settle_transfers();
    return !origin.has_transfers();
  });
  return any;
}

void Service::lose(Peer peer, Cause cause) {
  resume(peer, false);
  for (const auto& [number, window] : windows_) window->shut_out(peer, cause);
  if (const auto name = names_.find(peer); name != names_.end()) {
    lost_.insert(name->second);
    if (pml::is_loss(cause)) {
      untaken_losses_.push_back({rank_in_world(name->second), cause});
      unnamed_losses_.push_back(rank_in_world(name->second));
      has_losses_ = true;
    }
    const bool is_seen_by_all = cause == Cause::peer_died || cause == Cause::peer_left;
    if (lookout_ != nullptr && !is_seen_by_all) lookout_->note_cut(name->second);
  }
  for (const auto& [number, window] : windows_) window->lose(peer, cause);
}

}  // namespace orrery::mpi::osc
