"""Opens a page in headless Chromium, and runs a script in it."""

import html
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from .processes import PATIENCE_S

_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
--disable-component-update --disable-sync --hide-scrollbars --enable-logging=stderr""".split()

_PROBE = """<script>document.body.replaceChildren(Object.assign(document.createElement("pre"),
{{id: "answer", textContent: JSON.stringify((() => {{ {script} }})())}}));</script></body>"""


def _chromium(page, *options):
    """Fails if the page says anything to the console, as an error or a blocked request does."""
    sandbox = ["--no-sandbox"] if os.geteuid() == 0 else []  # Root cannot have one.
    program = shutil.which("chromium")
    assert program, "chromium is not on the PATH"
    profile = f"--user-data-dir={page.parent}/profile"
    command = [program, *_FLAGS, *sandbox, profile, *options, page.as_uri()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=True)
    console = [line for line in result.stderr.splitlines() if ":CONSOLE" in line]
    assert not console, console
    return result.stdout


def evaluate(page, script, width=1200):
    """What the body of a JavaScript function returns, once the page's own scripts have run."""
    before, _, after = Path(page).read_text().rpartition("</body>")
    probed = Path(page).with_suffix(".probed.html")
    probed.write_text(before + _PROBE.format(script=script) + after)
    dom = _chromium(probed, f"--window-size={width},900", "--dump-dom")
    return json.loads(html.unescape(re.search(r'<pre id="answer">(.*)</pre>', dom, re.DOTALL)[1]))
