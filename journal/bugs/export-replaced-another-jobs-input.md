# `export` replaced another job's input

**How it showed.** Found by an independent tester of leads. A job was exported to `model.h5`, which a suspended job in the same folder had loaded. That job could never be resumed.

**Cause.** `export` knew only its own job's inputs, and replaced any other file.

**Fix.** An export's seal ends with a hash of the job's identity. HDF5 cuts the seal off when it opens the file for writing, so the seal also shows that nobody has edited it. Any other file that holds bytes needs `--replace`, and so do older releases' exports. A first version also refused a job that had been deleted and run anew in the same folder, which is a common habit: its predecessor's export is now kept beside the new one.

**Test.** `test_an_export_replaces_only_an_unedited_export_of_the_same_job`.
