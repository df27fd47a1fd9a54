# Bug: a clock offset made a committed write unknown (P4)

Found by an independent test of transactions, with clocks 30 s apart.

A reply was lost, the primary was killed, and the new primary no longer had the result 2 s later.

It compared the old primary's stamps with its own clock. It now drops no result by age in the first 10 s of its
epoch, after which the inherited ones go anyway. That keeps some results for up to 10 s longer.

`ClockOffsetScenario.NewPrimaryKeepsTheResultsOfALostReply` failed before. On real processes the write is now committed.
