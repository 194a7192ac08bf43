# A silent rack took two or three failure timeouts to find

**How it showed.** 32 of 128 nodes were stopped at once. The rollback came after 22 to 33 s, where one node takes 11.

**Cause.** A node is accused by its neighbours in the tree, or by one whose faces do not get through. If its parent went with it, and no faces were under way, it had no accuser until the tree was rebuilt. Only a suspect's host was asked along with it.

**Fix.** The rule holds for each failure domain: the rack, and then the host. If none of its nodes answers while most of the job does, they are put out together.

**Test.** `Everyday.ASilentRackIsFoundInOneTimeout`.
