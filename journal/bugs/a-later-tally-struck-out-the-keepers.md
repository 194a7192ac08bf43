# A sound save was shown with one copy

**How it showed.** Found by the simulator, in the fresh seed 1000500780. A save was reported just as a grow changed the tree. Clients were then shown one holder for its tiles, though each had two. Nothing was lost.

**Cause.** The catalog took each tally's word. One that vouched for the owners alone came after one that vouched for the keepers too, most likely by the tree's other shape, and struck the keepers out for good.

**Fix.** Once a tally has vouched for the keepers, no other changes the catalog for that save. A node that loses a copy says so in an inventory, as before.

**Test.** `sim_fresh_1000500780`, which fails with this one condition taken out.
