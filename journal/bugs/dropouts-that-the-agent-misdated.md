# The agent's dates left out readings that were not SYNCED

**Found by** the author of `cotime audit`. One part showed in a test that holds its answer against an application's readings, and two on reading the code for what "good" would rest on.

**How it showed.** A guest's page was cut short while its agent was dead. The application left SYNCED at once, but the dropout was dated up to 1 s later, when the next agent found the loss or the old margin ran out.
An early form of the audit called 2,447 such readings good. In another run it called three readings good at the end of a dropout; the second cause below would explain them, and they have not come back.

**Causes.** The manual says that a dropout runs from the last moment known to be SYNCED until the next. Three paths in src/agent/statistics.cpp did not keep to that.

| path | it did | it now does |
|---|---|---|
| A lost page | Began at the round that found it, or at the margin's end | Begins at the last round that had the page, as a disruption does |
| The end of any dropout | Was the model's own date, although readers get a model 262 µs later, or much later if the agent is held up. A margin that ran out in between was not counted | Is when the model comes into force |
| An agent that died between publishing and reporting | The next one saw a model that was not SYNCED, and took its dropout for counted | It counts one if the last report said SYNCED |

**A wrong first try.** Judging the old model at the later moment counted two dropouts where the new model had run out by then too. That is common, since a margin of whole seconds ends on a round. tests/tools/cli/test_events.py failed with it.

**The cost.** A page that is deleted while no agent runs may do its readers no harm until the next agent comes. Its dropout now takes in all that time, since nobody can tell.

An agent of 0.5.0 still dates these wrongly. So the host's record never calls the time before its dropouts good, unless they are pauses.

**Tests.** In tests/agent/statistics_test.cpp: `ALostPageIsDatedFromTheLastRoundThatHadIt`, `ADropoutLastsUntilReadersGetTheModelThatEndsIt`, `AModelThatHasRunOutWhenReadersGetItMakesOneDropout` and `CountsADropoutThatTheLastAgentHadNoTimeToReport`.
