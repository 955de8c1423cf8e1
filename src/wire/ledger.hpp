// What an agent leaves to its successor.
//
// A launcher that may replace its agent keeps a memory file of LedgerLines, and hands it to each
// agent that it starts. The agent writes a line before it acts on what the line says, so whenever
// it dies, nobody has been told anything that the ledger lacks.
#pragma once

#include "wire/frames.hpp"

namespace orrery::wire {

enum class LedgerKind : std::uint8_t {
  blank,
  start,    ///< `agent_id` is that of an agent that has had this ledger.
  machine,  ///< `agent_id` is the latest known of the machine that `peer` names.
  member,   ///< The endpoint `peer`, of this machine or another, as last heard of.
  alias,    ///< `peer` names the tenure of `seated_at` and `generation` on the machine `under`.
};

/// No line crosses a page, so each is written whole or not at all.
struct LedgerLine {
  LedgerKind kind{};
  MemberState state{};
  Life life;
  PeerId peer;
  Incarnation incarnation;
  AgentId agent_id;
  std::int32_t process = 0;      ///< Of an endpoint of this machine.
  MachineId under;               ///< For a member, the machine in its name, which may be an alias.
  std::uint16_t generation = 0;  ///< The first of its tenure.
  Duration seated_at{};          ///< Of an alias's tenure.
  std::uint8_t successor_due = 0;      ///< As in a MemberFrame.
  std::uint8_t has_death_notice = 0;   ///< Whether a rank has died in this slot of this machine.
  std::uint8_t stopped_receiving = 0;  ///< Of an endpoint of this machine.
  std::uint8_t unused = 0;
  std::uint16_t slots_alike = 0;  ///< The same goes for so many members after this one.
  std::array<std::byte, 2> unused_as_well{};
  Incarnation last_dead;
  Seniority seniority;  ///< Of that one, or of a leaver of another machine.
  std::array<std::byte, 16> unused_too{};

  friend bool operator==(const LedgerLine&, const LedgerLine&) = default;
};
static_assert(Plain<LedgerLine> && sizeof(LedgerLine) == 128);

}  // namespace orrery::wire
