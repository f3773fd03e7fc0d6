#include "agent/calibration_keeper.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "agent/calibration_policy.h"
#include "agent/identity.h"
#include "common/base/kernel_clocks.h"
#include "common/base/random.h"
#include "common/base/shortfalls.h"
#include "common/control/control.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/unplug_guard.h"
#include "servo/rounds/timetable.h"
#include "servo/sync/epochs.h"
#include "storage/store/disk_thread.h"
#include "storage/store/reconciler.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using store::Health;
using store::Record;
using Steady = std::chrono::steady_clock;
using Lock = std::unique_lock<std::mutex>;

constexpr auto kSilence = 2s;         // The daemon writes to the region four times a second.
constexpr auto kEvidenceWait = 3s;    // As long as a guest may take to be SYNCED.
constexpr auto kMoreRounds = 250ms;   // Dozens, for a guest that is not yet SYNCED.
constexpr auto kPatience = 40s;       // For a whole command, with both disks slow.
constexpr auto kBusyPoll = 10ms;      // Of the mailbox, while a command waits.
constexpr auto kStartingPoll = 50ms;  // For a starting guess, which is soon of no use.
constexpr auto kQuietCheck = 2500ms;  // Of files that have not changed lately.
constexpr std::size_t kKeptNotes = 8;

// By the host's clock, since a guest's own goes back with a snapshot just when its disk does.
store::Date date_in(const transport::GuestRegion& region) {
  const auto translation = region.translations.latest();
  return std::chrono::duration_cast<store::Date>(
      translation ? translation->segment.until.time_since_epoch() + translation->segment.offset : utc_now());
}

std::uint64_t identity_by(const Options& options) {
  return transport::identity_of(options.identity.empty() ? default_identity(options.state)
                                                         : options.identity);
}

// Three kinds of thread meet here under one mutex: the shared service thread, this service's own, and one for
// each command. None of them holds it while it waits for the disk.
class CalibrationKeeper final : public Service {
 public:
  explicit CalibrationKeeper(const ServiceContext& context)
      : context_(context), reconciler_(identity_by(context.options), random_word()) {
    context.commands.by_name["calibration.save"] = {[this](const json&) { return save(); }};
    context.commands.by_name["calibration.show"] = {[this](const json&) { return show(); },
                                                    control::Allow::kAnyone};
    disk_.start(context.options.state, [this](store::Disk& disk) { keep_own_copy(disk); });
  }

  void tick() override {
    disk_.note_if_hung();
    const Lock lock{mutex_};
    exchange();
    if (context_.is_adopting()) return;  // The report has yet to keep the stored asymmetry.
    const records::GuestReport report = context_.report();
    automatic_.note_disruptions(report.disruptions, Steady::now());
    const bool due = !saving_ && reconciler_.heard_both() && measured_here(report) &&
                     Steady::now() >= arrived_ + boot_of_all_ &&
                     automatic_.due(report, stored_calibration(), Steady::now(), steering_);
    if (automatic_.has_turn(due, port_, Steady::now())) {
      try {
        draft(steering_.taken_out_of(report.sync.to_store(), stored_calibration()));
      } catch (const std::runtime_error& error) {
        spdlog::error("calibration: not saved: {}", error.what());
      }
    }
  }

  Nanos period() override {
    const Lock lock{mutex_};
    // The agent ticks when it finds a daemon. One that is slow to answer is short of CPU time, and polls by a
    // whole crowd would take more.
    const Nanos waited = Steady::now() - arrived_;
    const bool starting = reconciler_.located() && reconciler_.host_copy() == "unknown" && waited < kSilence;
    return starting ? std::clamp<Nanos>(waited, kStartingPoll, kIdlePeriod) : kIdlePeriod;
  }

  [[nodiscard]] bool is_slow_to_end() const override { return true; }  // It waits for its disk.

