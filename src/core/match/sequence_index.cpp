#include "core/match/sequence_index.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

std::uint32_t hash_of(wire::PeerId source, wire::SequenceNumber sequence) {
  return Shape{}.hash(source, Tag{sequence.value});
}

/// That is false of a vacant place too.
bool may_be_recalled(const Envelope& envelope) {
  return envelope.at_sender && !envelope.orphaned;
}

}  // namespace

void SequenceIndex::add(const Envelopes& envelopes, PoolIndex index) {
  const Envelope& envelope = envelopes[index];
  if (!may_be_recalled(envelope) || holds(index)) return;
  if (index >= held_.size()) held_.resize(envelopes.size());
  held_[index] = true;
  lists_.append(index, hash_of(envelope.source, envelope.sequence), [&](PoolIndex other) {
    return envelopes[other].source == envelope.source &&
           envelopes[other].sequence == envelope.sequence;
  });
}

void SequenceIndex::remove(const Envelopes& envelopes, PoolIndex index) {
  if (!holds(index)) return;
  held_[index] = false;
  lists_.remove(index, hash_of(envelopes[index].source, envelopes[index].sequence));
}

PoolIndex SequenceIndex::find(const Envelopes& envelopes, wire::PeerId source,
                              wire::SequenceNumber sequence) {
  const auto has_key = [&](PoolIndex index) {
    return envelopes[index].source == source && envelopes[index].sequence == sequence;
  };
  const auto is_it = [&](PoolIndex index) {
    return may_be_recalled(envelopes[index]) && has_key(index);
  };
  const PoolIndex head = lists_.find(hash_of(source, sequence), has_key);
  if (head != no_index) return lists_.find_among(head, is_it);
  // Taking an envelope in costs many times what a look at it does, so one search takes only a part.
  const std::size_t most = std::max<std::size_t>(1024, (unseen_end_ - unseen_begin_) / 32);
  for (std::size_t passed = 0; passed < most && unseen_begin_ < unseen_end_; ++passed) {
    const PoolIndex index = passed % 2 == 0 ? unseen_begin_++ : --unseen_end_;
    add(envelopes, index);
    if (is_it(index)) return index;
  }
  for (PoolIndex index = unseen_begin_; index < unseen_end_; ++index) {
    if (is_it(index)) return index;
  }
  return no_index;
}

}  // namespace orrery::core
