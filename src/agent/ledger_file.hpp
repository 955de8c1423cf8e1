// The memory file of wire/ledger.hpp.
#pragma once

#include "base/descriptor.hpp"
#include "wire/ledger.hpp"

namespace orrery::agent {

class LedgerFile {
 public:
  /// Fails if an earlier agent could not keep it whole.
  static Outcome<LedgerFile> open(Descriptor file);

  /// What the earlier agents have left, once.
  std::vector<wire::LedgerLine> take_lines() { return std::move(lines_); }
  /// If the system refuses, this agent works on, but the file is sealed, and it has no successor.
  void write(std::size_t number, const wire::LedgerLine& line);

 private:
  Descriptor file_;
  std::vector<wire::LedgerLine> lines_;
};

}  // namespace orrery::agent
