// Makes the text of MPI's error for a loss name the ranks that are lost.
//
// Programs compare what a call returns with MPI_ERR_OTHER, so a loss can't have a code of its own.
#pragma once

#include <list>
#include <mutex>
#include <set>

#include "mpi/open_mpi.hpp"
#include "orrery/orrery.hpp"

namespace orrery::mpi::pml {

/// Any thread may use it.
class LossMessage {
 public:
  LossMessage() = default;
  /// Gives Open MPI its own text back.
  ~LossMessage();

  void add(std::span<const Rank> ranks_in_world);
  /// A collective can fail before this rank has heard of the loss. It then has only a member to
  /// blame.
  void blame(Rank rank_in_world);

 private:
  void set_text(const std::string& text);

  std::mutex mutex_;
  std::set<Rank> ranks_;
  /// Another thread may be reading an earlier one, so each text has an entry of its own.
  std::list<ompi_mpi_errcode_t> entries_;
  void* original_ = nullptr;
};

}  // namespace orrery::mpi::pml