 private:
  void keep_own_copy(store::Disk& disk) {
    const auto visit = [&disk, pacer = context_.pacer](const std::function<void()>& work) {
      return disk.visit([&] { pacer->do_disk_work(work); });
    };
    const auto first_check = Steady::now() + kQuietCheck;
    for (store::LocalStore local{context_.options.state};;) {
      bool loaded = false;
      if (!visit([&] { loaded = local.load(); })) return;
      Lock lock{mutex_};
      reconciler_.note_own_disk_unread(!loaded);
      reconciler_.observe_own_disk(local.ledger(), std::nullopt);
      exchange();
      const std::vector<Record> wanted = reconciler_.for_own_disk();
      const bool changed = !is_tried(wanted);
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(first_check - Steady::now());
      const bool waits = wait > 0ms && can_wait(local.ledger(), wanted);
      lock.unlock();
      if (waits) {
        static_cast<void>(disk.rest(wait));
        continue;
      }

      std::optional<store::SyncResult> result;
      const auto sync = [&] {
        if (changed || local.freshness().stale()) result = local.sync(wanted);
      };
      if (!visit(sync)) return;

      lock.lock();
      reconciler_.observe_own_disk(local.ledger(), result);
      store::log_change(result_, result.value_or(result_));
      result_ = result.value_or(result_);
      tried_ = wanted;
      exchange();
      changed_.notify_all();
      lock.unlock();

      bool stale = false;
      for (auto time = result ? store::kCheckPeriod : kQuietCheck; !stale && disk.rest(time);
           time = kQuietCheck) {
        if (!visit([&] { stale = local.freshness().stale(); })) return;
      }
    }
  }

  // Checking and flushing what was found at the start costs half as much as the start itself, just when the
  // neighbours that have booted too need the cores. So it waits until there is news, or somebody asks.
  [[nodiscard]] bool can_wait(const store::Ledger& found, const std::vector<Record>& wanted) {
    const auto is_news = [&](const Record& record) { return found.lacks(record); };
    disk_is_needed_ |= found.all().empty() || std::ranges::any_of(wanted, is_news);
    if (!disk_is_needed_) tried_ = wanted;
    return !disk_is_needed_;
  }

  [[nodiscard]] bool is_tried(const std::vector<Record>& records) const {
    return std::ranges::equal(records, tried_, store::identical);
  }

  // Reads the region, acts on what the reconciler has learned, and renews the offer.
  void exchange() {
    const auto mapping = context_.region();
    if (!mapping) return;
    auto& region = mapping->as<transport::GuestRegion>();
    const transport::UnplugGuard guard;
    // An unplugged device stays mapped, and another may have taken its address.
    if (region.header.magic != transport::GuestRegion::kMagic) return;
    store::Mailboxes& mailboxes = store::mailboxes_of(region);
    if (const auto host = region.host.read()) {
      const bool first = !reconciler_.located();
      if (host->timescale != timescale_ || first) arrive(host->timescale);
      reconciler_.locate(host->guest_id, host->host_id, first ? mailboxes.offer().read() : std::nullopt);
      port_ = host->port;
      boot_of_all_ = rounds::boot_of_all(*host);
      steering_limit_ppm_ = host->steering_limit_ppm;
      steering_.note(*host, Steady::now());
      host_shortfalls_ = host->shortfalls;
      if (std::exchange(host_serial_, host->serial) != host->serial) host_heard_ = Steady::now();
    }
    if (const auto receipt = mailboxes.receipt().read()) {
      if (std::exchange(receipt_, *receipt) != *receipt) host_heard_ = Steady::now();
      reconciler_.observe_host(*receipt, silent_since(host_heard_));
    }
    mailboxes.offer().post(reconciler_.offer());
    if (!is_tried(reconciler_.for_own_disk())) disk_.interrupt();

    for (std::string& note : reconciler_.take_notes()) {
      spdlog::warn("calibration: {}", note);
      notes_.push_back(std::move(note));
      if (notes_.size() > kKeptNotes) notes_.pop_front();
    }
    if (const auto guess = reconciler_.starting_guess();
        guess && !is_own(*guess) && guess->version > adopted_version_) {
      context_.adopt(steering_.put_into(guess->calibration));
      adopted_version_ = guess->version;
      spdlog::info("calibration: starting from version {}", adopted_version_);
    }
  }

