#include "guest/failure_note.h"

#include <fstream>
#include <optional>

#include "monitor/detached.h"
#include "transport/checksummed.h"

namespace cotime::guest {
namespace {

using NotedFailures = transport::Snapshot<sync::FailureRecord>;

// Guests that are processes may share a state folder.
std::filesystem::path note_of(const Options& options) {
  return options.state / ((options.name.empty() ? "" : options.name + ".") + "failed-assumptions");
}

bool write_failures(const std::filesystem::path& file, const sync::FailureRecord& record) {
  std::error_code error;
  if (record.all == sync::Failures{} && !record.floors_failed) {
    std::filesystem::remove(file, error);
    return !error;
  }
  const NotedFailures bytes = NotedFailures::of(record);
  const auto draft = std::filesystem::path{file} += ".next";
  if (!std::ofstream{draft}.write(reinterpret_cast<const char*>(&bytes), sizeof bytes).flush()) return false;
  std::filesystem::rename(draft, file, error);
  return !error;
}

std::optional<sync::FailureRecord> read_failures(const std::filesystem::path& file) {
  std::error_code error;
  if (!std::filesystem::exists(file, error)) return sync::FailureRecord{};
  NotedFailures bytes{};
  if (!std::ifstream{file}.read(reinterpret_cast<char*>(&bytes), sizeof bytes)) return std::nullopt;
  return bytes.value();
}

class FailureNote final : public Service {
 public:
  explicit FailureNote(const Options& options) : file_(note_of(options)) {}

  void on_round(const RoundRecord& round) override { latest_ = round.failures; }

  // The calibration store makes the folder, and says what is wrong with the disk if a write fails.
  void tick() override {
    if (monitor::is_ready(writing_) && !writing_.get()) written_.reset();
    if (!latest_ || latest_ == written_ || writing_.valid()) return;
    writing_ =
        monitor::run_detached([file = file_, record = *latest_] { return write_failures(file, record); });
    if (writing_.valid()) written_ = latest_;
  }

 private:
  std::filesystem::path file_;
  std::optional<sync::FailureRecord> latest_;
  std::optional<sync::FailureRecord> written_;
  std::future<bool> writing_;
};

}  // namespace

std::unique_ptr<Service> start_failure_note(const ServiceContext& context) {
  return std::make_unique<FailureNote>(context.options);
}

sync::FailureRecord noted_failures(const Options& options) {
  constexpr sync::Failures kInDoubt{.line_refuted = true};
  auto answer = monitor::run_detached([file = note_of(options)] { return read_failures(file); });
  const bool answered =
      answer.valid() && answer.wait_for(std::chrono::milliseconds{500}) == std::future_status::ready;
  return (answered ? answer.get() : std::nullopt).value_or(sync::FailureRecord{kInDoubt, kInDoubt});
}

}  // namespace cotime::guest
