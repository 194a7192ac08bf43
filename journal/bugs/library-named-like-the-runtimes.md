# A library called libcurl3d was neither kept nor compared

**How it showed.** It was rebuilt while its job was suspended, and the job went on with the new one.

**Cause.** The libraries that only carry Bellows' messages were exempted by loose patterns, such as `*/libcurl*`, on the whole
path.

**Fix.** They are known by their exact names, apart from the version, and modules by the system's own folders.

**Test.** `test_a_library_counts_though_it_is_named_like_the_runtimes`, in `tests/e2e/test_one_computation.py`.
