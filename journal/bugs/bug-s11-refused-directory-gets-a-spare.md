# S11: a refused data directory was changed

**Found by** an independent test's reading of the code, and confirmed by the test below.

**How it showed.** A node that started with another cluster's directory exited, but the directory's file
names differed afterwards.

**Cause.** The constructor of `SegmentSet` created or renamed a spare segment before the node had
registered. A spare holds no needed record, so no data was lost.

**Fix.** An existing log gets its first spare with its first record, which is the identity that the node
appends once the controller has accepted it.

**Cost.** The first sync after a start waits for that file of 1 MiB, whose creation used to overlap the registration.

**Test.** `test_refused_directory_keeps_its_files`, which compares names and contents.
