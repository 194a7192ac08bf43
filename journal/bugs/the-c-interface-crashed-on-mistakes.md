# The C interface crashed on some mistakes

Found by an independent tester of programs, as a lead.

**How it showed.** `bellows_sends` or `bellows_accumulates` with an undeclared field, and `bellows_load` with a null name, ended in a crash. So did a null pointer for a line to emit, a snapshot's fields, a scatter's values or a gather's count.

**Cause.** In a single process, the guard of its state looked the field up before the declarations were checked, and the pointers were not checked at all.

**Fix.** Each is reported in one line.

**Test.** `Declaring.RefusesUndeclaredFieldsAndNullNames`, for the declarations.
