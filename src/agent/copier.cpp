#include "agent/copier.hpp"

#include "base/invariant.hpp"

namespace orrery::agent {

/// False if the job has been left behind.
template <typename Job>
bool Copier::run(Job job, Porters::Size size) {
  holdup_.enter();
  const auto work = [this, job] {
    succeeded_ = job();
    holdup_.leave();
  };
  if (porters_.run(
          work, [&] { return memory_.has_died(); }, size))
    return true;
  holdup_.begin();
  return false;
}

template <typename Job>
bool Copier::copy(wire::Extent extent, Job job) {
  address_ = extent.address;
  if (run(job, Porters::Size::small)) return succeeded_;
  holdup_.cover(extent);
  return false;
}

bool Copier::read(std::uint64_t address, ByteSpan into) {
  if (const ByteView copy = memory_.pooled({address, into.size()}); !copy.empty()) {
    copy_bytes(into.data(), copy);
    return true;
  }
  if (into.empty()) return true;
  const wire::Extent extent{address, into.size()};
  if (is_held_up()) return false;
  buffer_.clear();
  buffer_.extend(into.size());
  if (!copy(extent, [this] { return memory_.read(address_, buffer_.bytes()); })) return false;
  copy_bytes(into.data(), buffer_.bytes());
  return true;
}

bool Copier::write(std::uint64_t address, ByteView bytes) {
  if (bytes.empty()) return true;
  const wire::Extent extent{address, bytes.size()};
  if (is_held_up()) return false;
  buffer_.clear();
  buffer_.append(bytes);
  return copy(extent, [this] { return memory_.write(address_, buffer_.bytes()); });
}

bool Copier::update(const core::Atomic& atomic, std::uint64_t& found) {
  if (is_held_up()) return false;
  file_of_word_ = ipc::MemoryMap::unknown_file;
  const auto apply = [this, atomic] {
    file_of_word_ = memory_.file_at(address_);
    std::uint64_t old = 0;
    const bool applied = atomic.apply(
        old, [this](ByteSpan into) { return memory_.read(address_, into); },
        [this](ByteView bytes) { return memory_.write(address_, bytes); });
    copy_bytes(buffer_.bytes().data(), bytes_of(old));
    return applied;
  };
  buffer_.clear();
  buffer_.extend(sizeof(found));
  if (!copy(atomic.word, apply)) return false;
  copy_bytes(writable_bytes_of(found).data(), buffer_.bytes());
  return true;
}

bool Copier::write_all(std::span<const ipc::RankMemory::Piece> pieces) {
  ORRERY_INVARIANT(!is_held_up());
  if (pieces.empty()) return true;
  buffer_.clear();
  for (const auto& piece : pieces) buffer_.append(piece.bytes);
  pieces_.clear();
  ByteView rest = buffer_.bytes();
  for (const auto& piece : pieces) {
    pieces_.push_back({piece.address, rest.first(piece.bytes.size())});
    rest = rest.subspan(piece.bytes.size());
  }
  const auto write_them = [this] {
    memory_.write_all(pieces_);
    return true;
  };
  if (!run(write_them)) {
    for (const auto& piece : pieces) holdup_.cover({piece.address, piece.bytes.size()});
    return false;
  }
  buffer_.clear();
  buffer_.trim(mebibyte);
  return true;
}

bool Copier::may_share_word(std::uint64_t address, const Copier& other) {
  const std::uint64_t file = other.file_of_word_;
  return is_held_up() || !run([this, address, file] { return memory_.may_share(address, file); }) ||
         succeeded_;
}

bool Copier::find_way_in() {
  return is_held_up() || !run([this] { return memory_.find_way_in(); }) || succeeded_;
}

bool Copier::is_gone() {
  if (memory_.has_died()) return true;
  return !is_held_up() && run([this] { return memory_.is_gone(); }) && succeeded_;
}

std::optional<Copier::Late> Copier::lift() {
  if (!holdup_.lift()) return std::nullopt;
  return Late{succeeded_, std::exchange(buffer_, {})};
}

}  // namespace orrery::agent
