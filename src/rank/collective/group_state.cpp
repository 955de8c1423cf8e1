// Making groups, and keeping the agent told of their members.
#include "rank/collective/group_state.hpp"

#include "rank/collective/failure_handler.hpp"
#include "rank/collective/farewell_relay.hpp"

#include <algorithm>

namespace orrery::rank {
namespace {

using Origin = Members::Origin;

constexpr Refusal reserved_context{Cause::bad_argument, "contexts from 2^31 up are Orrery's own"};

/// Agents with different settings refuse each other's connections, which would look like a cut.
Outcome<> require_equal_settings(Session& session, const Address& address) {
  const auto theirs = std::bit_cast<wire::EndpointAddress>(address);
  if (theirs.wire_version != wire::version) return {};
  return require_equal(theirs.settings, "for that peer", session.identity().address.settings,
                       "for this process");
}

/// The agent's name for each address. Many are asked for before any is waited for.
std::vector<Result<wire::PeerId>> resolve(Session& session, std::span<const Address> addresses) {
  constexpr std::size_t batch = 1024;
  std::vector<Result<wire::PeerId>> peers;
  std::vector<Request> requests;
  while (peers.size() < addresses.size()) {
    const auto rest = addresses.subspan(peers.size());
    for (const Address& address : rest.first(std::min(batch, rest.size()))) {
      const wire::ResolveCommand command{.address = std::bit_cast<wire::EndpointAddress>(address)};
      requests.push_back(Handles::request(
          command.address.wire_version == wire::version
              ? session.post({Operation::group}, command)
              : session.refuse({Operation::group},
                               {Cause::bad_argument, "it is no address of this Orrery version"})));
    }
    for (Request& request : requests) {
      peers.push_back(request.wait().map([](const Completion& done) {
        return wire::PeerId::unpack(static_cast<std::uint32_t>(done.immediate));
      }));
    }
    requests.clear();
  }
  return peers;
}

std::shared_ptr<GroupState> with_new_members(const std::shared_ptr<Session>& session, Origin origin,
                                             Context context) {
  auto members = std::make_unique<Members>(origin);
  auto state = std::make_shared<GroupState>(session, *members, context);
  std::ignore = members.release();  // The group holds them now.
  return state;
}

/// Grows as a vector does, so that adding members one by one stays cheap.
template <typename Value>
void reserve(std::vector<Value>& values, std::size_t size) {
  if (size > values.capacity()) values.reserve(std::max(size, 2 * values.size()));
}

}  // namespace

GroupState::GroupState(std::shared_ptr<Session> session, Members& members, Context context)
    : session_(std::move(session)), members_(members), context_(context) {
  session_->progress();
  const Session::Lock held = session_->lock();
  members_.hold();
  made_in_ = session_->epoch();
  made_at_ = session_->peers().now();
}

GroupState::~GroupState() {
  if (session_->inherited()) return;
  // Members that know nothing of the loss may be waiting in a collective that never began here.
  // If the agent can answer those, the other groups of the context are spared.
  if (history_.begun && broken() && !is_logged_as_broken()) {
    found_memory_for([&] { find_topology(); });
    close_collectives(*this);
  }
  if (queue_) change_queue(nullptr);
  if (allows_wildcards_)
    tell_agent_of_self(made_in_, wire::Enrolment::dismiss, collective_context());
  if (enrolled_) {
    const std::lock_guard only_one(session_->membership_mutex());
    leave_own_context();
  }
  const Session::Lock held = session_->lock();
  members_.release();
}

Group GroupState::world(const std::shared_ptr<Session>& session) {
  auto state = std::make_shared<GroupState>(session, session->world(), Context{0});
  // The others' collectives broke when this rank's predecessor was lost, or its machine's last
  // agent.
  if (session->is_successor()) state->history_.broken_by = state->self();
  const std::lock_guard only_one(session->membership_mutex());
  state->enroll_in_own_context();
  return Handles::group(std::move(state));
}

Result<Group> GroupState::of_addresses(const std::shared_ptr<Session>& session, Context context,
                                       std::span<const Address> addresses) {
  if (context.value >= private_contexts) return error(Operation::group, reserved_context);
  auto state = with_new_members(session, Origin::addresses, context);
  // The agent keeps a new name only until it has been enrolled, and then dismissed by any group.
  const std::lock_guard only_one(session->membership_mutex());
  if (const auto added = state->admit(addresses); !added) return tl::unexpected(added.error());
  state->enroll_in_own_context();
  return Handles::group(std::move(state));
}

Result<Group> GroupState::with_context(Context context) {
  if (context.value >= private_contexts) return error(Operation::group, reserved_context);
  const std::lock_guard only_one(session_->membership_mutex());
  reintroduce();
  auto state = std::make_shared<GroupState>(session_, members_, context);
  // MPI has such a group only for its collectives, which post no wildcard, and keeps this one
  // beside it. So a new communicator costs the agent nothing.
  if (wire::is_of_mpi(context) && wire::is_of_mpi(context_)) {
    state->enrolled_in_ = enrolled_in_;
    state->hear_earlier_news();
  } else {
    state->enroll_in_own_context();
  }
  return Handles::group(std::move(state));
}

Result<Group> GroupState::subgroup(Context context, std::span<const Rank> ranks) {
  if (context.value >= private_contexts) return error(Operation::group, reserved_context);
  const std::lock_guard only_one(session_->membership_mutex());
  reintroduce();
  std::vector<bool> chosen(members_.table.size());
  std::vector<wire::PeerId> peers;
  std::vector<Address> addresses;
  for (const Rank rank : ranks) {
    if (!has(rank)) return error(Operation::group, Cause::bad_rank, {}, rank);
    if (chosen[rank.value]) {
      return error(Operation::group, Cause::bad_argument, "it is listed twice", rank);
    }
    chosen[rank.value] = true;
    peers.push_back(members_.table.peer_of(rank));
    if (members_.by_address()) addresses.push_back(members_.addresses[rank.value]);
  }

  auto state = with_new_members(
      session_, members_.by_address() ? Origin::part_of_addresses : Origin::part_of_world, context);
  state->members_.epoch = members_.epoch.load();
  state->append(peers, addresses);
  state->enroll_in_own_context();
  return Handles::group(std::move(state));
}

Result<Rank> GroupState::add(std::span<const Address> addresses) {
  if (members_.origin != Origin::addresses) {
    return error(Operation::group, Cause::bad_argument, "only a group of addresses can grow");
  }
  const std::lock_guard only_one(session_->membership_mutex());
  return admit(addresses);
}

/// The caller holds the membership mutex.
Result<Rank> GroupState::admit(std::span<const Address> addresses) {
  reintroduce();
  const Rank first{size()};
  for (Rank rank = first; const Address& address : addresses) {
    const auto equal = require_equal_settings(*session_, address);
    if (!equal) return error(Operation::group, Cause::bad_setting, equal.error(), rank);
    ++rank.value;
  }
  std::vector<wire::PeerId> peers;
  for (auto& peer : resolve(*session_, addresses)) {
    if (!peer) {
      peer.error().peer = Rank{first.value + static_cast<int>(peers.size())};
      return tl::unexpected(peer.error());
    }
    peers.push_back(*peer);
  }
  append(peers, addresses);
  if (peers.empty()) return first;
  for (const auto& [context, groups] : members_.contexts) {
    tell_agent(wire::Enrolment::enroll, context, first.value);
    if (first.value == 0) tell_agent_of_self(members_.epoch, wire::Enrolment::dismiss, context);
  }
  return first;
}

/// If memory runs out, nobody has been added.
void GroupState::append(std::span<const wire::PeerId> peers, std::span<const Address> addresses) {
  const wire::PeerId own = session_->identity().self;
  const std::size_t count = members_.table.size() + peers.size();
  const Session::Lock held = session_->lock();
  if (members_.by_address()) reserve(members_.addresses, count);
  members_.table.reserve(count);
  if (members_.origin == Origin::addresses) {
    const bool current = members_.epoch.load() == session_->epoch();
    members_.added_at.resize(count, current ? session_->peers().now() : 0);
  }
  members_.addresses.insert(members_.addresses.end(), addresses.begin(), addresses.end());
  for (const wire::PeerId peer : peers) {
    if (members_.table.rank_of(peer) != no_rank) members_.has_one_twice = true;
    members_.table.append(peer);
  }
  members_.size = static_cast<int>(members_.table.size());
  for (const wire::PeerId peer : peers) {
    if (session_->world().table.rank_of(peer) == no_rank)
      session_->note_digest(peer, digest_of_member(members_.table.rank_of(peer)));
  }
  if (self() == no_rank) members_.self = members_.table.rank_of(own);
}

/// The last step of making a group. Nothing may throw once it is enrolled, since its destructor
/// would then wait for the mutex.
void GroupState::enroll_in_own_context() {
  std::set<Members*> entry{&members_};
  if (members_.contexts[context_]++ == 0) tell_agent(wire::Enrolment::enroll, context_, 0);
  enrolled_ = true;
  session_->enrolled().members.merge(entry);
  hear_earlier_news();
}

void GroupState::hear_earlier_news() {
  if (needs_relays(members_)) session_->pass_on_earlier_farewell(collective_context());
  look_for_losses();
}

void GroupState::leave_own_context() {
  const auto own = members_.contexts.find(context_);
  if (--own->second > 0) return;
  members_.contexts.erase(own);
  if (members_.contexts.empty()) session_->enrolled().members.erase(&members_);
  tell_agent(wire::Enrolment::dismiss, context_, 0);
}

void GroupState::tell_agent_of(const Members& members, Epoch epoch, wire::Enrolment change,
                               Context context, std::size_t first_rank) {
  const auto tell_of = [&](wire::PeerId peer) {
    session_->notify(epoch,
                     wire::EnrollCommand{.change = change, .peer = peer, .context = context});
  };
  if (members.origin == Origin::world) return tell_of(wire::any_peer);
  // With nobody enrolled, the agent would take the job's ranks for the members. So this endpoint
  // stands in for them, until `add` brings some.
  if (members.size == 0) tell_of(session_->identity().self);
  for (auto rank = static_cast<int>(first_rank); rank < members.size; ++rank) {
    tell_of(members.table.peer_of(Rank{rank}));
  }
}

void GroupState::tell_agent_of_self(Epoch epoch, wire::Enrolment change, Context context) {
  session_->notify(
      epoch,
      wire::EnrollCommand{.change = change, .peer = session_->identity().self, .context = context});
}

/// With nobody enrolled, the job's ranks would count as that context's members. A new agent need
/// not be told, since it breaks the group.
void GroupState::allow_wildcards_in_collectives() {
  if (!std::exchange(allows_wildcards_, true))
    tell_agent_of_self(made_in_, wire::Enrolment::enroll, collective_context());
}

/// A wildcard that is posted through this group fails for the members of idle ones too.
void GroupState::reintroduce() {
  const Epoch epoch = session_->epoch();
  Enrolled& enrolled = session_->enrolled();
  if (std::exchange(enrolled.epoch, epoch) != epoch) {
    for (Members* members : enrolled.members) reintroduce(*members, epoch);
  }
  reintroduce(members_, epoch);
}

/// If the agent is lost again meanwhile, the members stay out of date, and posts go on failing. So
/// they do for good under an agent that has no ledger of the one that named them: no member could
/// tell that this endpoint is the one that it has lost.
void GroupState::reintroduce(Members& members, Epoch epoch) {
  const Epoch named_in = members.epoch.load();
  if (named_in == epoch) return;
  if (members.by_address() && members.size > 0 && named_in < session_->names_date_from()) return;
  {
    const Session::Lock held = session_->lock();
    std::ranges::fill(members.added_at, 0);
  }
  for (const auto& [context, groups] : members.contexts)
    tell_agent_of(members, epoch, wire::Enrolment::enroll, context, 0);
  members.epoch = epoch;
}

Rank GroupState::rank_of(const PeerEvent& event) {
  keep_current();
  const Session::Lock held = session_->lock();
  const Epoch named_in = members_.epoch.load();
  const Epoch first = session_->names_date_from();
  if (members_.by_address() && (named_in < first) != (event.epoch < first.value)) return no_rank;
  return members_.table.rank_of(wire::PeerId::unpack(event.peer));
}

wire::Digest GroupState::digest_of_member(Rank rank) const {
  if (!has(rank)) return {};
  const Whereabouts member = whereabouts_of_member(rank);
  return wire::digest_of(member.job, member.place);
}

Rank GroupState::member_with(wire::Digest digest) const {
  for (Rank rank{0}; has(rank); ++rank.value) {
    if (digest_of_member(rank) == digest) return rank;
  }
  return no_rank;
}

wire::Blame GroupState::blame_in(std::uint64_t value, Rank closed_at) {
  if (const auto blame = wire::blame_of_farewell(value)) return *blame;
  const Session::Lock held = session_->lock();
  return {digest_of_member({static_cast<std::int32_t>(value)}), digest_of_member(closed_at)};
}

std::optional<wire::PeerId> GroupState::peer_with(wire::Digest digest) const {
  if (const Rank member = member_with(digest); member != no_rank)
    return members_.table.peer_of(member);
  for (const wire::PeerId rank : session_->job().ranks) {
    if (wire::digest_of(session_->job().machines.front().job, rank) == digest) return rank;
  }
  return std::nullopt;
}

std::optional<wire::PeerId> GroupState::doubted_culprit(wire::Blame blame) {
  const wire::PeerId own = session_->identity().self;
  const Session::Lock held = session_->lock();
  const PeerLog& peers = session_->peers();
  auto witness = peer_with(blame.witness);
  if (!witness) witness = peers.outsider_with(blame.witness);
  if (!witness || witness == own || blame.culprit == blame.witness) return std::nullopt;
  const wire::PeerId culprit = peer_with(blame.culprit).value_or(wire::any_peer);
  if (!peers.points_to_witness(session_->job().ranks.size(), culprit, *witness))
    return std::nullopt;
  return culprit;
}

void GroupState::believe(wire::Blame blame) {
  consult_log();
  if (!broken()) correct(blame);
}

void GroupState::correct(wire::Blame blame) {
  const Session::Lock held = session_->lock();
  break_for(blame);
}

void GroupState::break_for(wire::Blame blame) {
  history_.heard = blame;
  history_.broken_by = member_with(blame.culprit);
}

/// Without another's word, the culprit is this endpoint, which was no member when the group broke.
void GroupState::look_for_culprit_among_newcomers() {
  if (history_.broken_by != no_rank) return;
  history_.broken_by = history_.heard ? member_with(history_.heard->culprit) : self();
}

std::uint64_t GroupState::blame_to_pass_on() {
  if (history_.heard) return history_.heard->packed();
  const Session::Lock held = session_->lock();
  const Rank culprit = history_.broken_by.value_or(self());
  return wire::Blame{digest_of_member(culprit), digest_of_member(self())}.packed();
}

void GroupState::begin_collective() {
  keep_current();
  if (!std::exchange(history_.begun, true) && members_.by_address()) {
    session_->notify(made_in_, wire::EnrollCommand{.change = wire::Enrolment::watch,
                                                   .peer = wire::any_peer,
                                                   .context = enrolled_in_});
  }
  if (!find_topology()) return;
  {
    const Session::Lock held = session_->lock();
    look_for_culprit_among_newcomers();
    session_->groups().note_collective(history_.fingerprint, collective_context(), members_.table,
                                       self());
  }
  consult_log();
  look_for_losses();
}

void GroupState::consult_log() {
  if (history_.broken_by) return;
  const Session::Lock held = session_->lock();
  history_.broken_by = session_->groups().culprit(history_.fingerprint, collective_context());
}

/// A newcomer has heard no farewell, and may have been lost before it was added.
bool GroupState::find_topology() {
  if (!has_grown()) return false;
  const std::vector<Whereabouts> members = whereabouts_of_members();
  collective::Topology topology(machines_of(members, session_->job()), self().value);
  const wire::Fingerprint fingerprint{fingerprint_of(members) >> wire::round_bits};
  places_to_retire_.resize(queue_ ? 2 : 1);
  Session::Lock held = session_->lock();
  std::shared_ptr<CollectiveQueue> queue = session_->groups().queue_of(fingerprint, context_);
  held.unlock();
  change_queue(std::move(queue));
  topology_ = std::move(topology);
  history_.fingerprint = fingerprint;
  history_.bade_farewell = false;
  return true;
}

/// A queue gains and loses its holders under the lock, so their count is exact there. What is no
/// longer needed is freed without the lock.
void GroupState::change_queue(std::shared_ptr<CollectiveQueue> queue) {
  queue_.swap(queue);
  if (!queue) return;
  std::unique_ptr<CollectiveQueue::Line[]> scratch;
  GroupLog::Queues unused;
  const Session::Lock held = session_->lock();
  if (queue.use_count() == 1) scratch = queue->take_scratch();
  session_->groups().retire(queue, places_to_retire_);
  unused = session_->groups().take_unused_queues(session_->closed_contexts());
}

void GroupState::abandon_collectives() {
  if (queue_) queue_->note_gap();
  Session::Lock held = session_->lock();
  const Rank lost = lost_member();
  const wire::Blame blame{digest_of_member(lost != no_rank ? lost : self()),
                          digest_of_member(self())};
  held.unlock();
  session_->close_context(collective_context(), blame.packed());
}

std::vector<Whereabouts> GroupState::whereabouts_of_members() {
  const std::lock_guard only_one(session_->membership_mutex());
  std::vector<Whereabouts> members;
  for (Rank rank{0}; has(rank); ++rank.value) members.push_back(whereabouts_of_member(rank));
  return members;
}

Whereabouts GroupState::whereabouts_of_member(Rank rank) const {
  return whereabouts_of(members_, session_->job().machines.front().job, rank);
}

Rank GroupState::lost_member() const {
  if (session_->epoch() != made_in_) return self();
  const PeerLog& peers = session_->peers();
  const Rank lost = peers.lost_member(members_.table, made_at_, members_.added_at);
  return lost != no_rank && peers.was_lost_while_away(members_.table.peer_of(lost)) ? self() : lost;
}

bool GroupState::is_in_grace() {
  const Rank culprit = history_.broken_by.value_or(no_rank);
  const Session::Lock held = session_->lock();
  return !history_.heard && has(culprit) && session_->is_in_grace() &&
         session_->peers().has_died_since(members_.table.peer_of(culprit),
                                          Clock::now() - Session::grace_after_death);
}

bool GroupState::is_logged_as_broken() {
  const Session::Lock held = session_->lock();
  return !has_grown() && session_->groups().culprit(history_.fingerprint, collective_context());
}

void GroupState::look_for_losses() {
  const Session::Lock held = session_->lock();
  disturbances_seen_ = session_->disturbances();
  if (history_.broken_by) return;
  if (const Rank lost = lost_member(); lost != no_rank || session_->epoch() != made_in_) {
    history_.broken_by = lost;
  } else if (const auto closed = session_->closed_contexts().find(collective_context())) {
    break_for(wire::Blame::unpack(*closed).value_or(wire::Blame{}));
    history_.in_doubt = session_->groups().in_doubt().contains(collective_context());
  }
}

}  // namespace orrery::rank

namespace orrery {

Rank Group::rank() const {
  return state_->self();
}

int Group::size() const {
  return state_->size();
}

Context Group::context() const {
  return state_->context();
}

Rank Group::rank_of(const PeerEvent& event) const {
  return state_->rank_of(event);
}

Result<Group> Group::with_context(Context context) const {
  return rank::within_memory(Operation::group, [&] { return state_->with_context(context); });
}

Result<Group> Group::subgroup(Context context, std::span<const Rank> members) const {
  return rank::within_memory(Operation::group, [&] { return state_->subgroup(context, members); });
}

Result<Rank> Group::add(std::span<const Address> members) const {
  return rank::within_memory(Operation::group, [&] { return state_->add(members); });
}

}  // namespace orrery
