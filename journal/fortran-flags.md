# What reproducible flags cost a Fortran code

A port of miniWeather took 1.7 to 2 times as long with Bellows' flags as with its own `-Ofast`, under MPI too. We guessed that the cause was `-nostdinc`, which takes away the vector `pow`. **That is only a third of it.**

Its serial version, 400 x 200 cells, gfortran 12, one core of a busy Zen 5. Seconds of processor time, in three runs taken in turn.

| Flags | Seconds |
|---|---|
| `-Ofast -march=native` | 0.99-1.18 |
| `-Ofast` | 1.31-1.34 |
| `-Ofast`, with no vector `pow` | 1.43-1.62 |
| `-O3` | 1.70-1.83 |
| `-O3 -ffp-contract=off -frecursive` | 1.74-1.96 |
| **Bellows': those, with no vector `pow`** | 1.94-2.13 |
| and `-mavx2` | 1.90-2.13 |
| and `-freciprocal-math`, without `-mavx2` | 1.54-1.94 |
| Bellows', with four lines changed to multiply by reciprocals | 1.72-1.92 |
| **and `-mavx2`** | 1.33-1.82 |

So the largest part is `-ffast-math`, chiefly its divisions: the flux of one cell has nineteen. The flux loop calls `pow`, so without the vector version it is not vectorised, and `-mavx2` alone gains nothing.

**No flag could be given back.**

- `-freciprocal-math` leaves to the compiler which divisions become products, and nothing binds it to choose alike in a loop's vector part and its end. The same change in the source is safe.
- The vector `pow` differs from the plain one in the last bit. To send the plain calls through one lane of it would make the two agree. But it would change the digests of existing programs, and their agreement with an MPI build, for about a tenth. It was not built.
