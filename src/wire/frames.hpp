// What agents say on a control stream, which is ordered and survives its TCP connections.
// docs/wire.md tells how these fit together.
#pragma once

#include "wire/commands.hpp"

namespace orrery::wire {

/// Names an envelope or access by the stream position just past it. Whoever quotes a sequence
/// number thereby acknowledges the stream up to there.
using SequenceNumber = Strong<struct SequenceKind, std::uint64_t>;
/// Chosen by the puller, and never used twice.
using SliceId = Strong<struct SliceKind, std::uint64_t>;
/// What a card must show to write one slice into another machine. Only the network reads it.
using RemoteKey = Strong<struct RemoteKeyKind, std::uint64_t>;
/// Counts a slot's restarts and stops. A frame for another life than the present one is refused.
using Life = Strong<struct LifeKind, std::uint16_t>;

/// The most payload that follows a frame.
inline constexpr std::uint32_t payload_limit = 256 * kibibyte;
/// The most that one fetch may ask for.
inline constexpr std::uint32_t slice_limit = 4 * mebibyte;

enum class FrameKind : std::uint8_t {
  acknowledgement = 1,
  envelope,
  nack,
  resume,
  access,
  fetch,
  data,
  finish,
  member,
  roster,
  slice_ack,
  death_notice,
  recall,
  search,
  pass,
  last_word,
  ack_request,
  direct,  ///< See direct_protocol.hpp.
  pair,    ///< See pair_protocol.hpp.
};

/// Everything up to `position` has taken effect, except what a NACK has said otherwise of.
struct AcknowledgementFrame {
  FrameKind kind = FrameKind::acknowledgement;
  std::uint8_t unawaited = 0;  ///< Whether a message has found no receive since the last one.
  std::uint16_t parks =
      0;  ///< If not 0, the speaker closes that connection for want of descriptors.
  std::uint32_t unused = 0;
  std::uint64_t position = 0;
};

/// A sender now waits for the acknowledgement of what came before, though that was `buffered`.
struct AckRequestFrame {
  FrameKind kind = FrameKind::ack_request;
};

/// Whether a search has picked a message from among those that are held back.
enum class Pick : std::uint8_t {
  none,
  in_order,  ///< It is the oldest, so it may also be kept like any other.
  /// Older ones are held back, so it is only for a receive that the last PassFrame covers. Unless
  /// it is finished at once, `Nack::taken` or `Nack::returned` answers it.
  overtaking,
};

/// A message. If `proposal` is eager the payload follows, and otherwise it is a request to send.
struct EnvelopeFrame {
  FrameKind kind = FrameKind::envelope;
  Protocol proposal{};
  std::uint8_t synchronous : 1 = 0;
  std::uint8_t buffered : 7 = 0;  ///< If so, the acknowledgement may wait for a reply.
  Pick pick{};
  Slot source;
  Slot target;
  Life life;
  /// The payload has stayed behind only to let others pass, or because it is not in the send pool.
  /// So it needs no receive to be fetched.
  std::uint8_t collectable = 0;
  /// That value says that a receive's own fetch is preferred, so a collection waits for a tick.
  static constexpr std::uint8_t collectable_later = 2;
  std::uint8_t repeats = 0;  ///< It has been sent before, and came back as `held`.
  Context context;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length = 0;
};

enum class Nack : std::uint8_t {
  deferred,     ///< The envelope is kept, and the payload will be fetched after the match.
  declined,     ///< The same, for lack of room: send this target no more payloads until invited.
  held,         ///< Nothing is kept: send this target only what it searches for, until invited.
  uncollected,  ///< Not for an envelope, but for a collected payload: it has not been kept.
  undecided,    ///< As `held`, but for a pick, which one of the next two answers later.
  taken,        ///< A receive has taken the pick, which goes on as if it were `deferred`.
  returned,     ///< None has, so it is `held`.
};

/// The receiver's answer to an envelope that it didn't take as proposed.
struct NackFrame {
  FrameKind kind = FrameKind::nack;
  Nack nack{};
  std::array<std::uint8_t, 6> unused{};
  SequenceNumber sequence;
};

/// Asks that a message whose payload is still with its sender be dropped, unless it has matched.
/// If it is, a FinishFrame says `cancelled`. Otherwise there is no answer.
struct RecallFrame {
  FrameKind kind = FrameKind::recall;
  std::array<std::uint8_t, 7> unused{};
  Slot source;
  Slot target;
  Context context;
  Tag tag;
  SequenceNumber sequence;
};

enum class Resume : std::uint8_t {
  payloads,   ///< Lifts `declined`.
  envelopes,  ///< Lifts `held`: start over from the oldest.
  retries,    ///< Ask again now for what was refused with `try_again`. It has no target.
};

struct ResumeFrame {
  FrameKind kind = FrameKind::resume;
  Resume resume{};
  Slot target;
};

enum class SearchStep : std::uint8_t {
  begin,    ///< A series, whose number is in `serial`. The earlier ones are forgotten.
  shun,     ///< No wildcard of this series wants a message of `source`.
  pattern,  ///< Of one receive.
};

/// The most frames in one series.
inline constexpr std::uint64_t series_limit = 3 * std::uint64_t{request_limit};

/// From a rank that has said `held`: what its receives wait for, in the order of posting.
struct SearchFrame {
  FrameKind kind = FrameKind::search;
  SearchStep step{};
  std::uint8_t with_payload = 0;  ///< Whether the message may be sent eagerly.
  std::uint8_t unused = 0;
  Slot source;  ///< `no_slot` for any.
  Slot target;
  Context context;
  std::uint32_t unused_too = 0;
  Tag tag;
  std::uint64_t ignore = 0;
  std::uint64_t serial = 0;
};

/// The messages that the searches have picked follow, in the order of sending.
struct PassFrame {
  FrameKind kind = FrameKind::pass;
  std::uint8_t resumes = 0;          ///< The answer to `Resume::envelopes`.
  std::uint8_t asks_for_series = 0;  ///< A message was aborted after it had been picked.
  std::uint8_t ends = 0;  ///< Nothing is held back any more, and the searches are forgotten.
  Slot target;
  std::uint8_t is_complete = 0;  ///< No more picks follow. If some do, the frame comes again.
  std::uint8_t unused = 0;
  std::uint64_t series = 0;
  std::uint64_t covers = 0;  ///< The searches with lower serials.
};

/// A one-sided operation, answered by a FinishFrame. The payload of an eager write follows. Any
/// other write is fetched by the target. A read that is not eager needs no access, only fetches.
/// The answer may follow the acknowledgement. While 64 KB of one endpoint's eager accesses to
/// another are acknowledged but unanswered, counted with their answers, no more are sent.
struct AccessFrame {
  FrameKind kind = FrameKind::access;
  AccessMode mode{};
  Protocol proposal{};
  std::uint8_t unused = 0;
  Slot source;
  Slot target;
  Life life;
  std::array<std::uint16_t, 3> unused_too{};
  Key key;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
};

/// In place of `transfers`: no receive waits, and a NACK or a finish will answer the payload.
inline constexpr std::uint32_t collecting = 0;

/// Asks for one slice of a send, or of a region if `owner` is set. If `protocol` is eager the
/// answer is a DataFrame, as is any refusal. Otherwise the slice comes on a bulk lane.
struct FetchFrame {
  FrameKind kind = FrameKind::fetch;
  Protocol protocol{};
  Slot owner = no_slot;
  Life life;
  /// The receiver will confirm: once all slices have landed, it fetches no bytes, which is refused
  /// if the send has ended meanwhile. So the source may send its pages rather than copies of them.
  /// If not 0, it is the mark of the connection on which this was asked, and holds for that alone.
  std::uint16_t confirms = 0;
  SliceId slice;
  std::uint64_t source = 0;  ///< The sequence number or the key.
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  /// How many of the receiver's transfers take turns on these lanes, which weighs its share.
  std::uint32_t transfers = 0;
  /// From `offset` to the end of the whole transfer, which fails untouched if out of bounds.
  std::uint64_t reach = 0;
  RemoteKey remote_key;  ///< For a slice on a lane.
};

/// A source's probe stands in for a slice, and is answered at once.
enum class Probe : std::uint8_t { none, question, answer };

/// A slice has landed. This only paces the source, which must not count on getting it.
struct SliceAckFrame {
  FrameKind kind = FrameKind::slice_ack;
  Probe probe{};
  std::array<std::uint8_t, 6> unused{};
  SliceId slice;
};

/// Followed by `length` bytes.
struct DataFrame {
  FrameKind kind = FrameKind::data;
  Cause cause{};
  /// With `try_again`: not 0 if the source can't afford a lane, and would answer in the stream.
  std::uint8_t lacks_lanes = 0;
  /// Not 0 if this is no answer, but says that the answer waits for a slow page of the source.
  std::uint8_t comes_late = 0;
  std::uint32_t length = 0;
  SliceId slice;
};

/// Ends an access, a fetched send or a refused one. Followed by `length` bytes for a read.
struct FinishFrame {
  FrameKind kind = FrameKind::finish;
  Cause cause{};
  Protocol protocol{};
  /// The payload has been collected. This acknowledges the stream up to its end, which is `value`.
  std::uint8_t collected = 0;
  std::uint32_t length = 0;
  SequenceNumber sequence;
  std::uint64_t value = 0;  ///< What an atomic found.
};

enum class MemberState : std::uint8_t {
  unknown,
  present,
  stopped,
  dead,
  left,
  left_earlier,            ///< Only ever in a roster, for a leaver that has a successor.
  left_under_predecessor,  ///< The same for one that has never attached to the speaker.
  done_sending,  ///< Only in a frame: it is present, but leaving, and no further message will come.
};

/// The state of one of the speaker's endpoints. It comes after all that the endpoint sent before.
struct MemberFrame {
  FrameKind kind = FrameKind::member;
  MemberState state{};
  Slot slot;
  std::uint16_t generation = 0;
  Life life;
  /// For `left_earlier`: how many incarnations just before this one left too, each after one life.
  std::uint16_t predecessors = 0;
  /// Not 0 if the process failed after it left, and is being started again.
  std::uint8_t successor_due = 0;
  /// Not 0 if it failed after it left, and is not.
  std::uint8_t failed_for_good = 0;
  /// In a roster: the same goes for so many slots after this one, up to `slots_alike_limit`.
  std::uint16_t slots_alike = 0;
  /// For `left_under_predecessor`: how many agents ago that was, and which start it was that left,
  /// as that would be in slot 0.
  std::uint16_t agents_since = 0;
  Incarnation leaver;

