# A script got the runtime's HDF5 and OpenSSL in place of its own

**Who found it.** An independent tester of outside libraries, with Python from conda-forge.

**How it showed.** As a job, `import ssl` failed, and netCDF4 crashed. With h5py merely installed, a trivial job was blamed for changing a variable of libssh2.

**Cause.** A job preloads the runtime, and with it all that it needs. The system's HDF5 then answered the calls that were meant for the environment's, and its older `libcrypto.so.3` took that name. The system's curl took libssh2 from the environment, which the freeze held for the program's.

**Fix.** The shared runtime no longer needs HDF5. It opens that apart, and calls it through stand-ins which the build writes from the list of what it uses. An environment's own OpenSSL is preloaded, as its C++ library already was. What a library of the system's needs is left out of the freeze.

Linking Debian's static HDF5 was tried first, but that is not built for a shared library. The runtime's curl, protobuf and zstd are still in every library's sight. No failure is known from those.

**Test.** The way `own-hdf5` in `tests/e2e/test_strays.py`, and `Admission.AnEnvironmentsOwnOpenSslIsLoadedBeforeTheSystems`. No test has a real environment. All three failures were seen to go in one, by hand.
