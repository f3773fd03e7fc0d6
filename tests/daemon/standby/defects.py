"""The planted defects. As a program, it copies the sources that have any, with a switch for each.

    defects.py SOURCES COPY
"""

import sys
from collections import namedtuple
from pathlib import Path

DUTY = "daemon/serve/duty.cpp"
PUBLISHER = "daemon/serve/publisher.cpp"
WATCH = "daemon/reference/reference_watch.cpp"
TRANSLATIONS = "daemon/utc/translation_writer.cpp"
SHARED_STATE = "daemon/reference/shared_state.h"

COPY = "return transport::DeadlineStore::copy(to, from, count, version, version_);"
OWN_VERSION = "reinterpret_cast<const std::atomic<std::uint64_t>&>(version_)"

# `defective` takes the place of `words` in the file, and ON is true in that defect's runs. The histories of
# the test `caught_by` must then find `promise` broken.
Defect = namedtuple("Defect", "path words defective caught_by promise")
DEFECTS = {
    "time_without_signal": Defect(
        PUBLISHER, "swap_time(signal,", "swap_time(ON ? records::Signal{status.signal_word} : signal,",
        "OfADaemonThatGivesTheFirstTime*", "false time"),
    "over_no_time": Defect(
        PUBLISHER, "is_standby() && (before == 0 ||", "is_standby() && ((!ON && before == 0) ||",
        "OfADaemonThatIsChangingTheReference*", "false time"),
    "any_timescale": Defect(
        PUBLISHER, "status.timescale != group_", "!ON && status.timescale != group_",
        "OfTheStandbyOutlastARestartOnAnotherReference", "false time"),
    "never_dismissed": Defect(
        DUTY, "group_.duty.terms !=", "!ON && group_.duty.terms !=",
        "OfTheStandbyDoNotOutlastItsDismissal", "served unfit"),
    "never_helps": Defect(
        DUTY, "helps_ = wanted", "helps_ = !ON && wanted",
        "AreNotNeeded*", "no recovery"),
    "trusts_a_later_time": Defect(
        PUBLISHER, "if (in_doubt &&", "if (in_doubt && !(ON && before >= ns(now)) &&",
        "OfTheDaemonHideNoStepOfTheReference", "step back"),
    "trusts_a_new_time": Defect(
        PUBLISHER, "std::exchange(last_found, before) != before",
        "(!ON && std::exchange(last_found, before) != before)",
        "OfTheStandbyOutlastARestartOnTheSameReference", "false time"),
    "trusts_no_time": Defect(
        PUBLISHER, "|| before == 0;", "|| (before == 0 && !ON);",
        "OfADaemonWithOtherNotes*", "false time"),
    "one_writer": Defect(
        "daemon/utc/system_clock_watch.cpp", "acquire)) continue;", "acquire)) { if (ON) return; continue; }",
        "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "only_the_daemon_alarms": Defect(
        PUBLISHER, "if (!standing.owes_alarm(", "if ((ON && is_standby) || !standing.owes_alarm(",
        "InAnAlarmLeaveNoGuestUntold", "no alarm"),
    "standby_clears_the_daemons_alarm": Defect(
        PUBLISHER, "(standing, is_standby &&", "(standing, is_standby && !ON &&",
        "OfAStandbyThatLacksAGuest*", "no alarm"),
    "standby_writes_over_another_model": Defect(
        TRANSLATIONS, "if (is_standby &&", "if (is_standby && !ON &&",
        "OfAStandbyWithOtherNotesTakeTai*", "lost TAI"),
    "standby_ends_a_trouble": Defect(
        WATCH, "if (over)", "if (ON && !word.fine() && after > last_trouble_ + kHoldDown)"
        "standing_.end_trouble(word); else if (over)",
        "InAnAlarmLeaveNoGuestUntold", "trouble ended"),
    "standby_settles_alone": Defect(
        WATCH, "if (role_ == Role::kStandby)", "if (role_ == Role::kStandby && !ON)",
        "ThroughAWholeTroubleLeave*", "step back"),
    "late_proof": Defect(
        WATCH, "if (reference_.steered()) begin_proof", "if (reference_.steered() && !ON) begin_proof",
        "OfADaemonThatStartsWithNoEvidence*", "step back"),
    "plain_stores": Defect(
        TRANSLATIONS, COPY, "if (ON) return std::memcpy(to, from, 8 * count) == to;" + COPY,
        "OfTheDaemonHideNoStepOfTheSystemClock", "false TAI"),
    "no_sequence": Defect(
        TRANSLATIONS, COPY, "for (; ON && count > 0 && version == version_; --count) "
        "static_cast<volatile long*>(to)[count - 1] = static_cast<const long*>(from)[count - 1];"
        "if (ON) return count == 0;" + COPY, "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "no_version_between_words": Defect(
        TRANSLATIONS, "count, version, version_)", f"count, ON ? {OWN_VERSION} : version, version_)",
        "ThatTheKernelCannotSee*", "false TAI"),
    "no_version": Defect(
        TRANSLATIONS, ">& version = notes_", f">& version = ON ? {OWN_VERSION} : notes_",
        "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "no_catching_up": Defect(
        TRANSLATIONS, "unfinished_ = state.", "if (!ON) unfinished_ = state.",
        "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "commit_into_the_present_place": Defect(
        SHARED_STATE, "place = seen", "place = ON ? seen % kPlaces : seen",
        "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "commit_over_a_later_one": Defect(
        SHARED_STATE, "return version_.compare", "if (ON) return version_ = next; return version_.compare",
        "OfTheDaemonCostNoStampItsTai", "lost TAI"),
    "kept_by_plain_stores": Defect(
        "protocol/records/host_status.h", "while (supersedes(",
        "if (ON && supersedes(date, kept)) return place.store(date); while (supersedes(",
        "InAnAlarmSpoilNoLaterOne", "kept time lost"),
    "answers_with_no_time": Defect(
        "daemon/serve/server.cpp", "if (is_standby &&", "if (is_standby && !ON &&",
        "OfAStandbyWithOtherNotesLetNo*", "served unfit"),
    "any_follow_up_fits": Defect(
        "protocol/ptp/exchange.cpp", "return sync.sequence_id ==",
        "if (ON) return true; return sync.sequence_id ==",
        "OfTheDaemonCostNoStampItsTai", "false exchange"),
}


def copy_sources(sources, copy):
    texts = {defect.path: (sources / defect.path).read_text() for defect in DEFECTS.values()}
    for name, defect in DEFECTS.items():
        # If the product no longer has the words, that defect's test fails, and the build does not.
        defective = defect.defective.replace("ON", f'planted("{name}")')
        texts[defect.path] = texts[defect.path].replace(defect.words, defective)
    for path, text in texts.items():
        (copy / path).parent.mkdir(parents=True, exist_ok=True)
        (copy / path).write_text('#include "sim/planted/planted.h"\n' + text)


if __name__ == "__main__":
    copy_sources(*map(Path, sys.argv[1:]))
