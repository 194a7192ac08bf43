"""What the demos have in common. Each plays a story, and compares its digest with a fixed run's."""

import signal
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))
from harness import Job  # noqa: E402


def say(line=""):
    sys.stdout.write(line + "\n")  # One write, since two threads may print.
    sys.stdout.flush()


def tell(play, what, **job_options):
    """`play` takes a job to its end, and returns a command that must give the same digest."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that everything is taken down.
    try:
        digest, reference = _digests(play, job_options)
    except KeyboardInterrupt:
        sys.exit(130)
    except AssertionError as error:
        sys.exit(f"The demo failed: {error}")
    say(f"  digest {digest}  {what}")
    say(f"  digest {reference}  at a fixed size")
    if digest != reference:
        sys.exit("The digests differ.")
    say("The digests are equal.")


def _digests(play, job_options):
    with tempfile.TemporaryDirectory(prefix="bellows-demo-") as folder:
        with Job(Path(folder) / "malleable") as job:
            command = play(job)
            digest = job.digest()
        say("\nThe same job again, on 2 nodes that never change, at full speed...")
        with Job(Path(folder) / "fixed") as fixed:
            fixed.run(2, command, **job_options)
            return digest, fixed.digest()
