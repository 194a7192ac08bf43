"""No result counts that was computed while a call on another thread had changed shared memory."""

import pytest
from harness import program
from test_hidden_state import TILE, digest_alone


def assert_is_exact_on_threads(job, command):
    job.run(1, command, threads=4, tile=TILE)
    assert job.digest() == digest_alone(command)
    assert not any(job.events.all(event) for event in ("fault", "sick", "lost"))


@pytest.mark.parametrize("way", ["static", "main", "heap", "stream", "guarded"])
def test_a_change_that_is_put_back_reaches_no_other_call(job, way):
    assert_is_exact_on_threads(job, program("borrower", way, 30))


def test_a_call_that_spins_for_the_writers_lock_stands_aside(job):
    assert_is_exact_on_threads(job, program("borrower", "spin", 3))


def test_a_critical_section_guards_one_as_a_mutex_does(job):
    assert_is_exact_on_threads(job, program("borrower-omp", "static", 30))


def test_kernels_do_not_share_the_length_of_a_text_in_fortran(job, tmp_path, monkeypatch):
    monkeypatch.setenv("GCOV_PREFIX", str(tmp_path))
    assert_is_exact_on_threads(job, program("borrower-fortran"))


def test_one_on_the_page_of_a_mutex_that_does_not_guard_it_is_refused(job):
    job.run(1, program("borrower", "beside-mutex", 10**9), threads=4, tile=TILE)
    why = job.events.wait("failed")["why"]
    assert "'shared' while a call on another thread could read it" in why


def test_a_program_may_close_hdf5_beside_snapshots(job):
    command = program("borrower-hdf5", "static", 100)
    job.run(1, command, threads=2, tile=TILE)
    assert job.runner.wait() == 0
    assert len(job.events.all("snapshot")) == 100
    assert not any(job.events.all(event) for event in ("fault", "sick", "lost", "warning"))
