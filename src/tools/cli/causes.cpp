#include "tools/cli/causes.h"

#include <algorithm>
#include <array>

namespace cotime::cli {
namespace {

constexpr auto kAdvice = std::to_array<Advice>({
    {"agent_started", "an agent started", ""},
    {"clock_set", "the first exchanges set the clock", ""},
    {"bound_proved", "the bound is within 1 us again", ""},
    {"new_epoch", "a new epoch began", ""},
    {"marker", "the hypervisor marked a frozen or jumped counter", ""},
    {"guest_stopped", "the guest was shut down, saved or moved", ""},
    {"guest_missing",
     "no daemon saw the guest's region go, so it may have stopped, or may run on without one",
     "If the VM still runs, shut it down and start it."},
    {"region_deleted", "the guest has not stopped, but its region was deleted, or the daemon cannot use it",
     "Shut the VM down and start it, and keep clean-up jobs away from the folder of regions."},
    {"guest_rebooted", "the guest booted again",
     "If nobody meant it to, read the guest's log of its last boot."},
    {"unmarked_pause", "the host's time revealed a pause or a move that nobody marked",
     "Have whatever pauses or moves the guest run `cotime mark NAME` on the host where it resumes, before it "
     "does. Or drop pauses_are_marked."},
    {"counter_went_back", "the counter went back, and nobody marked it",
     "Restore saved state through libvirt, whose hook marks it, and let nothing in the guest write its TSC."},
    {"reference_broke", "the host's reference stepped, failed or changed",
     "Read cotime-host's log for what the reference did. With reference = \"raw\", no time daemon can move "
     "it."},
    {"host_behind", "the host's time is over a second behind the guest's, as after another boot",
     "When its applications can take a step back, run `cotime new-epoch` in the guest, or with its name on "
     "the host. With may_change_epoch = true on the host, a move needs nobody."},
    {"contradiction", "new exchanges contradicted old ones, so an assumption was false",
     "Check that the declared floors are below the real delays, and raise the envelope_* settings to what "
     "the counter really does."},
    {"unvouched", "nobody vouched for the counter any more",
     "See the doctor's marker link, and look for \"TSC\" in the guest's dmesg."},
    {"agent_down", "the agent ended, and the next came too late to keep the bound, or had other settings",
     "Unless you changed them, read why it ended with `journalctl -u cotime-guest` in the guest."},
    {"agent_silent", "the agent wrote nothing until the bound had passed 1 us: dead, hung, paused or off",
     "Resume the guest, or run `systemctl restart cotime-guest` in it."},
    {"agent_held_up", "the agent, or its whole guest, did not run until the bound had passed 1 us",
     "Unless the guest was paused, look for steal time, a CPU quota, or a real-time task that starves the "
     "agent."},
    {"daemon_silent", "neither the daemon nor a standby answered until the bound had passed 1 us",
     "On the host, read `journalctl -u cotime-host -u cotime-standby`, and see with `cotime status` that a "
     "standby is ready. Guests on a shared oscillator ride out far longer outages; `cotime qualify` tells "
     "whether these can have one."},
    {"no_clean_sample", "the exchanges were too slow to prove 1 us",
     "Put the guest's CPUs on the daemon's socket, and keep busy neighbours off them."},
    {"lost_page", "the clock page or the region was deleted, replaced or cut short",
     "Keep clean-up jobs and mounts away from the clock page's folder, and from the host's folder of "
     "regions."},
    {"found_wrong", "readings of this stretch were later found not to deserve their bound",
     "Distrust what was stamped then. The dropout beside it says which assumption failed."},
    {"unseen", "its cause was not recorded", ""},
    {"utc_daemon_down", "no daemon ran, and no standby kept watch", ""},
    {"utc_daemon_stalled", "neither the daemon nor a standby looked at the system clock in time", ""},
    {"utc_clock_broke", "the system clock stepped, broke its limit or got another TAI offset", ""},
    {"utc_reference", "the reference had an alarm", ""},
    {"utc_bound", "the translation's own bound passed 1 us", ""},
    {"not_yet_synced", "the clock had yet to be SYNCED after its start", ""},
    {"no_record", "no record of this guest reaches back so far", ""},
    {"not_watched", "nobody watched the guest, or the record of that is lost", ""},
    {"unconfirmed", "the clock was SYNCED, but no later exchange could confirm that it was right", ""},
    {"old_page", "the clock was SYNCED, but an application may still have had a lost page open", ""},
    {"lines_lost", "the guest counted events that the log lacks", ""},
    {"clock_stepped", "the system clock stepped, so these times are in doubt", ""},
    {"contested", "two guests reported through one region", ""},
    {"future", "this time has yet to come", ""},
});

}  // namespace

Advice advice_in(std::span<const Advice> table, std::string_view cause) {
  const auto known = std::ranges::find(table, cause, &Advice::cause);
  return known == table.end() ? Advice{} : *known;
}

Advice advice_for(std::string_view cause) { return advice_in(kAdvice, cause); }

}  // namespace cotime::cli
