#include "guest/event_log.h"

#include "guest/status_changes.h"
#include "monitor/event_writer.h"

namespace cotime::guest {
namespace {

constexpr std::size_t kMostBytes = std::size_t{2} << 20;

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : state_(context.options.state), name_(context.options.name), changes_(context.inherited) {}

  void on_round(const RoundRecord& round) override {
    for (nlohmann::json& event : changes_.observe(round)) {
      if (!name_.empty()) event["guest"] = name_;  // Guests that are processes may share a state folder.
      writer_.add(state_, std::move(event));
    }
  }

  void tick() override { writer_.tick(); }

 private:
  std::filesystem::path state_;
  std::string name_;
  StatusChanges changes_;
  monitor::EventWriter writer_{kMostBytes};
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::guest
