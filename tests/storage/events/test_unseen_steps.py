"""Steps of the system clock while nobody keeps the record."""

import random
import shutil
import time

from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for
from test_all_clear import Shop
from test_audit import SECOND


@known_bug("two-unseen-steps-hide-a-pass")
def test_a_pass_between_two_steps_that_no_agent_saw_is_not_good(plant):
    shop = Shop(plant, random.Random(0))
    time.sleep(5)
    plant.agents["steady"].terminate()
    plant.agents["steady"].wait()
    stopped = shop.now()
    earlier = len(list(shop.readings("steady")))
    shop.step(-3 * SECOND)
    plant.on_host("mark", "steady")
    time.sleep(1.5)  # For the daemon's next look.
    reading = next(reading for reading in list(shop.readings("steady"))[earlier:] if not reading.is_clean)
    place = "--state", plant.folder / "steady"
    assert not any(shop.all_clears("steady", *reading[:2], place))
    shop.step(3 * SECOND)
    answers = shop.all_clears("steady", *reading[:2], place)
    # The time that came twice goes by its first pass, and no later time is good.
    assert not any(shop.all_clears("steady", stopped, shop.now(), place))
    time.sleep(1.5)
    for on_host in shop.places_of("steady")[:2]:  # The daemon ran, and saw both steps.
        assert not any(shop.all_clears("steady", *reading[:2], on_host))
    with the_bug():
        assert not any(answers)


@known_bug("reboot-repeats-unwatched-dates")
def test_a_dropout_after_the_daemons_last_look_is_not_good_once_a_reboot_repeats_its_date(plant):
    def drop_out():
        earlier = len(shop.readings("steady"))
        plant.on_host("mark", "steady")
        return wait_for(lambda: [one for one in shop.readings("steady")[earlier:] if not one.is_clean], 20,
                        "dropout")[0]

    def is_cleared(reading):
        return any(shop.all_clears("steady", reading.before, reading.after, ("--state", shop.state)))

    shop = Shop(plant, random.Random(0))
    wait_for(lambda: shop.readings("steady"), 20, "readings")
    watched = drop_out()
    plant.wait_until("steady", "SYNCED")
    plant.daemon.terminate()
    plant.daemon.wait()
    time.sleep(1)
    unwatched = drop_out()
    for process in shop.applications["steady"], plant.agents["steady"]:
        plant.kill(process)
    for file in *plant.regions.iterdir(), *plant.folder.glob("steady.clock*"):
        file.unlink()
    shutil.rmtree(plant.folder / "steady")
    assert not is_cleared(unwatched)

    # A time namespace gives the daemon another boot, whose uptime starts again.
    shop.step(unwatched.before - 10 * SECOND - shop.now())
    uptime_s = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    plant.start("unshare", "--user", "--map-current-user", "--time", f"--boottime=-{uptime_s}",
                PREFIX / "bin/cotime-host", "--regions", plant.regions, "--state", shop.state,
                "--metrics", "off", env=shop.env)
    plant.boot("steady", env=shop.env)
    wait_for(lambda: shop.now() > unwatched.after + SECOND, 20, "second pass")
    assert not is_cleared(watched)
    is_wrong = is_cleared(unwatched)
    with the_bug():
        assert not is_wrong
