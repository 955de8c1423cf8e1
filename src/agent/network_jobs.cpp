// The sends and receives that other cores make, without the engine lock.
#include "agent/network.hpp"

namespace orrery::agent {

void Network::queue_job(SocketJob::Kind kind, wire::MachineId machine) {
  Control& control = control_of(machine);
  bool& is_busy = kind == SocketJob::Kind::send ? control.is_sending : control.is_receiving;
  if (std::exchange(is_busy, true)) return;
  jobs_.push_back(std::make_shared<SocketJob>(SocketJob{kind, machine, control.socket}));
  if (kind == SocketJob::Kind::receive) watch(machine);
}

ByteQueue Network::take_buffer() {
  if (buffers_.empty()) return {};
  ByteQueue buffer = std::move(buffers_.back());
  buffers_.pop_back();
  buffer.clear();
  return buffer;
}

std::shared_ptr<SocketJob> Network::take_job() {
  while (!jobs_.empty()) {
    auto job = std::move(jobs_.front());
    jobs_.pop_front();
    Control& control = control_of(job->machine);
    if (control.socket != job->socket) continue;
    job->bytes = take_buffer();
    if (job->kind == SocketJob::Kind::send) {
      std::swap(job->bytes, control.outbox);
    } else {
      job->bytes.append(control.partial.bytes());
    }
    return job;
  }
  return nullptr;
}

void Network::finish(SocketJob& job) {
  const wire::MachineId machine = job.machine;
  Control& control = control_of(machine);
  if (control.socket != job.socket) return;
  if (job.kind == SocketJob::Kind::send) {
    control.is_sending = false;
    if (!job.bytes.empty() || control.socket->writer.backed_up()) {
      job.bytes.append(control.outbox.bytes());
      std::swap(job.bytes, control.outbox);
      control.awaits_room = true;
    }
    if (control.awaits_room) {
      watch(machine);
    } else if (!control.outbox.empty()) {
      queue_job(SocketJob::Kind::send, machine);
    }
  } else {
    control.is_receiving = false;
    if (!job.received) return engine_.connection_broke(machine);
    control.is_in_burst = *job.received >= least_job_bytes();
    watch(machine);
    if (!job.is_sound) note_damage(machine);
    std::swap(reading_, job.bytes);
    take_frames(machine);
  }
  buffers_.push_back(std::exchange(job.bytes, {}));
}

void Network::watch(wire::MachineId machine) {
  const Control& control = control_of(machine);
  const std::uint32_t input = control.is_receiving ? 0U : std::uint32_t{EPOLLIN};
  const std::uint32_t output =
      control.awaits_room && !control.is_sending ? std::uint32_t{EPOLLOUT} : 0U;
  poller_.watch(control.socket->file, input | output, {Source::control, machine.value});
}

}  // namespace orrery::agent
