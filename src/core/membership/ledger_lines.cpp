#include "core/membership/ledger_lines.hpp"

namespace orrery::core {

using wire::LedgerKind;
using wire::LedgerLine;

LedgerLine part_of(LedgerLine line, SlotRange range) {
  line.incarnation =
      wire::in_other_slot(line.incarnation, range.first.value - line.peer.slot.value);
  line.peer.slot = range.first;
  line.slots_alike = range.size() - 1;
  return line;
}

std::vector<LedgerLine> LedgerLines::open(std::span<const LedgerLine> lines,
                                          const LedgerLine& start) {
  std::vector<Written> members;
  for (const LedgerLine& line : lines) {
    if (line.kind == LedgerKind::member) {
      members.push_back({length_, line});
    } else if (line.peer.slot == wire::no_slot) {
      lines_[line.peer] = {length_, line};
    } else if (line.kind == LedgerKind::blank) {
      blanks_.push_back(length_);
    }
    ++length_;
  }
  std::ranges::sort(members, {}, [](const Written& each) {
    return std::tuple{each.line.peer, -each.line.slots_alike, SIZE_MAX - each.number};
  });
  std::vector<LedgerLine> kept;
  for (const Written& member : members) {
    if (has(member.line.peer)) {
      blank(member.number);
    } else {
      lines_.emplace(member.line.peer, member);
      kept.push_back(member.line);
    }
  }
  record_(length_++, start);
  return kept;
}

void LedgerLines::write(const LedgerLine& line, wire::Slot first_shared) {
  Entry entry = line_with(line.peer);
  if (entry == lines_.end()) {
    entry = add(line);
  } else {
    if (part_of(entry->second.line, range_of(line)) == line) return;
    entry = isolate(entry, line.peer.slot);
    rewrite(entry, line);
  }
  if (line.peer.slot >= first_shared) join_next(entry);
  if (line.peer.slot > first_shared && entry != lines_.begin()) join_next(std::prev(entry));
}

void LedgerLines::erase_members_of(wire::MachineId machine) {
  const auto end = lines_.lower_bound({machine, wire::no_slot});
  for (auto entry = lines_.lower_bound({machine, {}}); entry != end; entry = lines_.erase(entry))
    blank(entry->second.number);
}

LedgerLines::Entry LedgerLines::line_with(wire::PeerId peer) {
  auto entry = lines_.upper_bound(peer);
  if (entry == lines_.begin()) return lines_.end();
  const LedgerLine& line = (--entry)->second.line;
  return line.peer.machine == peer.machine && range_of(line).last >= peer.slot ? entry
                                                                               : lines_.end();
}

/// The lines of machines stay in the order in which they were first written.
LedgerLines::Entry LedgerLines::add(const LedgerLine& line) {
  const bool fills_blank = line.kind == LedgerKind::member && !blanks_.empty();
  const std::size_t number = fills_blank ? blanks_.back() : length_++;
  if (fills_blank) blanks_.pop_back();
  record_(number, line);
  return lines_.emplace(line.peer, Written{number, line}).first;
}

void LedgerLines::rewrite(Entry entry, const LedgerLine& line) {
  if (std::exchange(entry->second.line, line) != line) record_(entry->second.number, line);
}

/// Gives the slot a line of its own.
LedgerLines::Entry LedgerLines::isolate(Entry entry, wire::Slot slot) {
  const LedgerLine whole = entry->second.line;
  const auto [first, last] = range_of(whole);
  if (slot < last) add(part_of(whole, {slot + 1, last}));
  const auto own = slot > first ? add(part_of(whole, {slot, slot})) : entry;
  rewrite(entry, part_of(whole, {first, slot > first ? slot + -1 : slot}));
  return own;
}

void LedgerLines::join_next(Entry entry) {
  const auto next = std::next(entry);
  if (next == lines_.end()) return;
  const LedgerLine& line = entry->second.line;
  const SlotRange following = range_of(next->second.line);
  if (range_of(line).last + 1 != following.first || part_of(line, following) != next->second.line)
    return;
  rewrite(entry, part_of(line, {line.peer.slot, following.last}));
  blank(next->second.number);
  lines_.erase(next);
}

void LedgerLines::blank(std::size_t number) {
  record_(number, {});
  blanks_.push_back(number);
}

}  // namespace orrery::core
