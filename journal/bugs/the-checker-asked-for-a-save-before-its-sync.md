# The checker asked to be shown a save whose event was not yet durable

**How it showed.** In one round of the fault tests on a busy disk, two failed with `superstep 1 is not on two hosts`. `layout` had answered with no save, 8 and 194 ms after the time of the first `saved` event.

**Cause.** The checker was wrong. An event has the time at which it was drafted, and [a save is shown only once that event is durable](a-save-was-shown-but-never-logged.md). The checker took an answer from in between for a save that had been given up.

**Fix.** An answer with no save counts once any earlier answer has shown the save, or a client has read an event from a later batch of the history. Without either sign it counts 10 s after a client has read the event, or after a fault that was dealt to the disk has ended. What a loss may cost is still judged from the event's own time.

The strict judge had the same flaw in B2. It takes the same signs, allows 5 s, and lets no fault extend that. Until then it holds the answer to the save before. It also used to pass an answer with no holders at all.

**Test.** `test_the_first_save_must_be_shown_once_its_event_is_durable`, `test_a_sync_excuses_an_unshown_save_only_for_a_while` and `test_the_first_save_must_be_shown_once_it_can_be`.
