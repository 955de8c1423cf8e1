#include "mpi/pml/loss_message.hpp"

#include <cstdio>

namespace orrery::mpi::pml {
namespace {

std::string list_of(const std::set<Rank>& ranks) {
  constexpr std::size_t most_named = 16;
  std::string text = ranks.size() == 1 ? "rank" : "ranks";
  for (std::size_t named = 0; const Rank rank : ranks) {
    if (named == most_named) return text + " and " + std::to_string(ranks.size() - named) + " more";
    text += (named++ == 0 ? " " : ", ") + std::to_string(rank.value);
  }
  return text;
}

}  // namespace

LossMessage::~LossMessage() {
  if (original_ != nullptr)
    opal_pointer_array_set_item(&ompi_mpi_errcodes, MPI_ERR_OTHER, original_);
}

void LossMessage::add(std::span<const Rank> ranks_in_world) {
  const std::scoped_lock held(mutex_);
  const std::size_t before = ranks_.size();
  ranks_.insert(ranks_in_world.begin(), ranks_in_world.end());
  if (ranks_.size() == before) return;
  set_text(list_of(ranks_) + " of MPI_COMM_WORLD " + (ranks_.size() == 1 ? "is" : "are") + " lost");
}

void LossMessage::blame(Rank rank_in_world) {
  const std::scoped_lock held(mutex_);
  if (!entries_.empty()) return;
  set_text("a collective has failed because of " + list_of({rank_in_world}) + " of MPI_COMM_WORLD");
}

void LossMessage::set_text(const std::string& text) {
  if (original_ == nullptr)
    original_ = opal_pointer_array_get_item(&ompi_mpi_errcodes, MPI_ERR_OTHER);
  ompi_mpi_errcode_t& entry = entries_.emplace_back(*static_cast<ompi_mpi_errcode_t*>(original_));
  std::snprintf(entry.errstring, sizeof(entry.errstring), "MPI_ERR_OTHER: %s", text.c_str());
  opal_pointer_array_set_item(&ompi_mpi_errcodes, MPI_ERR_OTHER, &entry);
}

}  // namespace orrery::mpi::pml
