// Keeps what a successor of this agent must not have to guess: the agent's names for machines of
// other jobs, and what has become of every endpoint that the job's table doesn't describe.
//
// So a PeerId means the same to all the agents of one launcher, no slot is given away
// before its endpoint has left, and a process that outlives an agent loses exactly the peers that
// it had.
#pragma once

#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "wire/ledger.hpp"

namespace orrery::core {

class Ledger {
 public:
  Ledger(Environment& environment, Directory& directory)
      : environment_(environment), directory_(directory) {}

  /// Gives the directory what the earlier agents knew of other machines, and returns the lines on
  /// this machine's own endpoints. Until then nothing is written.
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

  struct Written {
    std::size_t number = 0;
    wire::LedgerLine line;
  };

  Environment& environment_;
  Directory& directory_;
  /// By peer. A machine's own line is under `no_slot`.
  absl::flat_hash_map<std::uint32_t, Written> written_;
  std::size_t length_ = 0;  ///< 0 until it is open.
};

}  // namespace orrery::core
