// A disc of stars turns in a fixed cloud of dark matter, and its own gravity gives it spiral arms.
//
//     orrery run --machines 2 --ranks-per-machine 4 -- galaxy [STARS [STEPS [PICTURE [ANGLE]]]]
//
// In each step, stars migrate to the rank that owns their part of space, ranks trade the halos
// along their borders, and each star walks a Barnes-Hut tree that is read remotely as needed. At
// the end, the forces are checked against direct summation. The answer is the same to the last
// bit on any number of ranks and machines, since no sum's order depends on who holds a star.
//
// With `--on-failure recover`, it also outlives lost ranks and machines, with the same answer. All
// that takes is `restore`, the `save` in `simulate`, and the loop in `main`. With
// `--checkpoint-folder`, a later job goes on where this one has stopped. With
// `--spare-machines`, the same lets it leave a slow machine.
#include <algorithm>
#include <cstdio>
#include <numbers>
#include <random>

#include "exchange.hpp"
#include "picture.hpp"
#include "tree.hpp"

namespace galaxy {
namespace {

constexpr double disc_mass = 0.7;
constexpr double disc_radius = 7;
constexpr double time_step = 0.04;
constexpr int steps_between_checkpoints = 10;

struct Options {
  int stars = 20'000;
  int steps = 300;
  const char* picture = "galaxy.png";
  double angle = 0.5;
};

/// What this rank has taken from the others, in one generation.
struct Traffic {
  std::uint64_t migrants = 0;
  std::uint64_t halo_stars = 0;
  std::uint64_t reads = 0;
};

Vector dark_gravity(Vector position) {
  return position * (-0.6 / (0.25 + square(position)));
}

/// A star of an exponential disc, with only the random part of its velocity. It depends on nothing
/// but its number.
Star make_star(std::uint64_t id, int count) {
  std::mt19937_64 random(id);
  std::normal_distribution normal;
  double radius = disc_radius;
  while (radius >= disc_radius) radius = std::gamma_distribution(2.0)(random);
  const double azimuth = std::uniform_real_distribution(0.0, 2 * std::numbers::pi)(random);
  return {
      .id = id,
      .mass = disc_mass / count,
      .position = {radius * std::cos(azimuth), radius * std::sin(azimuth), 0.04 * normal(random)},
      .velocity = Vector{normal(random), 0.8 * normal(random), 0.5 * normal(random)} *
                  (0.1 * std::exp(-radius / 2.5))};
}

/// Adds the speed at which the star's present gravity would keep it on a circle.
void set_in_orbit(Star& star) {
  const Vector outward{star.position.x, star.position.y};
  const double pull = -dot(star.gravity, outward) - dot(dark_gravity(star.position), outward);
  star.velocity += Vector{-outward.y, outward.x} * std::sqrt(std::max(pull, 0.0) / square(outward));
}

void update_gravity(const orrery::Generation& generation, std::vector<Star>& stars, double angle,
                    Traffic& traffic) {
  const Domains domains(generation.group(), stars);
  traffic.migrants += domains.migrate(stars);
  const std::vector<Star> halo = domains.exchange_halos(stars);
  Tree tree(generation, domains.width(), stars, halo);
  tree.compute_gravity(stars, angle);
  traffic.halo_stars += halo.size();
  traffic.reads += tree.reads();
}

void kick(Star& star, double time) {
  star.velocity += star.gravity * time;
  star.velocity += dark_gravity(star.position) * time;
}

std::vector<Star> make_disc(const orrery::Generation& generation, const Options& options) {
  const orrery::Group world = generation.group();
  std::vector<Star> stars;
  for (int id = world.rank().value; id < options.stars; id += world.size()) {
    stars.push_back(make_star(id, options.stars));
  }
  Traffic uncounted;
  update_gravity(generation, stars, options.angle, uncounted);
  std::ranges::for_each(stars, set_in_orbit);
  return stars;
}

/// It doesn't matter which rank gets which stars, since they migrate in the next step.
std::vector<Star> restore(const orrery::Generation& generation, const Options& options) {
  std::vector<Star> stars;
  for (const orrery::Shard& shard : generation.shards()) {
    const auto* first = reinterpret_cast<const Star*>(shard.bytes.data());
    stars.insert(stars.end(), first, first + shard.bytes.size() / sizeof(Star));
  }
  // An earlier job may have saved them.
  int count = static_cast<int>(stars.size());
  must(generation.group().allreduce(std::span{&count, 1}, orrery::Reduction::sum));
  if (count != options.stars || generation.step() > static_cast<std::uint64_t>(options.steps)) {
    throw std::runtime_error("the checkpoint has other stars, or more steps, than were asked for");
  }
  return stars;
}

/// Returns this rank's stars.
std::vector<Star> simulate(orrery::Generation& generation, const Options& options,
                           Traffic& traffic) {
  auto stars =
      generation.step() == 0 ? make_disc(generation, options) : restore(generation, options);
  for (int step = static_cast<int>(generation.step()) + 1; step <= options.steps; ++step) {
    for (Star& star : stars) {
      kick(star, time_step / 2);
      star.position += star.velocity * time_step;
    }
    update_gravity(generation, stars, options.angle, traffic);
    for (Star& star : stars) kick(star, time_step / 2);
    if (must(generation.wants_save()) || step % steps_between_checkpoints == 0)
      must(generation.save(step, std::span{stars}));
    if (step % 50 == 0 && generation.group().rank().value == 0)
      std::fprintf(stderr, "step %d\n", step);
  }
  return stars;
}

/// The tree's error, relative to the forces, as a root mean square over up to a thousand stars.
double force_error(std::span<const Star> stars) {
  double error = 0;
  double total = 0;
  for (const Star& star : stars.first(std::min<std::size_t>(stars.size(), 1000))) {
    Vector exact;
    for (const Star& other : stars) exact += attraction(other.position - star.position, other.mass);
    error += square(star.gravity - exact);
    total += square(exact);
  }
  return std::sqrt(error / total);
}

std::uint64_t digest(std::span<const Star> stars) {
  std::uint64_t hash = 0;
  for (const std::byte byte : std::as_bytes(stars)) {
    hash = (hash ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001b3;
  }
  return hash;
}

/// Returns the exit status.
int report(std::span<Star> stars, const Options& options, const Traffic& traffic) {
  std::ranges::sort(stars, {}, &Star::id);
  const double error = force_error(stars);
  std::printf("%lu stars migrated, %lu were sent in halos, and %lu reads fetched tree nodes\n",
              traffic.migrants, traffic.halo_stars, traffic.reads);
  std::printf("the forces differ from direct summation by %.2g\n", error);
  std::printf("%zu stars end with the digest %016lx\n", stars.size(), digest(stars));
  std::fflush(stdout);  // Once the team has finished, no other rank would repeat this.
  // Taking a box for one mass is wrong by a term in the square of its angle.
  const bool accurate = error <= 0.1 * options.angle * options.angle + 1e-12;
  if (!accurate) std::fprintf(stderr, "the check of the forces failed\n");
  const bool drawn = draw(stars, options.picture);
  if (!drawn) std::fprintf(stderr, "cannot write %s\n", options.picture);
  return accurate && drawn ? 0 : 1;
}

/// Runs from the last checkpoint to the report, and returns the exit status.
int attempt(orrery::Generation& generation, const Options& options) {
  const orrery::Group world = generation.group();
  Traffic traffic;
  const std::vector<Star> own = simulate(generation, options, traffic);
  must(world.allreduce(std::span{&traffic, 1}, orrery::Element::uint64, orrery::Reduction::sum));
  auto all = exchange<Star>(
      world, [&](orrery::Rank to) { return std::span{own}.first(to.value == 0 ? own.size() : 0); });
  return world.rank().value == 0 ? report(all, options, traffic) : 0;
}

int fail(const orrery::Error& error) {
  std::fprintf(stderr, "%s\n", error.message().c_str());
  return 1;
}

}  // namespace
}  // namespace galaxy

int main(int argument_count, char** arguments) {
  using namespace galaxy;
  Options options;
  if (argument_count > 1) options.stars = std::atoi(arguments[1]);
  if (argument_count > 2) options.steps = std::atoi(arguments[2]);
  if (argument_count > 3) options.picture = arguments[3];
  if (argument_count > 4) options.angle = std::atof(arguments[4]);
  if (argument_count > 5 || options.stars < 2 || options.steps < 0) {
    std::fprintf(stderr, "usage: galaxy [STARS [STEPS [PICTURE [ANGLE]]]]\n");
    return 2;
  }

  auto team = orrery::Team::join({.fewest_slots = 1});
  int status = 0;
  while (team) {
    auto generation = team->next();
    if (team->outcome() == orrery::TeamOutcome::finished) return status;
    if (!generation) return fail(generation.error());
    try {
      status = attempt(*generation, options);
      must(generation->finish());
    } catch (const std::runtime_error& failure) {
      if (generation->group().rank().value == 0) std::fprintf(stderr, "%s\n", failure.what());
    }
  }
  return fail(team.error());
}
