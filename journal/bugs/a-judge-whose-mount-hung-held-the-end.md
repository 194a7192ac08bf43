# A node whose mount hung kept a finished job from ending

**How it showed.** In the simulator, a job wrote its last checkpoint again and again, and warned that it "cannot finish before its last audit". Nothing was lost.

**Cause.** A node that had died had left a specimen on disk, and the node that was to judge it could no longer read. A judge is waited for as long as it takes,
since its kernel may be long. And as a job ends, only the coordinator's mount was put on trial.

**Fix.** A judge's read counts as a use of the shared disk, so a hang is noticed, and its mount is tried like the coordinator's. One that fails is named sick, and another node judges.

**Test.** `Dispute.AJudgeWhoseMountHangsDoesNotKeepTheJobFromFinishing`.
