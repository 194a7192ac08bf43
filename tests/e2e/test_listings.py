"""A folder that main() lists is held fixed, as a small input is."""

import os
from pathlib import Path

import pytest
from test_fence import digest_alone, home, trespasser  # noqa: F401


@pytest.mark.parametrize(
    "language, where, habit",
    [("c++", "main", habit) for habit in ("iterator", "scandir", "glob", "child-lists")]
    + [("c++", "late-kernel", "iterator"), ("c++", "loop", "glob")]
    + [("python", "main", "n = len(os.listdir('old'))")],
)
def test_the_program_finds_what_was_there_at_create(job, language, where, habit):
    for name in "bcdef":
        Path("old", name).touch()
    command = trespasser(where, habit, language)
    expected = digest_alone(command)
    job.create(2, command)
    for name in "ac":
        Path("old", name).unlink()
    Path("old/z").touch()
    job.run(2)
    assert job.digest() == expected != digest_alone(command)


def test_amend_takes_the_listing_anew(job):
    command = trespasser("main", "glob")
    job.create(1, command)
    Path("old/b").touch()
    job.command("amend", "--", *command)
    job.run(1)
    assert job.digest() == digest_alone(command)


def test_a_node_is_refused_if_a_link_leads_to_another_folder(job):
    os.rename("old", "first")
    os.mkdir("second")
    os.symlink("first", "old")
    job.create(1, trespasser("main", "glob"))
    os.unlink("old")
    os.symlink("second", "old")
    assert f"main() lists {Path.cwd()}/second," in job.refused("run", nodes=1)


def test_or_if_a_walk_by_the_c_library_would_find_more(job):
    os.mkdir("old/deep")
    job.create(1, trespasser("main", "ftw"))
    Path("old/deep/b").touch()
    assert f"main() lists {Path.cwd()}/old/deep," in job.refused("run", nodes=1)
    Path("old/deep/b").unlink()
    job.command("run", nodes=1, threads=1)


def test_an_unchecked_folder_is_listed_as_it_is(job):
    command = trespasser("main", "glob")
    job.create(1, command, unchecked="old/*")
    Path("old/b").touch()
    job.command("amend", "--", *command, unchecked="probe")
    Path("old/c").touch()
    job.run(1)
    assert job.digest() == digest_alone(command)
