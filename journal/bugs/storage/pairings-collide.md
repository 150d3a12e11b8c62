# Two restarted storage nodes delayed each other

**Found by** the store's simulation, in 1 of 50,000 seeds.

**Symptom.** Two nodes restarted as the third failed. Service resumed after 5.0 to 5.25 s instead of 5 s.

**Cause.** Each node's poll waited 0.5 s for the third, and its fences were conditional on the statuses from the start of that wait. So the first pairing nearly always canceled the second, and a collision of the fences added to that.

**Fix.** A replica that may pair polls its peer and the witnesses again, without the third, just before it decides. In 3,000 simulated runs of this fault, the median outage fell from 2.8 to 2.1 s, and the longest from 4.8 to 3.3 s.

**Limit.** Fences within a few milliseconds still cancel each other, which costs about 0.7 s each time.

**Rejected.** If the higher index waited for the lower, every such recovery would be slower.

**Cost.** One more round trip in each attempt to pair.

**Test.** `PairingScenarioTest`.
