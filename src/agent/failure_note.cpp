#include "agent/failure_note.h"

#include <cerrno>
#include <optional>

#include "common/platform/detached.h"
#include "common/platform/held_folder.h"
#include "common/platform/whole_file.h"
#include "protocol/regions/entries.h"
#include "protocol/transport/checksummed.h"
#include "protocol/transport/unplug_guard.h"

namespace cotime::guest {
namespace {

struct Note {
  std::uint64_t boot = 0;
  sync::FailureRecord failures;

  [[nodiscard]] bool is_empty() const { return failures.all == sync::Failures{} && !failures.floors_failed; }
  friend bool operator==(const Note&, const Note&) = default;
};

transport::Checksummed<Note>& note_in(transport::GuestRegion& region) {
  static_assert(sizeof(transport::Checksummed<Note>) <= sizeof region.failure_note);
  return *reinterpret_cast<transport::Checksummed<Note>*>(region.failure_note.data());
}

// Guests that are processes may share a state folder.
std::filesystem::path note_of(const Options& options) {
  return options.state / ((options.name.empty() ? "" : options.name + ".") + "failed-assumptions");
}

// The calibration store makes the folder.
void write_note(const std::filesystem::path& file, const Note& note) {
  if (note.is_empty()) {
    regions::remove_entry(file);
  } else {
    const auto bytes = transport::Snapshot<Note>::of(note);
    platform::replace_file(file, {reinterpret_cast<const char*>(&bytes), sizeof bytes}, 0644);
  }
}

struct Answer {
  bool readable = true;
  bool absent = false;
  bool damaged = false;
  std::optional<sync::FailureRecord> failures;  // Of the boot that was asked for.
};

std::future<Answer> ask_disk(const std::filesystem::path& file, std::uint64_t boot) {
  return platform::run_detached([file, boot]() -> Answer {
    transport::Snapshot<Note> bytes{};
    try {
      platform::read_in_held_folder(file, sizeof bytes).copy(reinterpret_cast<char*>(&bytes), sizeof bytes);
    } catch (const std::system_error& error) {
      const bool absent = error.code().value() == ENOENT || error.code().value() == ENOTDIR;
      return {.readable = absent, .absent = absent};
    } catch (const std::runtime_error&) {
      return {.readable = false};
    }
    const std::optional<Note> note = bytes.value();
    if (!note) return {.damaged = true};
    return note->boot == boot ? Answer{.failures = note->failures} : Answer{};
  });
}

class FailureNote final : public Service {
 public:
  explicit FailureNote(const ServiceContext& context)
      : context_(context), file_(note_of(context.options)), reading_(ask_disk(file_, context.boot)) {}

  void on_round(const RoundRecord& round) override { latest_ = Note{context_.boot, round.failures}; }

  void tick() override {
    keep_in_region();
    if (!heard_) hear_disk();
    if (heard_ && latest_ && !latest_->is_empty()) check_disk();
    if (heard_ && latest_)
      on_disk_.keep(*latest_, [file = file_, note = *latest_] { write_note(file, note); });
  }

 private:
  void keep_in_region() {
    const auto mapping = context_.region();
    auto& region = mapping->as<transport::GuestRegion>();
    const transport::UnplugGuard guard;
    // An unplugged device stays mapped, and another may have taken its address.
    if (!latest_ || region.header.magic != transport::GuestRegion::kMagic) return;
    if (note_in(region).read() != latest_) note_in(region).write(*latest_);
  }

  // However late it answers, the file may know more than this agent, and is not written over before.
  void hear_disk() {
    if (!reading_.valid()) reading_ = ask_disk(file_, context_.boot);
    if (!platform::is_ready(reading_)) return;
    const Answer answer = reading_.get();
    heard_ = answer.readable;
    if (answer.absent) on_disk_.stored = Note{context_.boot};
    if (!answer.failures) return;
    context_.recall(*answer.failures);
    latest_.reset();
  }

  // A folder that is lost gets `last-page` back, and would then pass for one that never had a note.
  void check_disk() {
    if (reading_.valid() && !platform::is_ready(reading_)) return;
    if (reading_.valid() && reading_.get().absent) on_disk_.stored.reset();
    reading_ = ask_disk(file_, context_.boot);
  }

  const ServiceContext& context_;
  std::filesystem::path file_;
  std::future<Answer> reading_;
  bool heard_ = false;
  std::optional<Note> latest_;
  platform::DiskCopy<Note> on_disk_;
};

}  // namespace

std::unique_ptr<Service> start_failure_note(const ServiceContext& context) {
  return std::make_unique<FailureNote>(context);
}

sync::FailureRecord noted_failures(const Options& options, transport::GuestRegion& region, std::uint64_t boot,
                                   bool may_be_lost) {
  if (const auto note = note_in(region).read(); note && note->boot == boot) return note->failures;
  auto asked = ask_disk(note_of(options), boot);
  if (!platform::is_ready(asked, std::chrono::milliseconds{500})) return {};
  const Answer answer = asked.get();
  if (answer.failures) return *answer.failures;
  // Only a failure is ever noted, and this one would cost the most.
  constexpr sync::Failures kInDoubt{.line_refuted = true};
  return answer.damaged || may_be_lost ? sync::FailureRecord{kInDoubt, kInDoubt} : sync::FailureRecord{};
}

}  // namespace cotime::guest
