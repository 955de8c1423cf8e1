#include "team/mailbox.hpp"

#include "team/protocol/codec.hpp"

namespace orrery::team {
namespace {

/// A fragment's tag is its message's serial number above its length. Its immediate is its offset.
constexpr int length_bits = 32;

std::size_t length_in(Tag tag) {
  return static_cast<std::uint32_t>(tag.value);
}

}  // namespace

Mailbox::Mailbox(Group group) : group_(std::move(group)) {
  while (incoming_.size() < standing_receives) post({});
}

void Mailbox::send(Rank to, const Message& message) {
  int& unfinished = unfinished_[to];
  if (unfinished == unfinished_limit) return;
  Outgoing& outgoing = outgoing_.emplace_back(Outgoing{to, encode(message)});
  ++unfinished;
  const std::span<const std::byte> bytes = outgoing.bytes;
  const Tag tag{std::uint64_t{++serial_} << length_bits | bytes.size()};
  for (std::size_t offset = 0; offset < bytes.size(); offset += fragment_bytes) {
    const auto fragment = bytes.subspan(offset, std::min(fragment_bytes, bytes.size() - offset));
    outgoing.fragments.push_back(group_.send(to, tag, fragment, {.immediate = offset}));
  }
}

Mailbox::Messages Mailbox::receive() {
  Messages messages;
  // A call that has run out of memory may have lost one.
  while (incoming_.size() < standing_receives) post({});
  std::size_t fragments = 0;
  // The successors of those that have failed get their turn. If they fail too, so would any more.
  for (std::size_t failures = 0; failures < 2 * standing_receives &&
                                 fragments < fragments_at_a_time &&
                                 incoming_.front().request.test();) {
    Incoming incoming = std::move(incoming_.front());
    incoming_.pop_front();
    if (const auto fragment = incoming.request.wait(); fragment && fragment->peer != no_rank) {
      take_fragment(*fragment, incoming.buffer, messages);
      ++fragments;
    } else {
      ++failures;
    }
    post(std::move(incoming));
  }
  has_more_ = fragments == fragments_at_a_time;
  return messages;
}

std::vector<Rank> Mailbox::finish_sends() {
  std::vector<Rank> departed;
  outgoing_.remove_if([&](Outgoing& outgoing) {
    for (; !outgoing.fragments.empty(); outgoing.fragments.pop_back()) {
      if (!outgoing.fragments.back().test()) return false;
      const auto sent = outgoing.fragments.back().wait();
      if (!sent && sent.error().cause == Cause::peer_left) departed.push_back(outgoing.to);
    }
    if (--unfinished_[outgoing.to] == 0) unfinished_.erase(outgoing.to);
    return true;
  });
  return departed;
}

void Mailbox::post(Incoming incoming) {
  incoming.request = group_.receive(any_source, any_tag, std::span(incoming.buffer));
  incoming_.push_back(std::move(incoming));
}

void Mailbox::take_fragment(const Completion& fragment, std::span<const std::byte> buffer,
                            Messages& messages) {
  Assembly& assembly = assemblies_[fragment.peer];
  if (fragment.immediate == 0) assembly = {fragment.incarnation, fragment.tag};
  if (assembly.sender == fragment.incarnation && assembly.tag == fragment.tag &&
      assembly.bytes.size() == fragment.immediate) {
    assembly.bytes.insert(assembly.bytes.end(), buffer.begin(), buffer.begin() + fragment.length);
    if (assembly.bytes.size() < length_in(assembly.tag)) return;
    if (auto message = decode(assembly.bytes, group_.size())) {
      messages.emplace_back(fragment.peer, std::move(*message));
    }
  }
  assemblies_.erase(fragment.peer);
}

}  // namespace orrery::team
