# A newcomer whose kernel threw held up releases, and had the job suspended

**How it showed.** A granted node lacked a licence, so the kernel threw there. It was tried again and again, and never retired. A healthy node that was then asked for
went after 157 s, when the job was suspended as "impure".

**Cause.** A shadow that threw only aborted its resize. Each abort doubled a pause on all planning, up to 300 s, and drains obeyed it too.

**Fix.** A newcomer whose shadow throws is put on trial, as if it had crashed, and is retired once the owner has got through that superstep. No pause puts a drain off for more than 5 s.

**Test.** `Dispute.NewcomersWhoseShadowsThrowAreRetiredAndHoldUpNoRelease`.
