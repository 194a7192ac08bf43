# Kestrel fitted dead channels, a shot out of earshot, and shots of one trace

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. Channels of zeros with no mark moved the true model by 184 m/s. One shot whose wave had hardly arrived moved it by 467. Shots of one trace had a misfit of 1e-16 for any model, and the updates followed the rounding errors.

**Cause.** Every trace was believed, and every shot was scaled to the same energy, whatever it held. A shot's own signature fits one trace exactly.

**Fix.** A trace counts only if something in it stands out from its noise, and it is not far fainter than its shot's others.
An independent tester found that our first test of this refused traces with hum or a bias, and passed dead ones with padding: [what it became](../kestrel-awkward-surveys.md#which-traces-count).
A shot needs traces from two places, and counts by how strongly it is heard. The job prints what it leaves out, and a survey of which nothing is left is refused. So is one that lies deep in the sponge, which muffles it.

**Test.** `test_a_dead_channel_is_as_good_as_none`, `test_hum_and_bias_do_not_make_a_channel_dead`, `test_a_shot_out_of_earshot_has_no_say_and_is_named` and `test_a_survey_that_fits_any_model_is_refused_but_can_be_modelled`.
