// Where each line of the ledger is. Further endpoints in consecutive slots that have come to the
// same share a line, and the lines which that frees are used again.
//
// The agent may die between any two writes. So a member's line may lie within the range of another,
// but only while both say the same.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "core/membership/slot_runs.hpp"
#include "wire/ledger.hpp"

namespace orrery::core {

inline SlotRange range_of(const wire::LedgerLine& line) {
  return {line.peer.slot, line.peer.slot + line.slots_alike};
}

/// What the line says of some of its slots.
wire::LedgerLine part_of(wire::LedgerLine line, SlotRange range);

class LedgerLines {
 public:
  /// As `Host::record`.
  using Record = std::function<void(std::size_t number, const wire::LedgerLine& line)>;

  explicit LedgerLines(Record record) : record_(std::move(record)) {}

  /// Takes over the earlier agents' lines, and adds this one's. Returns those of the members, in
  /// order, and with no slot in two.
  std::vector<wire::LedgerLine> open(std::span<const wire::LedgerLine> lines,
                                     const wire::LedgerLine& start);
  [[nodiscard]] bool is_open() const { return length_ > 0; }
  [[nodiscard]] bool has(wire::PeerId peer) { return line_with(peer) != lines_.end(); }

  /// The line is of one machine or member. No slot before `first_shared` shares its line.
  void write(const wire::LedgerLine& line, wire::Slot first_shared);
  void erase_members_of(wire::MachineId machine);

 private:
  struct Written {
    std::size_t number = 0;
    wire::LedgerLine line;
  };
  using Entry = std::map<wire::PeerId, Written>::iterator;

  Entry line_with(wire::PeerId peer);
  Entry add(const wire::LedgerLine& line);
  void rewrite(Entry entry, const wire::LedgerLine& line);
  Entry isolate(Entry entry, wire::Slot slot);
  void join_next(Entry entry);
  void blank(std::size_t number);

  Record record_;
  /// By their first peers. A machine's own line is under `no_slot`.
  std::map<wire::PeerId, Written> lines_;
  std::vector<std::size_t> blanks_;
  std::size_t length_ = 0;
};

}  // namespace orrery::core
