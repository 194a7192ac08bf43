# Kestrel's scripts lost a model's place, and failed on a SEG-Y line

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. `models.py` wrote a model that began at -300 m as if at 0, and `plot.py` died of a 2-D line that Kestrel reads. Kestrel itself laid an export of the velocity alone at 10 m and 0,0,0.

**Cause.** Where a file had no coordinates, `models.py` took 10 m and 0,0,0 in silence. Both scripts let segyio infer a cube, which ignores coordinates. Kestrel knew an export by its other fields.

**Fix.** Exports have coordinates, and for any other file `models.py` asks. A job that was carried over has none, so Kestrel knows its export by the attributes, and asks too. The scripts lay SEG-Y out by its coordinates, as Kestrel does.

**Test.** `test_the_scripts_lay_out_segy_as_kestrel_does`, `test_segy_keeps_a_place_on_the_map`, `test_its_export_is_asked_where_it_lies` and `test_so_does_its_copy_in_segy`.
