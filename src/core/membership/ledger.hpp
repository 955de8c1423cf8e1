// Keeps what a successor of this agent must not have to guess: the agent's names for machines of
// other jobs, and what has become of every endpoint that the job's table doesn't describe.
//
// So a PeerId means the same to all the agents of one launcher, no slot is given away
// before its endpoint has left, and a process that outlives an agent loses exactly the peers that
// it had.
#pragma once

#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "core/membership/ledger_lines.hpp"

namespace orrery::core {

class Ledger {
 public:
  Ledger(Environment& environment, Directory& directory)
      : directory_(directory), lines_(std::bind_front(&Host::record, &environment.host)) {}

  /// Gives the directory what the earlier agents knew of other machines, and returns the lines on
  /// this machine's own endpoints, one for each. Until then nothing is written.
  std::vector<wire::LedgerLine> open(std::span<const wire::LedgerLine> lines);

  /// Of another machine. An endpoint of this one is left to `note_seat`.
  void note_member(const Machine& machine, wire::Slot slot, const Member& member);
  void note_alias(const Machine& machine, wire::MachineId alias);
  /// Blanks the lines of a machine that the directory is about to vacate.
  void note_vacancy(const Machine& machine);
  void note_seat(const wire::MemberFrame& seat, std::int32_t process,
                 const std::optional<wire::DeathNoticeFrame>& death_notice, bool stopped_receiving);

 private:
  void restore_member(const wire::LedgerLine& line);
  void write_machine(const Machine& machine);
  void write(const wire::LedgerLine& line);

  Directory& directory_;
  LedgerLines lines_;
};

}  // namespace orrery::core
