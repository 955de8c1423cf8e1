// Endpoints, jobs and regions: thin handles on a Session.
#include "rank/api/sibling.hpp"
#include "rank/collective/group_state.hpp"
#include "rank/memory/page_check.hpp"
#include "wire/address_marks.hpp"

namespace orrery {
namespace {

using rank::Deadline;
using rank::Handles;
using rank::Session;

template <Plain Command>
Result<Completion> call(Session& session, Operation operation, const Command& command) {
  return Handles::request(session.post({operation}, command)).wait();
}

rank::Refusal check_region(const Session& session, ByteView memory, Access access) {
  if (access < Access::read || access > Access::read_write) {
    return {Cause::bad_argument, "no such access"};
  }
  const rank::Use use = access == Access::read ? rank::Use::read : rank::Use::write;
  const bool usable = rank::is_mapped(session.memory_map(), memory, use);
  return usable ? rank::Refusal{} : rank::Refusal{Cause::bad_buffer};
}

}  // namespace

Region::Region(Region&& other) noexcept = default;

Region& Region::operator=(Region&& other) noexcept {
  Region previous(std::move(other));
  std::swap(session_, previous.session_);
  std::swap(key_, previous.key_);
  return *this;
}

Region::~Region() {
  withdraw();
}

/// Any failure but a lack of requests or memory means that the key is dead, or is about to be.
void Region::withdraw() {
  const std::shared_ptr<Session> session = std::move(session_);
  if (session == nullptr || session->inherited()) return;
  for (;; std::this_thread::yield()) {
    const auto done = call(*session, Operation::withdraw, wire::WithdrawCommand{.key = key_});
    const Cause cause = done ? Cause::none : done.error().cause;
    if (cause == Cause::try_again || cause == Cause::system) continue;
    if (!done) session->await_leaving();
    return session->forget_region(key_);
  }
}

Result<Endpoint> Endpoint::open() {
  auto session =
      rank::within_memory(Operation::join, [] { return Session::open(bootstrap::place_endpoint); });
  if (!session) return tl::unexpected(session.error());
  return Endpoint(std::move(*session));
}

Result<Endpoint> rank::open_beside(const Job& job) {
  struct Sibling : Endpoint {
    explicit Sibling(std::shared_ptr<Session> session) : Endpoint(std::move(session)) {}
  };
  const Group world = job.world();
  const Session& first = Handles::group_state(world).session();
  auto session = within_memory(Operation::join, [&] { return first.open_sibling(); });
  if (!session) return tl::unexpected(session.error());
  (*session)->groups().ends_with_any_member = true;
  return Sibling(std::move(*session));
}

Endpoint::Endpoint(std::shared_ptr<Session> session) : session_(std::move(session)) {}

Endpoint::Endpoint(Endpoint&& other) noexcept = default;

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  Endpoint previous(std::move(other));
  std::swap(session_, previous.session_);
  return *this;
}

Endpoint::~Endpoint() {
  static_cast<void>(leave());
}

Address Endpoint::address() const {
  wire::EndpointAddress own = session_->identity().address;
  if (session_->world().self.load() == no_rank) wire::mark_as_further(own);
  return std::bit_cast<Address>(own);
}

Incarnation Endpoint::incarnation() const {
  const wire::EndpointAddress own = session_->identity().address;
  return wire::incarnation_of(own.agent, own.slot, own.generation);
}

Result<Group> Endpoint::group(Context context, std::span<const Address> members) const {
  return rank::within_memory(
      Operation::group, [&] { return rank::GroupState::of_addresses(session_, context, members); });
}

Result<Region> Endpoint::expose(Bytes memory, Access access) const {
  if (const auto refusal = check_region(*session_, memory, access)) {
    return rank::error(Operation::expose, refusal);
  }
  const auto expose = [&] { return session_->expose(memory, access); };
  return rank::within_memory(Operation::expose, expose).map([&](Key key) {
    return Handles::region(session_, key);
  });
}

void Endpoint::mark_step() const {
  if (session_ != nullptr && !session_->inherited()) session_->mark_step();
}

Result<> Endpoint::flush(Timeout timeout) const {
  return session_->flush(Deadline(timeout));
}

std::size_t Endpoint::take_finished(std::span<std::uint64_t> cookies, Timeout timeout) const {
  return session_->take_finished(cookies, Deadline(timeout));
}

std::optional<PeerEvent> Endpoint::next_event(Timeout timeout) const {
  return session_->next_event(Deadline(timeout));
}

void Endpoint::acknowledge(const PeerEvent& event) const {
  session_->acknowledge(event, false);
}

void Endpoint::give_up(const PeerEvent& event) const {
  session_->acknowledge(event, true);
}

Result<Statistics> Endpoint::statistics() const {
  Statistics statistics;
  const wire::StatisticsCommand command{.buffer = rank::extent_of(writable_bytes_of(statistics))};
  return call(*session_, Operation::statistics, command).map([&](const Completion&) {
    return statistics;
  });
}

Result<> Endpoint::stop_receiving() {
  if (session_ == nullptr || session_->inherited()) {
    return rank::error(Operation::leave, Cause::closed);
  }
  return session_->stop_receiving();
}

Result<> Endpoint::leave() {
  if (session_ == nullptr || session_->inherited()) return {};
  return rank::within_memory(Operation::leave, [&] { return session_->leave(); });
}

Result<Job> Job::join() {
  static std::atomic<pid_t> joined_by = 0;
  if (joined_by.exchange(::getpid()) == ::getpid()) {
    return rank::error(Operation::join, Cause::bad_argument, "this process has joined already");
  }
  auto session =
      rank::within_memory(Operation::join, [] { return Session::open(bootstrap::place_rank); });
  if (!session) {
    bootstrap::withdraw_rank(session.error().detail);
    joined_by = 0;
    return tl::unexpected(session.error());
  }
  Job job(std::move(*session));
  return rank::within_memory(Operation::join, [&]() -> Result<Job> {
    job.world_ = rank::GroupState::world(job.session_);
    return std::move(job);
  });
}

Group Job::world() const {
  return world_;
}

bool Job::restarted() const {
  return session_->restarted();
}

int Job::machine_count() const {
  return static_cast<int>(session_->job().machine_count());
}

int Job::machine_of(Rank rank) const {
  const wire::JobTable& job = session_->job();
  return session_->world().has(rank) ? job.engines.machine_of(job.ranks[rank.value].machine).value
                                     : -1;
}

}  // namespace orrery
