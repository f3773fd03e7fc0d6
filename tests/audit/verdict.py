"""Judges a folder of records against every promise. It knows the faults, but nothing of the programs."""

import json
import os
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import commands
import herd
from timeline import SLACK, Span, Timeline, merged, occurrences, outside

RIDE_THROUGH = 0.4
# A shared oscillator lasts (1 us - R/2) / R times as long as it has exchanged. This is for R = 0.9 us.
SHARED_RIDE = 0.6
MAX_UNCHECKED = 30
WALL_STEP_NOTICED = 0.02
LONGEST_PERIOD = 0.125
OBSERVERS = ("nobody", "sandboxed", "chrooted")
# A running agent has this long to set a clock going that stands at a marker.
STANDS = 0.5
# An ended page moves only in the agent's rounds, and a full host can keep a guest waiting for a second.
STANDS_BEHIND = 2
# The starved reader has no descriptor for the first part of each period.
STARVES, STARVING_PERIOD = 3, 3.7
# A program that has been away has this long to renew a SYNCED that is about to end.
RENEWED = 1
READERS = ["first", "starved", "nobody-a", "nobody-b", "sandboxed-a", "sandboxed-b", "chrooted", "sealed"]
READERS += ["shifted", "real-time"]


class GuestChecks:
    """One guest."""

    def __init__(self, inspector, folder, scenario, guest):
        self.folder, self.guest = folder / f"guest-{guest}", guest
        self.inspector = inspector
        self.timeline = Timeline(scenario, guest)
        self.start_ns = scenario["start_ns"]
        self.checked, self.errors = Counter(), Counter()
        self.breaches, self.dropouts, self.recoveries = [], [], []
        self.gaps, self.disrupted, self.crossings, self.bounded = [], [], [], []
        self.known = Counter()  # Breaches that are open bugs, by their names in journal/bugs.
        self.not_judged = Counter()
        self.last_called = {}  # By the end of a gap, when its last reading was asked for.
        self.seen_by, self.epochs = defaultdict(list), defaultdict(list)
        self.gaps_by = defaultdict(list)  # By thread, with none left out.
        self.out_of_phase, self.signals, self.lockings = [], [], []  # Of the loop under `cotime run`.
        self.readers = ["first", "nobody-a"] if "light" in self.lines("confined") else list(READERS)
        self.readers += ["python", "run"] * ("scripted" in self.lines("confined"))
        self.readers += ["cycle"] * ("racing" in self.lines("confined"))
        self.markers = [event for event in self.timeline.markers() if event.get("marker", True)]
        self.by_hand, self.waits_for_launches = "alive" in scenario, scenario.get("packaged")
        self.leavings = defaultdict(list)  # By thread: the last SYNCED reading, and the gap after it.
        self.largest = Counter()
        self.steering_limit = scenario.get("steering_limit_ppm")
        self.checked.update(self.lines("confined"))
        self.checked["left_behind"] += self.checked["sealed"]
        for file in self.folder.glob("*.rec"):
            self.thread = file.stem.partition("-")[2]
            self.reader = "cycle" if self.thread.startswith("cycle") else self.thread
            facts = subprocess.run([inspector, file], capture_output=True, text=True, check=True).stdout
            for line in facts.splitlines():
                self.take(*line.split())
        self.gaps, self.seen = merged(self.gaps), merged(sum(self.seen_by.values(), []))
        for line in self.lines("crashes"):
            ns, status = line.split()
            self.check("no_crash", False, self.time(ns), f"an application ended with wait status {status}")
        for launched, at, code, who in scenario.get("refusals", []):
            if who == guest:
                said = f"the agent ended with {code}, {at - launched:.2f} s after its launch"
                self.check("no_crash", self.timeline.may_refuse(launched, at), at, said)
        if self.timeline.setup.get("pauses_are_marked", True):
            self.judge_recovery()
        else:
            self.check("unvouched_is_unbounded", not self.largest["bounded"], 0, "a reading had a bound")
        self.judge_epochs()
        self.judge_dropouts()
        self.judge_ride_through()
        self.judge_swaps()
        self.judge_long_outages()
        self.judge_disruptions()
        self.judge_alarms()
        self.judge_calibration()
        commands.judge(self, scenario)
        self.rounds = herd.rounds_in(self.folder)
        if self.rounds:
            count, at = herd.busiest(self.rounds, 10**8)
            self.check("no_herd", count <= herd.MOST_IN_100_MS, self.time(at), f"{count} rounds in 100 ms")
        else:
            self.not_judged["no_herd"] += 1

    def lines(self, name):
        file = self.folder / name
        return file.read_text().split("\n")[:-1] if file.exists() else []

    def time(self, ns):
        return (int(ns) - self.start_ns) / 1e9

    def check(self, promise, held, at, what, **more):
        self.checked[promise] += 1
        covered = not any(span.touches(at - SLACK, at) for span in self.timeline.spans("rogue"))
        if covered and not held:
            breach = {"promise": promise, "guest": self.guest, "at": round(at, 4), "what": what}
            self.breaches.append(breach | more)

    def take(self, fact, *words):
        if fact == "checked":
            self.checked[words[0]] += int(words[1])
        elif fact == "breach":
            self.take_breach(words[0], self.time(words[1]), self.time(words[2]), *map(int, words[3:]))
        elif fact == "gap":
            self.take_gap(*map(self.time, words[:3]), words[0] != "0")
            self.last_called[self.time(words[2])] = self.time(words[4])
        elif fact == "seen":
            self.seen_by[self.reader].append(Span(*map(self.time, words)))
        elif fact == "disrupted" and not self.is_parted_observer(self.time(words[1])):
            self.disrupted.append(Span(*map(self.time, words)))
        elif fact == "epoch":
            change = Span(*map(self.time, words[1:]))
            if self.is_parted_observer(change.until):
                return  # The members tell of any epoch that has really begun.
            boots = sum(boot.until <= change.until for boot in self.timeline.boots)
            # An id may come again after a reboot, and a private one each time that there is a cause.
            spell = change.until if -2**48 <= int(words[0]) < 0 else None
            self.epochs[boots, words[0], spell].append(change)
        elif fact == "overlooked":
            self.take_overlooked(*map(self.time, words))
        elif fact == "undisturbed":
            self.take_undisturbed(*map(self.time, words))
        elif fact == "signalled":
            self.signals.append(Span(*map(self.time, words)))
        elif fact == "locked":
            self.lockings.append(Span(self.time(words[0]), self.time(words[0])))
        elif fact == "stood":
            self.take_stand(*map(self.time, words))
        elif fact == "rebounded" and self.thread == "sealed":
            self.take_rebound(self.time(words[0]))
        elif fact == "error":
            self.errors[int(words[0])] += int(words[1])
        elif fact in ("certain", "leap", "bounded"):
            self.largest[fact] = max(self.largest[fact], int(words[0]))

    def is_parted_observer(self, at):
        """From a disruption until its clock has a bound again, an observer is in an epoch of its own."""
        timeline = self.timeline
        observes = self.thread.startswith(OBSERVERS) and "unprivileged" in self.lines("confined")
        causes = timeline.disruptions + timeline.spans("mark")
        return observes and any(s.at - SLACK <= at <= timeline.after_free(s.until, 3) for s in causes)

    def cut_off(self, at):
        """Whether a file has been lost, and this thread cannot have opened the new page yet."""
        timeline, losses = self.timeline, []
        if self.thread == "sealed":
            losses = timeline.since_boot(timeline.lost_files)
        elif self.thread == "starved":
            losses = [Span(s.at, timeline.after_free(s.until, STARVING_PERIOD)) for s in timeline.lost_files]
        return any(span.touches(at - SLACK, at) for span in losses)

    def take_gap(self, last_synced, first, last, was_synced):
        self.gaps_by[self.thread].append(Span(first, last))
        lost = any(span.touches(first - SLACK, last) for span in self.timeline.lost_files)
        if self.thread == "starved" and lost:  # It cannot open the new page until its starving ends.
            into = (self.start_ns / 1e9 + last) % STARVING_PERIOD
            last = max(first, last - into) if into < STARVES + SLACK else last
        if not (self.thread == "sealed" and self.cut_off(last)):
            self.gaps.append(Span(first, last))
            self.leavings[self.thread] += [(last_synced, Span(first, last))] * was_synced

    def take_undisturbed(self, first, last):
        """The real counter runs on, so a handle that is blind to markers would give no wrong reading here."""
        self.bounded.append((self.thread, Span(first, last)))
        for event in self.markers:
            if first < event["at"] < last + 1:
                missed = event["until"] + SLACK * (not self.by_hand) < last
                self.check("marker_seen", not missed, event["until"], f"{self.thread}: it kept its bound")

    def take_rebound(self, at):
        """Only a new timescale begins an epoch on the same page."""
        timeline = self.timeline
        booted = max(boot.until for boot in timeline.boots if boot.until <= at)
        cuts = timeline.cuts("region")  # The page may live on after those.
        same_page = not any(booted < s.at and s.until < at and s not in cuts for s in timeline.lost_files)
        moved = any(span.at <= at <= timeline.after_free(span.until, 3) for span in timeline.new_timescales)
        said = "sealed: a bound in a later epoch, though it cannot have opened a new page"
        self.check("left_behind", same_page and moved, at, said)

    def judge_alarms(self):
        """Its notice is in the folder of regions, and is lost with that."""
        for event in (event for event in self.timeline.events if "held" in event and "lifting" in event):
            losses = [span.at for span in self.timeline.lost_folders if span.until >= event["at"]]
            at, until = event["held"], min([event["lifting"], *losses])
            if at < until:
                bounded = [(thread, span) for thread, span in self.bounded if span.touches(at, until)]
                self.check("alarm_holds", not bounded, at, f"a bound while the alarm was held: {bounded[:1]}")

    def take_overlooked(self, last_before, called, late_until):
        """A wait counts disruptions from its own first reading. If one comes before that, the wait starts
        unbounded and is UNTRUSTED all the same, unless the thread is held up there until the recovery."""
        before_call = called - last_before > 0.001 and any(
            span.touches(last_before - SLACK, called) for span in self.timeline.disruptions)
        # The recorder cannot see on which side of that reading a pause has stopped it.
        in_call = any(
            span.touches(called - SLACK, late_until) and late_until - called > (span.until - span.at) / 2
            for span in self.timeline.spans("pause"))
        self.check("waits", before_call or in_call, called,
                   f"{self.thread}: a disruption during the wait was trusted")

    def take_stand(self, at, until):
        timeline = self.timeline
        if self.thread == "sealed":
            end = min(until, timeline.raises_old_ceiling_until(at))
            most = STANDS_BEHIND if self.cut_off(at) or self.cut_off(end) else STANDS
        else:
            end, most = until, STANDS_BEHIND if self.cut_off(at) else STANDS
        ran = timeline.agent_ran(at + SLACK, end)
        self.check("runs_on", ran <= most, at, f"{self.thread}: one time for {until - at:.2f} s")

    def take_breach(self, promise, at, until, count, worst_ns):
        timeline = self.timeline
        if promise in ("utc", "from_utc") or self.thread == "event-loop":
            if any(s.at <= at and until <= s.until + WALL_STEP_NOTICED for s in self.unseen_steps()):
                return
        if promise == "no_leap_ahead":
            now = [span for span in merged(timeline.hindrances) if span.touches(at - SLACK, at)]
            missed = timeline.may_have_missed()
            leaps = [e for e in missed if any(span.touches(e["at"], e["until"]) for span in now)]
            leapt_ns = sum(max(event.get("jump_ns", 0), 0) for event in leaps)
            if leapt_ns and worst_ns <= leapt_ns:
                return
        if promise == "below_observer":
            if any(e["at"] <= at and until <= timeline.after_free(e["until"], 3) for e in timeline.undated()):
                return
            promise = "never_backwards"
        if promise == "no_system_call" and self.looked_for_its_files(at, until, count):
            return
        if promise == "comes_back":  # From a private epoch, to a region that was made whole again.
            cuts = timeline.cuts("region")
            # A member that doubted its files stands with the others again, once a marker has reached them.
            marked = any(event["at"] <= at and until <= event["until"] + 1 for event in self.markers)
            if self.is_parted_observer(at) or marked and any(s.touches(at, at) for s in timeline.orphaned):
                return
            if any(cut.at <= at and until <= timeline.after_free(cut.until, 3) for cut in cuts):
                return
            promise = "fields"
        if promise == "starts_set" and any(s.at <= at and until <= s.until for s in timeline.fresh_starts()):
            return
        if promise == "no_overshoot":
            unclean = any(span.touches(at - SLACK, until) for span in timeline.unclean)
            if unclean or worst_ns <= timeline.least_hidden_ns(at) / 2:
                return
        what = f"{self.thread}: {count} readings in {until - at:.4f} s, up to {worst_ns} ns past the limit"
        if promise == "own_order":
            self.check("never_backwards", False, at, what)
        elif promise == "run_phase":
            self.out_of_phase.append(Span(at, until, what))
        elif promise in ("order_across_epochs", "order_on_parting"):
            self.crossings.append((at, what, promise, worst_ns <= timeline.most_disorder_ns(until)))
        else:
            self.check("stays_set" if promise == "starts_set" else promise, False, at, what)

    def looked_for_its_files(self, at, until, count):
        """A handle does so four times a second, once neither agent nor daemon writes to them."""
        timeline = self.timeline

        def covers(spans):
            longer = merged(Span(span.at, timeline.after_free(span.until, 1)) for span in spans)
            return any(span.at <= at and until <= span.until for span in longer)

        def left_on(losses):
            """Only a handle that cannot follow stays on lost files, and only until their bound lapses."""
            return self.thread == "sealed" and any(
                lost.at <= at < boot.until and until <= lost.until + MAX_UNCHECKED
                for lost, boot in zip(losses, timeline.since_boot(losses)))

        host, agent = ([span for span in timeline.outages if span.what == who] for who in ("host", "agent"))
        # One that may not look stays on a region that was lost while both were away.
        left = [lost for lost in timeline.lost_regions
                if all(any(lost.touches(span.at, span.until) for span in away) for away in (host, agent))]
        silent = left_on(left) or (covers(host) and covers(agent + timeline.pauses))
        # A page that was lost with no agent is silent too, whatever the next agent does.
        orphaned = covers(host) and left_on(timeline.orphaned)
        return (silent or orphaned) and count <= 4 * (until - at) + 2

    def unseen_steps(self):
        """With a declared limit, only a running daemon can tell of a step of the system clock."""
        away = [span for span in self.timeline.outages if span.what == "host"] + self.timeline.lost_regions
        for step in self.timeline.spans("wall_step"):
            spans = merged([step, *(Span(at, until + SLACK) for at, until, _ in away if self.steering_limit)])
            yield Span(step.at, next(span.until for span in spans if span.touches(step.at, step.at)))

    def judge_epochs(self):
        """Only a lost page or region begins one, or a new timescale."""
        timeline = self.timeline

        def follows(change, losses):
            return any(change.touches(at, timeline.after_free(until, 3)) for at, until, _ in losses)

        births = [min(changes, key=lambda change: change.until) for changes in self.epochs.values()]
        for birth in (birth for birth in births if birth.until < timeline.end):  # Then all is deleted.
            said = "a new epoch, though nothing was lost"
            causes = timeline.lost_files + timeline.new_timescales
            self.check("epoch_stays", follows(birth, causes), birth.until, said)
        # Only the other handle knew what it had read, if no file that saw it is left. A cut may also
        # erase it before this handle has looked, and that one then says so by a private epoch.
        cuts = timeline.cuts("page") + timeline.cuts("region")
        for at, what, promise, is_small in self.crossings:
            earlier = (birth for birth in births if birth.until <= at)
            birth = max(earlier, key=lambda birth: birth.until, default=Span(at, at))
            losses = timeline.without_witness() + cuts * (promise == "order_on_parting")
            if is_small and follows(birth, losses):
                self.known["handles-disagree-after-a-loss"] += 1
            else:
                self.check("order_across_epochs", False, at, what)

    def judge_recovery(self):
        """A reader that is silent, or cannot open the clock, is not SYNCED. A SYNCED must last 1 s."""
        loading = [Span(max((boot.at for boot in self.timeline.boots if boot.at < ready), default=0), ready)
                   for ready in map(self.time, self.lines("interpreter"))]  # Python takes seconds to start.
        seen = (self.seen_by[name] + loading * (name in ("python", "run")) for name in self.readers)
        silences = [span for spans in seen for span in outside(spans, self.timeline.end)]
        if "light" in self.lines("confined"):  # Among 64 guests to a core, a reader may wait so long for it.
            silences = [span for span in silences if span.until - span.at > 1]
        gaps = merged(self.gaps + silences)
        waits = [span for span in self.timeline.hindrances if span.what == "forward jump"]
        for gap in merged(self.gaps):
            if any(gap.touches(wait.at, wait.until) and gap.until - wait.at > 3 for wait in waits):
                self.known["undated-leap-takes-twice-its-length"] += 1
        for free in self.timeline.free:
            recovered = free.at
            for gap in (gap for gap in gaps if gap.touches(free.at, free.until)):
                until = min(gap.until, free.until)
                if gap.at - recovered < 1:
                    recovered = until
                elif (out := until - gap.at) > 3:
                    self.check("recovery_3s", False, gap.at, f"not SYNCED for {out:.2f} s", late_s=out - 3)
            took = recovered - free.at
            if recovered < free.until or took > 3:
                said = f"no lasting SYNCED for {took:.2f} s"
                self.check("recovery_3s", took <= 3, free.at, said, late_s=took - 3)
                self.recoveries.append((round(took, 3), round(free.at, 2)))

    def judge_dropouts(self):
        """Leavings of SYNCED that no boot, pause, long outage or lack of clean samples accounts for."""
        timeline = self.timeline
        owed = self.owed_outages()
        causes = [span for span in timeline.hindrances + timeline.withdrawals if span not in owed]
        for leavings in self.leavings.values():
            unexplained = [
                (round(gap.at, 3), round(gap.until - gap.at, 3))
                for last_synced, gap in leavings
                if not any(span.touches(last_synced - SLACK, gap.at) for span in causes)
            ]
            self.dropouts = max(self.dropouts, unexplained, key=len)
        # By hand no delay is injected, so there is no other cause. A busy host is none.
        away = timeline.outages + [span for span in timeline.pauses if span.until - span.at > RIDE_THROUGH]
        away = [span for span in away if span in causes]
        for thread, leavings in self.leavings.items() if self.by_hand else []:
            for last_synced, gap in leavings:
                # Only a SYNCED from before a program's return can be about to end.
                entered = max((each.until for _, each in leavings if each.until < last_synced), default=0)
                renewals = [Span(at, until + RENEWED) for at, until, _ in away if entered <= until + SLACK]
                said = f"{thread}: not SYNCED for {gap.until - gap.at:.3f} s, with nothing in the way"
                cause = any(span.touches(last_synced - SLACK, gap.at) for span in causes + renewals)
                self.check("stays_synced", cause, gap.at, said)

    def owed_outages(self):
        """Those of at most 400 ms that come alone, after a whole second of SYNCED with nothing in the way."""
        timeline = self.timeline
        return [
            outage
            for outage in timeline.outages
            if outage.until - outage.at <= RIDE_THROUGH + 1e-6
            and not any(gap.touches(outage.at - 1, outage.at) for gap in self.gaps)
            and not any(
                other is not outage and other.touches(outage.at - 1 - SLACK, outage.until + SLACK)
                for other in timeline.hindrances + timeline.withdrawals + timeline.spans("gaps")
            )
        ]

    def judge_ride_through(self):
        """For 400 ms from the outage's start, or until a pause, a boot or a lost file."""
        for at, until, what in self.owed_outages():
            end = min([at + RIDE_THROUGH, *(span.at for span in self.timeline.disruptions if span.at > at)])
            left = [gap.at - at for gap in self.gaps if gap.touches(at, end)]
            said = f"left SYNCED {min(left, default=0):.3f} s into {until - at:.3f} s without the {what}"
            self.check("ride_through", not left, at, said)

    def judge_swaps(self):
        """A change of release that comes alone costs no dropout, however long it takes."""
        swaps = self.timeline.spans("swap")
        others = [span for span in self.timeline.hindrances if span not in swaps]
        for at, until, what in swaps:
            if not any(span.touches(at - 4, until + RENEWED) for span in others):
                left = any(gap.touches(at, until + RENEWED) for gap in self.gaps)
                self.check("live_upgrade", not left, at, f"left SYNCED as the {what} changed its release")

    def judge_long_outages(self):
        """A shared oscillator lasts in step with its evidence, and never past `max_unchecked_s`."""
        timeline = self.timeline
        voiding = [s for s in timeline.hindrances + timeline.withdrawals if s not in timeline.outages]
        for at, until, _ in merged(timeline.outages):
            setup = timeline.setup_at(at)
            longest = setup.get("max_unchecked_s", MAX_UNCHECKED)
            if until - at > longest + 1 and any(span.touches(until - 0.5, until) for span in self.seen):
                due = at + longest + 2 * SLACK
                left = any(gap.at <= due and gap.until > until - SLACK for gap in self.gaps)
                stopped = any(span.touches(at + longest - SLACK, until) for span in timeline.disruptions)
                self.check("max_unchecked", left or stopped, at, f"SYNCED for over {longest} s with no help")
            if setup.get("oscillator") != "shared" or "envelope_step_ppm" in setup or timeline.has_delays:
                continue
            # Evidence runs from the first SYNCED after the last thing that voided it.
            since = max(span.until for span in voiding + self.gaps if span.at < at)
            since = max([since, *(span.until for span in timeline.outages if span.at <= since + 1 < at + 1
                                  and span.at < at)])
            end = min([until, at + SHARED_RIDE * (at - since), at + longest - 2 * SLACK]
                      + [span.at - SLACK for span in timeline.disruptions if span.at >= at - SLACK])
            if end - at > RIDE_THROUGH:
                left = [gap.at - at for gap in self.gaps if gap.touches(at, end)]
                said = f"left SYNCED {min(left, default=0):.2f} s into an outage, after {at - since:.2f} s"
                self.check("shared_ride_through", not left, at, said)

    def judge_disruptions(self):
        timeline = self.timeline
        for event in timeline.markers():
            at, until = event["at"], event["until"]
            others = [span for span in timeline.boots + timeline.pauses if span.touches(at - 1, until + 1)]
            watched = any(span.touches(at - 1, at - SLACK) for span in self.seen) and until < timeline.end - 1
            if len(others) == 1 and watched:
                since = at if event.get("marked") else until
                # A handle whose page is cut has left its epoch, and counts again only as it comes back.
                due = max([until + 1, *(cut.until for cut in timeline.cuts("page") if cut.touches(at, at))])
                rose = any(span.touches(since, due) for span in self.disrupted)
                self.check("disruptions_rise", rose, until, "the count of disruptions did not rise")

    def judge_calibration(self):
        def both_harmed(at, asked, until):
            """Errors that have passed may have kept a copy from being made, but hide none."""
            lasts = any(timeline.harmed(side, at, until, errors_from=asked - 3) for side in ("guest", "host"))
            return lasts and all(timeline.harmed(side, at, until) for side in ("guest", "host"))

        timeline = self.timeline
        kills = merged(timeline.boots + timeline.agent_ends)
        lives = outside(kills, timeline.end + 1)
        acknowledged, values = [], {}
        for line in self.lines("calibration"):
            verb, before, after, code, output = line.split(" ", 4)
            at, until, code = self.time(before), self.time(after), int(code)
            self.check("no_crash", code in (0, 1, 3, -9, -15), at, f"{verb} ended with {code}: {output}")
            if code != 0 and (verb, code) != ("show", 1):
                continue
            record = json.loads(output) if code == 0 else {"version": 0}
            version, value = record["version"], (record.get("frequency_ppb"), record.get("asymmetry_ns"))
            if acknowledged:
                saved, last = acknowledged[-1]
                least = last + (verb == "save")
                kept = version >= least and values.get(version, value) == value
                if not kept and both_harmed(saved.at, at, until):
                    acknowledged, values, kept = [], {}, True
                self.check("calibration_durable", kept, at, f"after version {last}, {verb} gave {output}")
            values[version] = value

            # A kill may land late, and until then the old agent answers.
            late = any(kill.at <= at <= kill.at + SLACK for kill in kills)
            life = next((life for life in lives if life.at < at and until < life.until and not late), None)
            earlier = [each for each in acknowledged if life and each[0].until < life.at]
            if self.waits_for_launches and earlier:  # A new agent may save before the last is launched.
                killed = max(kill.at for kill in kills if kill.at <= life.at)
                earlier = [each for each in earlier if each[0].at < killed]
            # A new agent's first save has a higher version whatever it found, so only this may show a loss.
            if earlier and code == 0 and not both_harmed(earlier[-1][0].at, life.at, until):
                used = record["started_from"] >= earlier[-1][1]
                self.check("calibration_used", used, at, f"after version {earlier[-1][1]}: {output}")
            if verb == "save":
                acknowledged.append((Span(at, until), version))
                self.checked["acknowledgements"] += 1

    def error_ns(self, share):
        left = share * self.errors.total()
        for ns, count in sorted(self.errors.items()):
            left -= count
            if left <= 0:
                return ns
        return 0

    def figures(self):
        left = merged(gap for leavings in self.leavings.values() for _, gap in leavings)
        return {
            "dropouts": max(map(len, self.leavings.values()), default=0),
            "unexplained_dropouts": len(self.dropouts),
            "outside_synced_s": round(sum(gap.until - gap.at for gap in left), 3),
            "error_p99_ns": self.error_ns(0.99),
            "error_worst_ns": self.error_ns(1),
            "error_certain_ns": self.largest["certain"],
            "leap_ns": self.largest["leap"],
            "recovery_s": max(self.recoveries, default=(0,))[0],
        }