  friend bool operator==(const MemberFrame&, const MemberFrame&) = default;
};

inline constexpr std::uint16_t slots_alike_limit = 255;

/// Orders all the starts in one slot, whichever agents they were under.
struct Seniority {
  Duration seated_at{};
  std::uint32_t replacements = 0;
  std::uint32_t generation = 0;

  static constexpr Seniority under(const AgentId& agent, std::uint16_t generation) {
    return {agent.seated_at, agent.replacements, generation};
  }
  friend constexpr auto operator<=>(const Seniority&, const Seniority&) = default;
};

/// A start under an earlier agent counts as this one's first, which has inherited its seat.
constexpr Seniority seniority_of(const AgentId& agent, Incarnation incarnation) {
  const auto generation =
      static_cast<std::uint16_t>((incarnation.value - agent.incarnation.value) >> 16);
  return Seniority::under(agent, is_start_under(agent, incarnation) ? generation : 0);
}

/// Only ever in a roster, before the slot's MemberFrames: the last rank to die in it did so under
/// an earlier agent. The speaker numbers its starts afresh, so nothing else would show that.
struct DeathNoticeFrame {
  FrameKind kind = FrameKind::death_notice;
  std::uint8_t unused = 0;
  Slot slot;
  std::uint32_t unused_too = 0;
  Incarnation incarnation;
  Seniority seniority;
};

/// Before the MemberFrame of a leaver that was still closing this context at some member. It closes
/// nothing. It only answers a `try_context` whose `expected` is not 0, which never leaves its
/// agent.
struct LastWordFrame {
  FrameKind kind = FrameKind::last_word;
  std::uint8_t unused = 0;
  Slot slot;
  Context context;
  Incarnation leaver;
  std::uint64_t blame = 0;
};

/// Every epoch's stream starts with a MemberFrame for each endpoint, and then this. The frame of
/// a restarted rank follows those of its predecessors that left cleanly. An endpoint of an earlier
/// agent is left out for as long as it is awaited.
struct RosterFrame {
  FrameKind kind = FrameKind::roster;
};

/// How many bytes follow a frame.
template <typename Frame>
constexpr std::uint64_t payload_length(const Frame& frame) {
  if constexpr (std::is_same_v<Frame, EnvelopeFrame>) {
    return frame.proposal == Protocol::eager ? frame.length : 0;
  } else if constexpr (std::is_same_v<Frame, AccessFrame>) {
    return frame.mode == AccessMode::write && frame.proposal == Protocol::eager ? frame.length : 0;
  } else if constexpr (std::is_same_v<Frame, DataFrame> || std::is_same_v<Frame, FinishFrame>) {
    return frame.length;
  } else {
    return 0;
  }
}

}  // namespace orrery::wire
