# A node that joined again brought back copies that nobody had checked

**How it showed.** By reading the code, and then in the simulator: a node that was cut off during a drain came back with copies of its shadows. No wrong answer was seen.

**Cause.** A drain's save is made from shadows before they have been compared with their owners, and is dropped if the drain is given up. A node that was put out missed that order.
Had its shadow been wrong, and had the job then saved the same superstep again, a later recovery could have taken the wrong copy.

**Fix.** A node that joins again drops the save under way, if it had not heard of that drain's switch.

**Test.** `Absentees.CopiesOfShadowsThatWereNeverCheckedAreNotBroughtBack`.