def judge_spread(guests, polls):
    """From 100 ms after each pause or outage, no part of the period may have twice its share of rounds. A
    daemon that does not poll gathers the rounds into its windows on purpose."""
    rounds = sorted(time for guest in guests for time in guest.rounds)
    ends = {span.until: guest for guest in guests for span in guest.timeline.pauses + guest.timeline.outages}
    for end, guest in ends.items():
        at_ns = guest.start_ns + round((end + 0.1) * 1e9)
        if polls and (crowding := herd.crowding(rounds, at_ns, at_ns + 10**8)):
            guest.check("rounds_spread", crowding <= 2, end, f"{crowding:.1f} times as crowded as even")
        else:
            guest.not_judged["rounds_spread"] += 1


def fault_name(event):
    keys = ("what", "side", "fault", "does", "counter")
    keys += ("process",) * (event["kind"] in ("kill", "hang", "swap"))
    ways = [key for key in ("settings", "new_timescale", "stale_s", "vmclock") if key in event]
    ways += ["tools"] * (event.get("tools", 1) > 1)
    return " ".join([event["kind"], *(event[key] for key in keys if key in event), *ways])


def judge(inspector, folder):
    """The folder holds faults.json, which is a scenario plus `start_ns`, and a folder for each guest."""
    scenario = json.loads((folder / "faults.json").read_text())
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        guests = list(pool.map(lambda n: GuestChecks(inspector, folder, scenario, n),
                               range(scenario["guests"])))
    judge_spread(guests, polls=scenario.get("host_mode") == "poll")
    if "signs_of_life" in scenario:
        commands.judge_signs_of_life(guests[0], scenario["signs_of_life"])
    figures = [guest.figures() for guest in guests]
    breaches = [breach for guest in guests for breach in guest.breaches] + [
        {"promise": "no_crash", "guest": None, "at": at, "what": what}
        for at, what in scenario.get("crashes", [])
    ]
    needy = [span for guest in guests for span in guest.timeline.refusals]
    breaches += [
        {"promise": "no_crash", "guest": None, "at": at, "what": f"the daemon ended with {code}"}
        for _, at, code, who in scenario.get("refusals", [])
        if who is None and not any(span.touches(at - 1, at) for span in needy)
    ]
    breaches += [
        {"promise": "keeps_to_cores", "guest": None, "at": at, "what": what}
        for what, at in scenario.get("strays", {}).items()
    ]
    looks = Counter(keeps_to_cores=scenario.get("looks_at_cores", 0))
    return {
        "checked": dict(sum((guest.checked for guest in guests), looks)),
        "not_judged": dict(sum((guest.not_judged for guest in guests), Counter())),
        "faults": dict(Counter(fault_name(event) for event in occurrences(scenario))),
        "breaches": sorted(breaches, key=lambda breach: breach["at"]),
        "known_bugs": dict(sum((guest.known for guest in guests), Counter())),
        "worst": {key: max((each[key], n) for n, each in enumerate(figures)) for key in figures[0]},
        "guests": [
            {
                **figures[guest.guest],
                "dropout_spans": guest.dropouts,
                "slowest_recoveries": sorted(guest.recoveries)[-3:],
                "gaps": [(round(gap.at, 3), round(gap.until, 3)) for gap in guest.gaps],
            }
            for guest in guests
        ],
    }
