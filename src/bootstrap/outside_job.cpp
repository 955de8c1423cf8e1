#include "bootstrap/outside_job.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/proc_files.hpp"
#include "base/settings.hpp"
#include "bootstrap/agent_process.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/phrase.hpp"

namespace orrery::bootstrap {
namespace {

/// mpirun's variables go first, because it may run inside a Slurm step of another shape.
Reach find_reach() {
  const auto size = read_variable("OMPI_COMM_WORLD_SIZE");
  const bool one_host = size ? size == read_variable("OMPI_COMM_WORLD_LOCAL_SIZE")
                             : read_variable("SLURM_STEP_NUM_NODES") == "1";
  return one_host ? Reach::this_host : Reach::network;
}

/// The file appears whole or not at all, and the first of several makers wins, over NFS too.
Outcome<> create_phrase_file(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  std::string draft = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return system_failure("create " + path.string());
  const std::string phrase = random_phrase();
  const bool made = ::write(file.get(), phrase.data(), phrase.size()) == std::ssize(phrase) &&
                    ::fsync(file.get()) == 0 &&
                    (::link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int error = errno;
  ::unlink(draft.c_str());
  if (!made) return system_failure("create " + path.string(), error);
  return {};
}

Outcome<Secret> read_phrase_file(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return system_failure("read " + path.string());
  if (status.st_uid != ::geteuid() || (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return failure("{} must belong to this user and have mode 600", path.string());
  }
  std::array<char, 256> phrase{};
  const ssize_t length = ::read(file.get(), phrase.data(), phrase.size());
  if (length <= 0) return failure("{} is empty", path.string());
  const std::string_view text(phrase.data(), static_cast<std::size_t>(length));
  return check_phrase(text, "the text of " + path.string()).map([](const std::string& checked) {
    return Secret(checked);
  });
}

Outcome<Secret> user_secret() {
  const auto home = read_variable("HOME");
  if (!home) return failure("HOME is not set");
  const auto path = std::filesystem::path(*home) / ".config/orrery/secret";
  if (::access(path.c_str(), F_OK) == 0) return read_phrase_file(path);
  return create_phrase_file(path).and_then([&] { return read_phrase_file(path); });
}

/// It is the same for all the steps of a Slurm job, until that is requeued. Nor does it have the
/// number by which mpirun tells spawned processes from their parents.
std::string name_whole_job() {
  const std::string name = OutsideJob::detect().value_or(OutsideJob{}).name;
  const auto number = read_variable("SLURM_JOB_ID");
  if (!number || !name.starts_with("slurm.")) return name.substr(0, name.rfind('@'));
  return fmt::format("slurm {} {}", *number, read_variable("SLURM_RESTART_COUNT").value_or("0"));
}

std::optional<pid_t> nearest_ancestor_named(std::string_view name) {
  for (pid_t process = ::getppid(); process > 0;) {
    const proc::Status status = proc::status_of(process);
    if (status.name == name) return process;
    process = status.parent;
  }
  return std::nullopt;
}

}  // namespace

std::optional<OutsideJob> OutsideJob::detect() {
  if (const auto name = read_variable("PMIX_NAMESPACE")) {
    return OutsideJob{.name = *name, .has_pmix = true, .reach = find_reach()};
  }
  const auto job = read_variable("SLURM_JOB_ID");
  const auto step = read_variable("SLURM_STEP_ID");
  if (!job || !step) return std::nullopt;
  return OutsideJob{.name = fmt::format("slurm.{}.{}", *job, *step),
                    .has_several_tasks = read_variable("SLURM_STEP_NUM_TASKS").value_or("1") != "1",
                    .reach = find_reach()};
}

/// MPICH's launcher gives either the job's size, or only a port at which to ask for it.
Outcome<> check_alone_under_pmi() {
  const auto size = read_variable("PMI_SIZE");
  if (size ? *size == "1" : !read_variable("PMI_PORT")) return {};
  return failure(
      "this job's launcher speaks PMI and not PMIx, so its ranks can't find each other; use "
      "`orrery run`, Open MPI's mpirun or `srun --mpi=pmix`");
}

bool pmi_socket_is_gone() {
  const auto number = parse_count(read_variable("PMI_FD").value_or(""));
  struct stat file {};
  return number && (::fstat(static_cast<int>(*number), &file) != 0 || !S_ISSOCK(file.st_mode));
}

Outcome<Secret> find_shared_secret() {
  const auto phrase = given_phrase();
  if (!phrase) return tl::unexpected(phrase.error());
  if (*phrase) return Secret(**phrase);
  // Only mpirun draws the key at random. Under srun, Open MPI derives it from the job's number.
  const auto key = read_variable("OMPI_MCA_orte_precondition_transports");
  if (key && read_variable("OMPI_COMM_WORLD_SIZE")) return Secret(*key);
  const auto of_this_job = [](const Secret& secret) { return secret.derive(name_whole_job()); };
  return user_secret().map(of_this_job).map_error([](const std::string& reason) {
    return fmt::format("{}; or set {} for the job", reason, Secret::variable);
  });
}

std::optional<SlurmTasks> SlurmTasks::find() {
  // Under an mpirun inside a step, the tasks are not the ranks.
  if (!read_variable("PMIX_NAMESPACE").value_or("").starts_with("slurm.pmix.")) return std::nullopt;
  const auto others = std::ranges::count(read_variable("SLURM_GTIDS").value_or(""), ',');
  const auto parent = others > 0 ? nearest_ancestor_named("slurmstepd") : std::nullopt;
  if (!parent) return std::nullopt;
  return SlurmTasks(*parent, static_cast<std::size_t>(others) + 1);
}

bool SlurmTasks::any_has_ended() const {
  bool is_whole = true;
  const std::size_t children = proc::children_of(parent_, &is_whole).size();
  return is_whole && children > 0 && children < count_;
}

}  // namespace orrery::bootstrap