  // On another timescale the clock forgets what it had learned, and takes a starting guess again.
  void arrive(std::uint64_t timescale) {
    timescale_ = timescale;
    arrived_ = Steady::now();
    adopted_version_ = 0;
    steering_ = {};
    first_draft_ = last_draft_ = 0;
  }

  // A disk that could not be read at first may turn out to hold a record that outranks this agent's drafts.
  [[nodiscard]] bool is_own(const Record& record) const {
    return first_draft_ <= record.version && record.version <= last_draft_;
  }

  // Just after a migration, the report still holds what was learned on the other host.
  [[nodiscard]] bool measured_here(const records::GuestReport& report) const {
    return sync::names_timescale(report.epoch, timescale_);
  }

  [[nodiscard]] bool is_measured(const records::GuestReport& report) const {
    return measured_here(report) && has_evidence(report, steering_limit_ppm_) && steering_.is_measured();
  }

  [[nodiscard]] bool silent_since(Steady::time_point since) const {
    return Steady::now() > std::max(since, host_heard_) + kSilence;
  }

  [[nodiscard]] std::optional<Calibration> stored_calibration() const {
    const auto guess = reconciler_.starting_guess();
    return guess ? std::optional{guess->calibration} : std::nullopt;
  }

  Record draft(const Calibration& calibration) {
    automatic_.saved(Steady::now());
    const Record record =
        reconciler_.draft(calibration, date_in(context_.region()->as<transport::GuestRegion>()));
    last_draft_ = record.version;
    if (first_draft_ == 0) first_draft_ = record.version;
    exchange();
    return record;
  }

  // Keeps the mailboxes moving until `done`, which may throw to give up.
  template <class Done>
  void await(Lock& lock, Steady::time_point begun, const char* what, Done done) {
    for (exchange(); !done(); exchange()) {
      if (context_.commands.ending) throw std::runtime_error("the agent is stopping");
      if (Steady::now() > begun + kPatience)
        throw std::runtime_error(fmt::format("timed out waiting for {}", what));
      changed_.wait_for(lock, kBusyPoll);
    }
  }

  void await_both_copies(Lock& lock, Steady::time_point begun) {
    if (!std::exchange(disk_is_needed_, true)) disk_.interrupt();
    await(lock, begun, "both copies to be read", [&] {
      if (reconciler_.host_copy() == "unknown" && silent_since(begun)) {
        throw std::runtime_error("the daemon does not answer, and its copy may be newer than the guest's");
      }
      return reconciler_.heard_both();
    });
  }

  // A disk that fails may hold a record that could not be read.
  void require_both_read(const char* doubt) const {
    if (result_.health == Health::kFailing)
      throw std::runtime_error(fmt::format("the guest's disk is failing ({}), and {}", result_.error, doubt));
    if (receipt_.health == Health::kFailing)
      throw std::runtime_error(fmt::format("the host's disk is failing, and {}", doubt));
  }

  // Without fresh evidence, the stored values are still the best that are known.
  Calibration await_calibration(Lock& lock, Steady::time_point begun) {
    records::GuestReport report;
    auto lacked = Steady::now();
    await(lock, begun, "samples", [&] {
      report = context_.is_adopting() ? records::GuestReport{} : context_.report();
      if (!is_measured(report)) {
        lacked = Steady::now();
        return lacked > begun + kEvidenceWait;
      }
      // Just after an outage, a second of evidence may be two rounds, of which one was stalled.
      return frequency_is_proved(report) || Steady::now() > lacked + kMoreRounds;
    });
    if (is_measured(report)) return steering_.taken_out_of(report.sync.to_store(), stored_calibration());
    require_both_read("its copy may be newer");
    if (const auto stored = stored_calibration()) return *stored;
    throw std::runtime_error("nothing has been learned yet");
  }

