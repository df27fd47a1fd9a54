# S11: a refused data directory is changed (open)

**Found by** an independent test's reading of the code, and confirmed by the test below.

**How it shows.** A node that starts with another cluster's directory exits, but the directory's file
names differ afterwards.

**Cause.** The constructor of `SegmentSet` creates or renames a spare segment before the node has
registered. A spare holds no needed record, so no data is lost.

**Fix.** None; there was no time. For a log that has an identity, the first spare should wait for the
first append.

**Test.** `test_refused_directory_keeps_its_file_names`, as an expected failure.
