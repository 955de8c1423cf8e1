#include "rank/session/socket_set.hpp"

#include <sys/epoll.h>

#include "os/socket.hpp"
#include "rank/api/errors.hpp"
#include "rank/memory/pair_mappings.hpp"

namespace orrery::rank {
namespace {

bool control(const Descriptor& epoll, int operation, const Descriptor& file, std::uint32_t events,
             std::uint32_t number) {
  epoll_event event{events, {.u32 = number}};
  return ::epoll_ctl(epoll.get(), operation, file.get(), &event) == 0;
}

}  // namespace

/// A connection only saves time, so it leaves the application half of its descriptors.
bool SocketSet::open(const wire::DirectNotice& notice) {
  std::vector<Descriptor> files;
  const auto prepare = [&] {
    files = receive_files(agent_, notice.serial);
    if (files.size() != 1 || static_cast<std::size_t>(files[0].get()) >= open_file_limit() / 2 ||
        !(alarm_ || start())) {
      files.clear();
    }
  };
  if (!found_memory_for(prepare) || files.empty()) return false;
  // What it has yet to deliver at its end goes through the agents anyway.
  os::abort_on_close(files[0]);
  sockets_[notice.place] = std::move(files[0]);
  return control(arrivals_, EPOLL_CTL_ADD, sockets_[notice.place], EPOLLIN | EPOLLET, notice.place);
}

/// A forked child may have a copy, which would keep the socket among those that are watched.
void SocketSet::close(std::size_t place) {
  if (const Descriptor socket = std::move(sockets_[place]))
    control(arrivals_, EPOLL_CTL_DEL, socket, 0, 0);
}

std::optional<std::size_t> SocketSet::send(std::size_t place, ByteView head, ByteView tail) {
  return os::send_parts(sockets_[place], std::array{head, tail});
}

std::optional<std::size_t> SocketSet::receive(std::size_t place, ByteSpan room) {
  return os::receive_some(sockets_[place], room);
}

bool SocketSet::is_behind(std::size_t place) {
  return os::undelivered_bytes(sockets_[place]) > os::segment_size(sockets_[place]);
}

core::DirectPlaces SocketSet::take_arrivals() {
  std::array<epoll_event, wire::direct_limit> events;
  const int count = ::epoll_wait(arrivals_.get(), events.data(), events.size(), 0);
  core::DirectPlaces places = 0;
  for (const epoll_event& event : std::span{events}.first(std::max(count, 0)))
    places |= 1U << event.data.u32;
  return places;
}

void SocketSet::close_all() {
  for (std::size_t place = 0; place < sockets_.size(); ++place) close(place);
}

void SocketSet::end_use() {
  is_in_use_ = false;
  arm();
}

void SocketSet::arm() const {
  control(alarm_, EPOLL_CTL_MOD, arrivals_, EPOLLIN | EPOLLONESHOT, 0);
}

void SocketSet::pass_alarm_on() {
  if (epoll_event event; ::epoll_wait(alarm_number_, &event, 1, 0) != 1) return;
  if (!is_in_use_.exchange(true) || channel_.is_waiting.load() == 0)
    channel_.call_progress_thread();
  ipc::wake_rank(channel_.rank_asleep);
}

bool SocketSet::start() {
  Descriptor arrivals(::epoll_create1(EPOLL_CLOEXEC));
  Descriptor outer(::epoll_create1(EPOLL_CLOEXEC));
  if (!control(outer, EPOLL_CTL_ADD, arrivals, EPOLLONESHOT, 0)) return false;
  arrivals_ = std::move(arrivals);
  alarm_ = std::move(outer);
  alarm_number_ = alarm_.get();
  return true;
}

}  // namespace orrery::rank