  // False if a copy turned out to hold a newer record.
  bool await_flushes(Lock& lock, Steady::time_point begun, const Record& record) {
    await(lock, begun, "both copies to be flushed", [&] {
      if (reconciler_.in_both(record) || reconciler_.newest() != record) return true;
      if (!tried_.empty() && tried_.back() == record && result_.health != Health::kFine) {
        throw std::runtime_error(
            fmt::format("the guest's disk is {} ({})", reconciler_.own_copy(), result_.error));
      }
      if (const auto failure = reconciler_.host_failure()) throw std::runtime_error(*failure);
      if ((receipt_.record != record || receipt_.record.tentative()) && silent_since(begun)) {
        throw std::runtime_error("the daemon does not answer, so there is no second copy");
      }
      return false;
    });
    return reconciler_.in_both(record);
  }

  json save() try {
    const auto begun = Steady::now();
    Lock lock{mutex_};
    await(lock, begun, "an earlier save", [&] { return !saving_; });
    saving_ = true;
    const std::unique_ptr<bool, void (*)(bool*)> turn{&saving_, [](bool* saving) { *saving = false; }};
    for (;;) {
      await_both_copies(lock, begun);
      const Record record = draft(await_calibration(lock, begun));
      if (await_flushes(lock, begun, record)) return describe(record);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("not saved: {}", error.what()));
  }

  // Null if there is no record.
  json show() {
    Lock lock{mutex_};
    await_both_copies(lock, Steady::now());
    if (reconciler_.durable().version > 0)
      return describe(reconciler_.durable(), shortfall_bits(), host_shortfalls_);
    require_both_read("may hold a record");
    return nullptr;
  }

  // A disk that hangs has given no result yet, but its program has noted the shortfall.
  [[nodiscard]] static std::string unless_hung(std::string state, std::uint64_t shortfalls) {
    const bool ails = (shortfalls >> static_cast<unsigned>(Shortfall::kCalibration) & 1U) != 0;
    return ails && state != "full" ? "failing" : std::move(state);
  }

  [[nodiscard]] json describe(const Record& record, std::uint64_t own_shortfalls = 0,
                              std::uint64_t host_shortfalls = 0) const {
    return {{"version", record.version},
            {"frequency_ppb", record.calibration.frequency_ppb},
            {"asymmetry_ns", record.calibration.asymmetry_ns},
            {"host", fmt::format("{:016x}", record.host)},
            {"guest_copy", unless_hung(reconciler_.own_copy(), own_shortfalls)},
            {"host_copy", silent_since(host_heard_) ? "unreachable"
                                                    : unless_hung(reconciler_.host_copy(), host_shortfalls)},
            {"started_from", context_.has_used_calibration() ? adopted_version_ : 0},
            {"notes", notes_}};
  }

  const ServiceContext& context_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  store::Reconciler reconciler_;
  AutomaticSaves automatic_;
  std::vector<Record> tried_;  // The last that were taken to the guest's disk,
  store::SyncResult result_;   // and how that went.
  store::Receipt receipt_;     // The last that was in the mailbox.
  std::uint64_t timescale_ = 0;
  std::uint64_t port_ = 0;
  Nanos boot_of_all_{};
  double steering_limit_ppm_ = 0;
  HostSteering steering_;
  Steady::time_point arrived_;
  std::uint64_t host_serial_ = 0;
  std::uint64_t host_shortfalls_ = 0;
  Steady::time_point host_heard_ = Steady::now();
  std::uint64_t adopted_version_ = 0;
  bool disk_is_needed_ = false;
  std::uint64_t first_draft_ = 0;
  std::uint64_t last_draft_ = 0;
  bool saving_ = false;
  std::deque<std::string> notes_;
  store::DiskThread disk_;
};

}  // namespace

std::unique_ptr<Service> start_calibration_keeper(const ServiceContext& context) {
  return std::make_unique<CalibrationKeeper>(context);
}

}  // namespace cotime::guest
