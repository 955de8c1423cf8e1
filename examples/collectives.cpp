// Particles drift along a ring of ranks. In each step they migrate by a sparse exchange, and the
// search for the fastest one runs beside the compute.
//
//     orrery run --machines 2 --ranks-per-machine 2 -- collectives
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <orrery/orrery.hpp>
#include <vector>

using orrery::Rank;
using orrery::Reduction;

void check(const auto& result) {
  if (result) return;
  std::fprintf(stderr, "%s\n", result.error().message().c_str());
  std::exit(1);
}

/// Rank r owns the positions from r to r + 1.
struct Particle {
  std::int64_t id;
  double position;
  double speed;
};

void migrate(const orrery::Group& world, std::vector<Particle>& particles) {
  std::map<int, std::vector<Particle>> by_owner;
  for (const Particle& particle : particles)
    by_owner[static_cast<int>(particle.position)].push_back(particle);
  particles = std::exchange(by_owner[world.rank().value], {});

  std::vector<orrery::Parcel> outgoing;
  for (const auto& [owner, leaving] : by_owner) {
    if (!leaving.empty()) outgoing.push_back({Rank{owner}, std::as_bytes(std::span{leaving})});
  }
  std::vector<orrery::ReceivedParcel> incoming;
  check(world.start_sparse_exchange(outgoing, incoming).wait());
  for (const orrery::ReceivedParcel& parcel : incoming) {
    const std::size_t held = particles.size();
    particles.resize(held + parcel.data.size() / sizeof(Particle));
    std::memcpy(&particles[held], parcel.data.data(), parcel.data.size());
  }
}

int main() {
  const auto job = orrery::Job::join();
  check(job);
  const orrery::Group world = job->world();
  const int rank = world.rank().value;
  constexpr orrery::Operator sum = orrery::operator_for<std::int64_t>(Reduction::sum);

  // A scan numbers the particles across the ranks.
  std::int64_t count = 100 * (rank + 1);
  std::int64_t first_id = 0;
  check(world.start_exclusive_scan(std::span{&count, 1}, std::span{&first_id, 1}, sum).wait());
  std::vector<Particle> particles;
  for (std::int64_t id = first_id; id < first_id + count; ++id)
    particles.push_back({id, rank + 0.5, static_cast<double>(id % 701) / 1000});

  using Fastest = orrery::Located<double>;
  Fastest fastest;
  for (int step = 0; step < 10; ++step) {
    Fastest own;
    for (const Particle& particle : particles) {
      if (particle.speed > own.value) own = {particle.speed, particle.id};
    }
    orrery::Request search =
        world.start_allreduce(std::span{&own, 1}, std::span{&fastest, 1},
                              orrery::operator_for<Fastest>(Reduction::maximum_location));
    for (Particle& particle : particles)
      particle.position = std::fmod(particle.position + particle.speed, world.size());
    check(search.wait());
    migrate(world, particles);
  }

  // The ranks of each machine count their particles, and then the first ranks of all machines do.
  const auto machine = world.split(job->machine_of(world.rank()));
  check(machine);
  const auto firsts = world.split(machine->rank() == Rank{0} ? 0 : -1);
  check(firsts);
  count = std::ssize(particles);
  for (const orrery::Group& group : {*machine, *firsts}) {
    if (group.size() > 0)
      check(group.start_reduce(Rank{0}, std::span{&count, 1}, std::span{&count, 1}, sum).wait());
  }
  if (rank == 0) std::printf("of %ld particles, number %ld is fastest\n", count, fastest.location);
}
