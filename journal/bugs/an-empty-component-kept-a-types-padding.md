# A Fortran type with an empty component kept its padding

**How it showed.** An item had an array of no elements, or a parent with no components. The job was refused as impure. Found by an independent tester of users' programs.

**Cause.** [The reading of a type](a-sent-item-carries-padding.md) gave up on anything of no size, and the whole type was then taken as bytes.

**Fix.** Such a component is left out.

**Test.** The particles of `tests/programs/injector.f90` have both, and an empty text.
