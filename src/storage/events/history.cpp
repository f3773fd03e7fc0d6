#include "storage/events/history.h"

#include <thread>

namespace cotime::events {

std::vector<Stretch> await_record(const std::filesystem::path& file, const Question& question,
                                  const std::function<GuestSample()>& take_sample, Nanos guest_came) {
  if (!question.names_a_period()) return {};
  const Nanos end = question.window().until;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{20})) {
    Moment now = Moment::now([] { return records::Dated{}; });
    if (now.boot.id != 0) now.boot.guest_came = guest_came;
    std::vector<Stretch> record = read_record(file, now);
    const std::size_t stored = record.size();
    const Nanos reached = record.empty() ? Nanos::min() : record.back().period.until;
    if (take_sample && reached < end) {
      GuestSample own = take_sample();
      own.boot.id = 0;  // Or it would end the record with a kLook.
      extend(record, own);
    }
    const Nanos seen = record.empty() ? Nanos::min() : record.back().period.until;
    // After a change, the daemon's own samples may know more than this one.
    const Nanos awaited = record.size() > stored && reached > utc_now() - kLongestLag ? reached : seen;
    if (awaited >= end || awaited < utc_now() - kLongestLag || end > question.asked_at ||
        std::chrono::steady_clock::now() > question.patient_until)
      return record;
  }
}

}  // namespace cotime::events
